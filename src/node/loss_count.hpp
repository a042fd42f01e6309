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
  // The log has accounted for frames, and this one has yet to find which.
  [[nodiscard]] bool is_unsettled() const { return accounted_ != 0; }

  void add(const can::Bytes& data) { add(1, hash_of(data)); }
  // Those are *its own* to tell, since the other gateway may know nothing of them.
  void add_own(const can::Bytes& data) {
    ++own_;
    add(data);
  }
  void add_own(const LossCount& more) {
    own_ += more.count_;
    add(more);
  }
  // Whose bytes it does not have.
  void add_unknown(std::uint32_t count) { add(count, count * kUnknown); }
  void add(const LossCount& more) { add(more.count_, more.sum_); }
  // The other gateway has passed on a frame that this one does not hold.
  void on_delivered(const can::Bytes& data) { on_accounted(hash_of(data)); }
  // The other gateway has reported a gap.
  void on_accounted(std::uint32_t sum) {
    accounted_ += sum;
    if (((sum_ - accounted_) & vehicle::SegmentReport::kLow) == 0) *this = {};
  }
  // The two gateways are in step, so what the log has accounted for is nothing that this one will lose.
  void on_in_step() {
    if (count_ == 0) *this = {};
  }
  // Takes away so many, or all that it has.
  LossCount take(std::uint32_t most) {
    LossCount taken;
    most >= count_ ? taken.add(*this) : taken.add_unknown(most);
    count_ -= taken.count_;
    // Nothing says which it has taken, so the rest must not match a frame that the log accounts for.
    if (taken.count_ != 0) sum_ = count_ * kUnknown;
    own_ = std::min(own_, count_);
    accounted_ = 0;
    return taken;
  }
  LossCount take_all_but_own() { return take(count_ - own_); }

 private:
  static constexpr std::uint32_t kUnknown = 0x2545'F491;

  static std::uint32_t hash_of(const can::Bytes& data) {
    return static_cast<std::uint32_t>(protocol::core::hash(kUnknown, std::bit_cast<std::uint64_t>(data))) | 1;
  }
  void add(std::uint32_t count, std::uint32_t sum) {
    count_ += count;
    sum_ += sum;
    if (count != 0) on_accounted(0);
  }

  std::uint32_t count_ = 0;
  std::uint32_t own_ = 0;  // of those
  std::uint32_t sum_ = 0;
  std::uint32_t accounted_ = 0;
};

}  // namespace kestrel::node
