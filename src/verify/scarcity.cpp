#include "verify/scarcity.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {

void Scarcity::set(Nanos now, bool scarce) {
  if (scarce == (since_ != kNever)) return;
  if (listener) listener(scarce ? now : since_, scarce ? kNever : now);
  if (scarce) {
    since_ = now;
  } else {
    add(std::exchange(since_, kNever), now);
  }
}

void Scarcity::add(Nanos from, Nanos until) {
  if (until <= from) return;
  total_ += until - from;
  const Nanos to = until + std::min(until - from, kNever - until);
  if (!excused_.empty() && from <= excused_.back().to) {
    excused_.back().to = std::max(excused_.back().to, to);
  } else {
    excused_.push_back({from, to});
  }
}

void Scarcity::forget_before(Nanos at) {
  while (!excused_.empty() && excused_.front().to < at) excused_.pop_front();
}

bool Scarcity::excuses(Nanos from, Nanos to) const {
  const auto next = std::ranges::lower_bound(excused_, from, {}, &Excused::to);
  return since_ <= to || (next != excused_.end() && next->from <= to);
}

}  // namespace kestrel::verify
