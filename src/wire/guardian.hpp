// The guardian between one node's mailboxes and one bus: which frames may contend, and from when.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "can/controller.hpp"

namespace kestrel::wire {

class Guardian {
 public:
  static constexpr int kNoRule = -1;

  void set_rules(std::span<const can::GuardianRule> rules) {
    rules_.assign(rules.begin(), rules.end());
    last_keys_.resize(rules.size());
    std::ranges::transform(rules, last_keys_.begin(), &can::GuardianRule::last_key);
    reset();
  }
  // Every bucket is full again.
  void reset() { buckets_.assign(rules_.size(), {}); }

  [[nodiscard]] int rule_for(std::uint32_t key) const {
    const auto rule = static_cast<int>(std::ranges::lower_bound(last_keys_, key) - last_keys_.begin());
    return rule < std::ssize(rules_) && rules_[rule].first_key <= key ? rule : kNoRule;
  }

  [[nodiscard]] Nanos allowed_from(int rule, const can::Frame& frame) const {
    if (rule == kNoRule) return rules_.empty() ? kLongAgo : kNever;
    const Bucket& bucket = buckets_[rule];
    const can::GuardianRule& limits = rules_[rule];
    const Nanos token_at = bucket.full_at - (limits.depth - 1) * limits.period;
    if (frame != bucket.last_frame || bucket.repeated < limits.repeats) return token_at;
    return std::max(token_at, bucket.last_at + limits.repeat_gap);
  }

  void spend(int rule, const can::Frame& frame, Nanos now) {
    Bucket& bucket = buckets_[rule];
    const can::GuardianRule& limits = rules_[rule];
    const bool waited = now >= bucket.last_at + limits.repeat_gap;
    const int repeated = frame != bucket.last_frame ? 0 : bucket.repeated + (waited ? 0 : 1);
    bucket = {std::max(bucket.full_at, now) + limits.period, now, frame, repeated};
  }

 private:
  struct Bucket {
    Nanos full_at = kLongAgo;
    Nanos last_at = kLongAgo;
    can::Frame last_frame;
    int repeated = 0;  // times that it went again without waiting
  };

  std::vector<can::GuardianRule> rules_;
  std::vector<std::uint32_t> last_keys_;  // apart, so that a search touches few cache lines
  std::vector<Bucket> buckets_;
};

}  // namespace kestrel::wire
