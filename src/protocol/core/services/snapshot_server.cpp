#include "protocol/core/services/snapshot_server.hpp"

namespace kestrel::protocol::core {

void SnapshotServer::on_ask(const Ask& ask, BusId bus, Nanos turn, bool stale) {
  // An asker that seems further ahead than this may be counting the rounds of an earlier era.
  constexpr int kNearlyThere = 2;
  const int ahead = Ask::subject_of(ask.subject - (tip_.id.round + 1));
  if (!tip_.known() || (ask.subject != Ask::kNoTip && ahead < kNearlyThere)) return;
  asked_on_ |= bus_bit(bus);
  const int place = (context_.seat + context_.plan.seats() - tip_.leader) % context_.plan.seats();
  // Voters that are stalled in different rounds ask each other, and the staler snapshot must not win the bus.
  const bool may_be_behind = stale && ask.subject != Ask::kNoTip;
  const Nanos yield = may_be_behind ? context_.timing.retry + context_.plan.seats() * turn : Nanos{0};
  context_.timers.set_by(Timer::snapshot, context_.now + place * turn + yield);
}

void SnapshotServer::on_frame(const Header& header, const can::Event& event) {
  const bool last = decode<Snapshot::Id>(header.fields).index + 1U == words_.size();
  busy_until_ = event.at + (last ? Nanos{0} : context_.timing.retry);
  asked_on_ &= ~bus_bit(event.bus);
  // Receivers take one at a time, and the lower seat's wins the bus.
  for (std::uint16_t index = 0; header.owner < context_.seat && index < words_.size(); ++index)
    transmitter_.cancel({Kind::snapshot, index}, bus_bit(event.bus));
}

void SnapshotServer::announce() {
  announce_until_ = context_.now + context_.timing.gather;
  context_.timers.set(Timer::snapshot, context_.now);
}

void SnapshotServer::on_timer() {
  const Timing& timing = context_.timing;
  const bool founding = tip_.id.round == 0 && context_.now < announce_until_;
  if (!founding && asked_on_ == 0) return;
  if (under_way()) {
    context_.timers.set(Timer::snapshot, context_.now + timing.round);
    return;
  }
  Snapshot{tip_, backings_}.write(context_.plan, pool_, words_);
  const Terms terms{.expires = context_.now + timing.exclusion / 2,
                    .buses = founding ? kBothBuses : asked_on_};
  const auto serial = static_cast<std::uint16_t>(tip_.digest);
  for (std::uint16_t index = 0; index < words_.size(); ++index) {
    const auto fields = static_cast<std::uint32_t>(encode(Snapshot::Id{index, serial}));
    transmitter_.want(
        {Kind::snapshot, index},
        make_frame(context_.plan, {Kind::snapshot, context_.seat, fields, true}, words_[index], sizeof(Word)),
        terms);
  }
  asked_on_ = 0;
  busy_until_ = context_.now + timing.retry;
  if (founding) context_.timers.set(Timer::snapshot, context_.now + context_.timing.gather / 2);
}

}  // namespace kestrel::protocol::core
