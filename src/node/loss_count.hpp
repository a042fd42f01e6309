// The frames of one stream that a gateway has given up, and has yet to report. Freestanding.
//
// Two members may give up the same frames, and one may pass on a frame that the other has given up. So each
// also adds up the hashes of what it has lost, less what the log has since accounted for. If that comes to
// nothing, it has nothing to report. If not, they have heard different frames, and it reports all of its own.
#pragma once

#include <algorithm>

#include "protocol/core/codec/hash.hpp"
#include "vehicle/segment_report.hpp"

namespace kestrel::node {

class LossCount {
 public:
  [[nodiscard]] std::uint32_t count() const { return std::min(count_, vehicle::SegmentReport::kMostCounted); }
  // Less what the log has accounted for, which the other gateway does not hold as lost.
  [[nodiscard]] std::uint32_t sum() const { return sum_ - accounted_; }
  // None of them came before that. kNever if there is none.
  [[nodiscard]] Nanos oldest() const { return oldest_; }
  // The log has accounted for frames, and this one has yet to find which.
  [[nodiscard]] bool is_unsettled() const { return accounted_ != 0; }

  void add(const can::Bytes& data, Nanos arrived) {
    LossCount one;
    one.count_ = 1;
    one.sum_ = hash_of(data);
    one.oldest_ = arrived;
    add(one);
  }
  // Those are *its own* to tell, since the other gateway may know nothing of them.
  void add_own(const can::Bytes& data, Nanos arrived) {
    ++own_;
    add(data, arrived);
  }
  void own_all() { own_ = count_; }
  void add_own(LossCount more) {
    more.own_all();
    add(more);
  }
  void add(const LossCount& more) {
    if (more.count_ == 0) return;
    count_ += more.count_;
    own_ += more.own_;
    sum_ += more.sum_;
    oldest_ = std::min(oldest_, more.oldest_);
    has_unknown_ |= more.has_unknown_;
    on_accounted(0);
  }
  // Frames whose bytes it does not have, so that no sum can account for them.
  static LossCount unknown(std::uint32_t count, Nanos oldest) {
    LossCount some;
    if (count == 0) return some;
    some.count_ = count;
    some.oldest_ = oldest;
    some.has_unknown_ = true;
    return some;
  }
  // The other gateway has passed on a frame that this one does not hold.
  void on_delivered(const can::Bytes& data) { on_accounted(hash_of(data)); }
  // The other gateway has reported a gap.
  void on_accounted(std::uint32_t sum) {
    accounted_ += sum;
    if (!has_unknown_ && ((sum_ - accounted_) & vehicle::SegmentReport::kLow) == 0) *this = {};
  }
  // The two gateways are in step, so what the log has accounted for is nothing that this one will lose.
  void on_in_step() {
    if (count_ == 0) *this = {};
  }
  // Takes away so many, or all that it has. Nothing says which, so either part may hold its own.
  LossCount take(std::uint32_t most) {
    accounted_ = 0;
    if (most >= count_) return std::exchange(*this, {});
    if (most == 0) return {};
    LossCount taken = unknown(most, oldest_);
    taken.own_ = std::min(own_, most);
    const std::uint32_t own = own_;
    *this = unknown(count_ - most, oldest_);
    own_ = std::min(own, count_);
    return taken;
  }
  LossCount take_all_but_own() { return take(count_ - own_); }
  // Takes away so many, which include all that came before `at`.
  LossCount take_before(Nanos at, std::uint32_t most) {
    const LossCount taken = take(most);
    oldest_ = std::max(oldest_, at);
    return taken;
  }

 private:
  static std::uint32_t hash_of(const can::Bytes& data) {
    constexpr std::uint32_t kSeed = 0x2545'F491;
    return static_cast<std::uint32_t>(protocol::core::hash(kSeed, std::bit_cast<std::uint64_t>(data))) | 1;
  }

  Nanos oldest_ = kNever;
  std::uint32_t count_ = 0;
  std::uint32_t own_ = 0;  // of those
  std::uint32_t sum_ = 0;
  std::uint32_t accounted_ = 0;
  bool has_unknown_ = false;
};

}  // namespace kestrel::node
