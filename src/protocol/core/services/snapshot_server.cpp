#include "protocol/core/services/snapshot_server.hpp"

#include "protocol/core/order/learner.hpp"

namespace kestrel::protocol::core {

void SnapshotServer::on_ask(const Ask& ask, BusId bus, bool stalled, bool pressing) {
  const Timing& timing = context_.timing;
  // An asker that seems further ahead than this may be counting the rounds of an earlier era.
  constexpr int kNearlyThere = 2;
  const int ahead = Ask::subject_of(ask.subject - (tip_.id.round + 1));
  if (!tip_.known() || (ask.subject != Ask::kNoTip && ahead < kNearlyThere)) return;
  asked_on_ |= bus_bit(bus);
  if (context_.now - std::exchange(last_asked_, context_.now) > timing.exclusion / 2) owed_since_ = kNever;
  owed_since_ = std::min(owed_since_, pressing ? context_.now - patience() : context_.now);
  asked_for_ |= seat_bit(ask.asker != 0 ? ask.asker - 1 : tip_.leader);
  const bool seems_behind = stalled && ask.subject != Ask::kNoTip && ahead < Ask::kNoTip / 4;
  const int place = context_.place_after(tip_.leader) + (seems_behind ? context_.plan.seats() : 0);
  context_.timers.set_by(Timer::snapshot,
                         context_.now + place * (stalled || pressing ? 2 * timing.frame : timing.retry / 2));
}

// Stalled voters may each have a different state. Each state gets its turn, and everyone keeps the latest.
void SnapshotServer::on_frame(const Header& header, const can::Event& event, bool whole, bool stalled) {
  const auto id = decode<Snapshot::Id>(header.fields);
  const BusSet here = bus_bit(event.bus);
  last_asked_ = context_.now;  // nobody asks meanwhile
  // The rest of its own is still waiting, or has been withdrawn.
  const bool over = whole || header.owner == context_.seat;
  busy_until_ = event.at + (over ? Nanos{0} : context_.timing.longest_lull());
  if (whole && header.kind == Kind::pressing_snapshot) owed_since_ = kNever;
  // Receivers take one at a time, and the lower seat's wins the bus.
  for (std::uint16_t index = 0; header.owner < context_.seat && index < words_.size(); ++index) {
    if (transmitter_.pending({Kind::snapshot, index})) asked_on_ |= here;
    transmitter_.cancel({Kind::snapshot, index}, here);
  }
  if (!stalled || (whole && id.serial == serial())) asked_on_ &= ~here;
  if (asked_on_ != 0) context_.timers.set_by(Timer::snapshot, context_.now + context_.timing.round);
}

void SnapshotServer::forget_asks() {
  asked_for_ = asked_on_ = 0;
  for (std::uint16_t index = 0; index < words_.size(); ++index) transmitter_.cancel({Kind::snapshot, index});
}

// Those who ask meanwhile can use that one, unless it gets no further.
bool SnapshotServer::under_way() const {
  for (std::uint16_t index = 0; index < words_.size(); ++index) {
    if (transmitter_.pending({Kind::snapshot, index})) return true;
  }
  return context_.now < busy_until_;
}

void SnapshotServer::on_founding(const Founding& founding) {
  if (founding.era >= tip_.id.era) foundings_[founding.seat] = founding;
}

void SnapshotServer::announce(const Foundings& foundings) {
  foundings_ = foundings;
  announce_until_ = context_.now + context_.timing.gather;
  context_.timers.set(Timer::snapshot, context_.now);
}

void SnapshotServer::on_timer(bool stalled) {
  const Timing& timing = context_.timing;
  const bool founded = tip_.id.round == 0;
  if (founded && context_.now < announce_until_) {
    asked_on_ = kBothBuses;
    asked_for_ = ~SeatSet{0};
    context_.timers.set(Timer::snapshot, context_.now + timing.gather / 2);
  }
  if (sending_.kind == Kind::snapshot && starved()) press_on();
  if (!founded && under_way()) return context_.timers.set(Timer::snapshot, context_.now + timing.round);
  if (asked_on_ == 0) return;
  const BusSet buses = std::exchange(asked_on_, 0);
  if (founded) return send_foundings(buses);
  // A stalled round may be waiting for it.
  sending_ = {tip_.id.round, serial(), stalled || starved() ? Kind::pressing_snapshot : Kind::snapshot,
              buses};
  Snapshot::write(context_.plan, tip_, pool_, words_);
  for (std::uint16_t index = 0; index < words_.size(); ++index) send_part(index);
  context_.timers.set(Timer::snapshot, context_.now + timing.round);
}

// What has gone is not sent again, unless it is too old to be of use.
void SnapshotServer::press_on() {
  sending_.kind = Kind::pressing_snapshot;
  const bool stale = tip_.id.round - sending_.round > Learner::kRoundsKept;
  if (stale) busy_until_ = kLongAgo;
  for (std::uint16_t index = 0; index < words_.size(); ++index) {
    if (stale) transmitter_.cancel({Kind::snapshot, index});
    if (transmitter_.pending({Kind::snapshot, index})) send_part(index);
  }
}

void SnapshotServer::send_foundings(BusSet buses) {
  for (const Founding& founding : foundings_) {
    if (founding.era == tip_.id.era && (asked_for_ & seat_bit(founding.seat)) != 0)
      transmitter_.want({Kind::founding, founding.seat}, founding.frame(context_.plan, context_.seat),
                        terms(buses));
  }
  asked_for_ = 0;
}

void SnapshotServer::send_part(std::uint16_t index) {
  const auto fields = static_cast<std::uint32_t>(encode(Snapshot::Id{index, sending_.serial}));
  const Header header{sending_.kind, context_.seat, fields, true};
  transmitter_.want({Kind::snapshot, index}, make_frame(context_.plan, header, words_[index], sizeof(Word)),
                    terms(sending_.buses));
}

}  // namespace kestrel::protocol::core
