#include "protocol/core/log/witness.hpp"

#include "protocol/core/codec/hash.hpp"

namespace kestrel::protocol::core {

static std::uint32_t quorums_of(const Plan& plan) {
  std::uint64_t digest = plan.crashes;
  for (const NodeId node : plan.computers) digest = hash(digest, node);
  return static_cast<std::uint32_t>(digest) | 1;
}

void Witness::start(Era era) {
  const Store& store = *context_.ports.store;
  const WitnessMark mark = store.witness_mark(false);
  // Under another plan, other disks were enough to accept a message.
  from_ = mark.quorums == 0 || mark.quorums == quorums_of(context_.plan) ? mark.from : kNoPosition;
  attended_ = era;
  absent_until_ = mark.absent_until;
  losses_ = store.losses();
}

bool Witness::may_hide_old_disk(SeatSet heard) const {
  return context_.plan.seats() - std::popcount(heard) != context_.plan.crashes;
}

Position Witness::from() const { return context_.ports.store->losses() == losses_ ? from_ : kNoPosition; }

void Witness::write(Position from) {
  context_.ports.store->write_witness_mark({from, absent_until_, quorums_of(context_.plan)});
}

void Witness::take_up(Position position, bool may_be_old) {
  if (may_be_old && !was_admitted_) from_ = std::max(from_, position);
  write(from());
}

void Witness::begin_at(Position position) {
  if (from() != kNoPosition) return;
  evidence_.from = kNoPosition;
  losses_ = context_.ports.store->losses();
  write(from_ = position);
}

bool Witness::on_group_heard() {
  if (era_ != 0 || context_.ports.store->witness_mark(false).from == kNoPosition) return false;
  write(kNoPosition);
  return true;
}

void Witness::on_call(Era era, SeatSet present) {
  if (!was_admitted_) write(std::max(from(), may_hide_old_disk(present) ? era_base(era) : 0));
}

void Witness::on_absence(Era era) {
  if (era <= absent_until_) return;
  absent_until_ = era;
  write(std::max(from(), context_.ports.store->witness_mark(false).from));
}

void Witness::on_founding(Era era, SeatSet present, bool backed) {
  era_ = attended_ = era;
  evidence_ = {from(), present};
  listens_ = true;
  is_sure_ = backed;
  take_up(era_base(era), may_hide_old_disk(present));
}

void Witness::on_snapshot(Era era, Position position, Era last_entry) {
  const bool was_there = era == era_ && is_sure_;
  if (!was_there) {
    if (std::min(attended_, last_entry) < era) on_absence(era);
    evidence_ = {};
    listens_ = is_sure_ = false;
  }
  era_ = era;
  attended_ = std::max(attended_, era);
  take_up(position, true);
}

void Witness::on_heard(SeatSet seats) {
  if ((seats & ~evidence_.heard) == 0) return;
  evidence_.heard |= seats;
  take_up(era_base(era_), may_hide_old_disk(evidence_.heard));
}

Evidence Witness::evidence() const {
  const int missing = context_.plan.seats() - std::popcount(evidence_.heard);
  const bool speaks = !listens_ && missing > 0 && missing <= context_.plan.crashes && from() != kNoPosition &&
                      !context_.ports.store->may_hold_more();
  return speaks ? evidence_ : Evidence{};
}

}  // namespace kestrel::protocol::core
