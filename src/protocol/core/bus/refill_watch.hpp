// What every node knows of a refill from the frames that pass, so that it can make room for it.
#pragma once

#include "protocol/core/plan.hpp"

namespace kestrel::protocol::core {

class RefillWatch {
 public:
  // A computer has asked for a refill's `page`, or else for the lists of the disks.
  void on_ask(const Timing& timing, Nanos at, bool page, Yield yield) {
    if (page || yield != Yield::none) go_on(timing, at);
    yield_ = yield;
    fetching_ &= page;
  }
  // An application has asked for a page or an inventory.
  void on_fetch() { fetching_ = true; }
  // Of any page. All nodes count alike, so those that wait to fetch get their turn together.
  void on_part(const Timing& timing, Nanos at, Kind kind) {
    if (kind == Kind::refill) {
      go_on(timing, at);
      last_part_ = at;
      if (parts_owed_ > 0) --parts_owed_;
    } else if (kind == Kind::reply && fetching_ && at < lapses_at_) {
      parts_owed_ += kPartsToAReply;
      if (parts_owed_ > kMostOwed) go_on(timing, at);
    }
  }

  [[nodiscard]] Yield yield(Nanos now) const { return now < lapses_at_ ? yield_ : Yield::none; }
  [[nodiscard]] bool holds_back(const Plan& plan, Nanos now, std::uint32_t id) const {
    return yield_ != Yield::none && plan.yields(yield(now), id);
  }
  // Replies to applications outrank a refill, so those wait once they have had their share of its time.
  [[nodiscard]] Nanos fetches_from() const { return parts_owed_ > kMostOwed ? lapses_at_ : kLongAgo; }
  // The refill counts as over then, unless more of it is heard.
  [[nodiscard]] Nanos lapses_at() const { return lapses_at_; }
  [[nodiscard]] Nanos last_part() const { return last_part_; }

 private:
  // Longer than bursts of data and snapshots keep it off the bus.
  static constexpr int kLapseBits = 100'000;
  static constexpr int kPartsToAReply = 20;  // that is, to one frame of it
  static constexpr int kMostOwed = 3'000;    // two pages and their inventories

  [[gnu::noinline]] void go_on(const Timing& timing, Nanos at) {
    if (at >= lapses_at_) *this = {};
    lapses_at_ = at + kLapseBits * timing.bit;
  }

  Nanos lapses_at_ = kLongAgo;
  Nanos last_part_ = kLongAgo;
  int parts_owed_ = 0;
  Yield yield_ = Yield::none;
  bool fetching_ = false;  // or else the replies are lists
};

}  // namespace kestrel::protocol::core
