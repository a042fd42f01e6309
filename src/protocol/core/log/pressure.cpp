#include "protocol/core/log/pressure.hpp"

namespace kestrel::protocol::core {

// So few, such as the end of an era, which outcomes wait for, take their share at once.
constexpr Position kFewEntries = 128;
// Censuses, and pages that are no denser than plain frames, lose less than one part in so many.
constexpr int kWorkToUsualDebt = 16;
// What a swap takes of the spare time: a snapshot, and the end of a page.
constexpr int kSwapBits = 8'000;
// The slowest data can wait for one part in so many of its deadline.
constexpr int kDeadlineToSprint = 3;
// It aims to end this much sooner than its pace asks.
constexpr int kLeadBits = 4'000;
// A computer that keeps dropping out may be left with the last copies, or stop the group as others go.
constexpr int kFlappingLeadBits = 80'000;

void Pressure::weigh(const Needs& needs, Position era_first) {
  risk_ = Risk::none;
  scarcest_ = 0;
  last_ = false;
  if (needs.empty()) return;
  const Need& first = needs.first();
  bool lost = false;
  for (const Need& need : needs.scarcest()) {
    if (lost && !need.lost && !first.rescues) break;
    scarcest_ += need.range.end - need.range.first;
    lost |= need.lost;
  }
  if (first.rescues) {
    risk_ = lost || first.range.first < era_first ? Risk::at_risk : Risk::away;
  } else if (lost) {
    risk_ = Risk::lost;
  }
  const int f = context_.plan.crashes;
  last_ = first.lost && std::popcount(first.lackers) > f && first.copies <= f + 1;
  swapping_ = std::popcount(first.losers) > f;
}

void Pressure::on_part(Kind kind, Nanos at) {
  if (kind == Kind::refill) spared_at_ = at;
  const Nanos gap = kFramesToAPart * context_.timing.frame;
  // Three parts go before it stops pressing. Any more were for the pace, and are no part of the share.
  if (kind == Kind::rescue) owed_at_ = std::clamp(owed_at_, at, at + 2 * gap) + gap;
}

// A debt is paid as late as it safely can be, since the slowest data can wait out a short sprint at the end,
// and not a backlog that lasts. Each copy but the last may yet go in a swap, which also stops a sprint.
Nanos Pressure::presses_from(Position short_of_copies, bool flapping) const {
  if (risk_ == Risk::away)
    return std::max(std::max(line_.last_idle(), spared_at_) + bits(kLongestBusyBits), owed_at_);
  const Nanos allowed = flapping
                            ? -bits(kFlappingLeadBits)
                            : pace_.can_make_up(scarcest_) / 2 + pace_.gain_in(scarcest_) - bits(kLeadBits);
  if (risk_ == Risk::at_risk) {
    const bool few = std::max(short_of_copies, scarcest_) <= kFewEntries;
    const Nanos starved_at = few ? kLongAgo : line_.last_idle() + bits(kStarvedBits);
    const Nanos lead = bits(kSwapBits) * 3 / 2 + (last_ ? pace_.waived() : Nanos{});
    return std::min(pace_.owes_from(allowed - lead), std::max(starved_at, owed_at_));
  }
  // What a plain swap leaves it behind by must cost no deadline while there are f+1 copies.
  const Nanos harmless = context_.timing.slowest_deadline / kDeadlineToSprint;
  const bool sprints = pace_.sprint_for(scarcest_) < harmless && context_.now < line_.last_idle() + harmless;
  const Nanos usual = (pace_.paid() + pace_.time_for(scarcest_)) / kWorkToUsualDebt + 3 * bits(kSwapBits);
  return pace_.owes_from(flapping || sprints || pace_.most_debt() > usual ? allowed
                                                                          : std::max(allowed, usual));
}

// Only if the slowest data cannot make up for the debt, and then as late as it safely can.
Nanos Pressure::overtakes_from() const {
  if (!last_ || context_.plan.overtaking_id == 0) return kNever;
  const Nanos allowed = std::max(pace_.can_make_up(scarcest_), pace_.can_overtake(scarcest_) / 2);
  // A lead is for one more swap. That is not worth a deadline after a single one.
  const bool leads = swapping_ || pace_.waived() > bits(kSwapBits);
  return pace_.owes_from(allowed + pace_.gain_in(scarcest_) - pace_.waived() - bits(leads ? kSwapBits : 0));
}

}  // namespace kestrel::protocol::core
