#include "verify/bus_window.hpp"

#include <utility>

namespace kestrel::verify {
namespace {

constexpr int kToleratedBurst = 50;
constexpr int kErrorPassive = 128;
constexpr int kBusOff = 256;
// A burst whose frames stop coming, because senders back off, no longer blocks the bus.
constexpr Nanos kBurstSilence = std::chrono::milliseconds(5);

}  // namespace

void BusWindow::Omissions::add(Nanos at, const vehicle::Bound& bound) {
  times.push_back(at);
  if (std::ssize(times) <= bound.omissions) return;
  clear_from = times.front() + bound.window;
  times.pop_front();
}

void BusWindow::set_joining(Nanos now, bool joining) {
  joined_since_ = joining ? std::min(joined_since_, now) : kNever;
}

void BusWindow::add_burst(Nanos at, int frames) {
  const bool continues = at < burst_until_ + bound_.window;
  burst_total_ = (continues ? burst_total_ : 0) + frames;
  burst_left_ += frames;
  burst_until_ = at + kBurstSilence;
}

void BusWindow::add_omission(Nanos at) {
  all_.add(at, bound_);
  const bool in_burst = burst_left_ > 0;
  if (!in_burst || burst_total_ > kToleratedBurst) outside_bursts_.add(at, bound_);
  if (in_burst) burst_until_ = at + (--burst_left_ > 0 ? kBurstSilence : Nanos{0});
}

void BusWindow::add_attempt(const record::Attempt& attempt) {
  const bool failed = attempt.error != record::WireError::none;
  const NodeSet before = faulty_ahead_;
  for_each_node(failed ? attempt.senders : attempt.senders & counting_, [&](NodeId node) {
    int& count = transmit_errors_[node];
    count = (count + (failed ? 8 : -1)) % kBusOff;
    counting_ = (counting_ & ~only(node)) | (count > 0 ? only(node) : 0);
    faulty_ahead_ = (faulty_ahead_ & ~only(node)) | (count >= kErrorPassive ? only(node) : 0);
  });
  if (faulty_ahead_ != before) coming_.push_back({attempt.end, faulty_ahead_});
}

bool BusWindow::good(Nanos now, NodeSet correct) {
  for (; !coming_.empty() && coming_.front().from <= now; coming_.pop_front()) {
    const NodeSet before = std::exchange(faulty_, coming_.front().nodes);
    if (now < burst_until_ + bound_.window && burst_total_ <= kToleratedBurst)
      faulty_by_burst_ |= faulty_ & ~before;
    faulty_by_burst_ &= faulty_;
  }
  return now >= joined_since_ + bound_.window && now >= all_.clear_from && (faulty_ & correct) == 0;
}

bool BusWindow::good_but_for_a_burst(Nanos now, NodeSet correct) const {
  return now >= joined_since_ + bound_.window && now >= outside_bursts_.clear_from &&
         (faulty_ & ~faulty_by_burst_ & correct) == 0;
}

Nanos BusWindow::next_change(Nanos now) const {
  Nanos next = coming_.empty() ? kNever : std::max(now, coming_.front().from);
  for (const Nanos at :
       {joined_since_ + bound_.window, all_.clear_from, outside_bursts_.clear_from, burst_until_}) {
    if (at > now) next = std::min(next, at);
  }
  return next;
}

}  // namespace kestrel::verify
