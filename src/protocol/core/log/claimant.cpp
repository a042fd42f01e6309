#include "protocol/core/log/claimant.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kStarvedBits = 24'000;
// Time that the pages have had beyond their due makes up for a later burst of data.
constexpr int kServedCreditBits = 100'000;
constexpr int kRenewalBits = 20'000;  // before a claim lapses
// A full bus owes them as much as one that has this to spare.
constexpr std::int64_t kLeastSparePermille = 125;

constexpr Tag kClaimTag{Kind::pressing_ask, static_cast<int>(Errand::claim)};

}  // namespace

void Claimant::on_served(Nanos time) {
  if (paid_until_ == kNever) return;
  const std::int64_t spare = std::max(context_.timing.spare_permille, kLeastSparePermille);
  paid_until_ = std::min(paid_until_ + time * 2000 / spare, context_.now + bits(kServedCreditBits));
}

void Claimant::on_loss(bool first) {
  if (first) losses_ = {};
  if (losses_.last_at != kNever) losses_.gap = context_.now - losses_.last_at;
  if (first || losses_.last_at != kNever) losses_.last_at = context_.now;
}

void Claimant::on_copied(Range range) {
  losses_.copies_from = std::min(losses_.copies_from, context_.now);
  losses_.copied += static_cast<std::int64_t>(entries_in(*context_.ports.store, range));
}

void Claimant::fall_silent() {
  paid_until_ = kNever;
  transmitter_.cancel(kClaimTag);
}

Yield Claimant::to_keep_up(const Need& need) const {
  if (losses_.gap == kNever) return Yield::none;
  const Nanos now = context_.now;
  // At least so long for the last copies, if disks have gone at once.
  const Nanos respite = std::max(std::popcount(need.holders) * losses_.gap, context_.policy.rejoin / 2);
  const Nanos left = losses_.last_at + respite - now;
  // Later a claim would gain little, and a few entries would be enough to set it off.
  if (left < respite / 2) return Yield::none;
  const auto entries = static_cast<std::int64_t>(entries_in(*context_.ports.store, need.range));
  if (entries == 0) return Yield::none;
  if (losses_.copied == 0) return Yield::all;
  const Nanos needed = (now - losses_.copies_from) / losses_.copied * entries;
  return needed > left * 3 / 2 ? Yield::all : needed > left ? Yield::slowest : Yield::none;
}

Nanos Claimant::poll(const Need* scarce) {
  if (scarce == nullptr) {
    transmitter_.cancel(kClaimTag);
    return kNever;
  }
  const Nanos now = context_.now;
  const Budget& budget = context_.budget;
  const Yield present = budget.yield(now);
  // What yields now has yet to show whether it is enough.
  if (std::exchange(seen_, present) != present || paid_until_ == kNever) paid_until_ = now;
  const Nanos turn = context_.seat * context_.timing.lull;
  const Nanos starves_at = present == Yield::all ? kNever : paid_until_ + bits(kStarvedBits) + turn;
  const Nanos renews_at = present == Yield::none ? kNever : budget.claim_ends() - bits(kRenewalBits) + turn;
  const Yield next = present == Yield::none ? Yield::slowest : Yield::all;
  const Yield yield = std::max(now < starves_at ? present : next, to_keep_up(*scarce));
  if (yield == present && now < renews_at) {
    transmitter_.cancel(kClaimTag);
    return std::min(starves_at, renews_at);
  }
  // The last claim's end sets this one apart, so that no guardian takes it for a repeat.
  const Ask claim{.query = Query::refill,
                  .server = kNobody,
                  .from = low_bits(budget.claim_ends().count(), 32),
                  .scale = static_cast<int>(yield),
                  .alarm = Alarm::starved};
  const Plan& plan = context_.plan;
  transmitter_.want(kClaimTag, claim.frame(plan, plan.id(Kind::pressing_ask, context_.self)));
  return now < starves_at ? starves_at : kNever;
}

}  // namespace kestrel::protocol::core
