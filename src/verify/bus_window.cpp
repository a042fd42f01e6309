#include "verify/bus_window.hpp"

#include <utility>

namespace kestrel::verify {
namespace {

constexpr int kToleratedBurst = 50;
constexpr int kErrorPassive = 128;
constexpr int kBusOff = 256;
constexpr int kLongestAttemptBits = 180;  // a full frame with a 29-bit identifier, and an error frame
// A burst whose frames stop coming, because senders back off, no longer jams the bus.
constexpr Nanos kBurstSilence = std::chrono::milliseconds(5);

}  // namespace

BusWindow::BusWindow(const vehicle::Vehicle& vehicle)
    : bound_(vehicle.bound),
      longest_attempt_(kLongestAttemptBits * vehicle.bit_time()),
      burst_silence_(std::min(bound_.window, std::max(kBurstSilence, longest_attempt_))) {}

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
  const bool continues = at < last_in_burst_ + bound_.window;
  const int more = std::max(0, frames - burst_left_);  // bursts that overlap destroy the same frames
  burst_total_ = continues ? burst_total_ + more : burst_left_ + more;
  burst_left_ += more;
  last_in_burst_ = at;
  burst_until_ = at + burst_silence_;
}

bool BusWindow::count_to_bus_off(NodeId sender) {
  if ((stock_errors_[sender] += 8) < kBusOff) return false;
  stock_errors_[sender] = 0;
  return true;
}

void BusWindow::add_omission(Nanos at, bool counts) {
  if (counts) all_.add(at, bound_);
  const bool in_burst = burst_left_ > 0;
  if (counts && (!in_burst || burst_total_ > kToleratedBurst)) outside_bursts_.add(at, bound_);
  if (!in_burst) return;
  last_in_burst_ = at;
  burst_until_ = at + (--burst_left_ > 0 ? burst_silence_ : Nanos{0});
}

void BusWindow::add_aimed_error(Nanos at) {
  const Nanos gap = at - std::exchange(last_aimed_, at);
  if (gap <= longest_attempt_) aimed_until_ = at + longest_attempt_;
}

void BusWindow::add_attempt(Nanos end, NodeSet senders, bool failed) {
  if (failed) {
    failures_.add(end, bound_);
    // Failures past k break the bound by themselves, and must not keep it broken once they have stopped.
    if (end < failures_.clear_from) return;
  }
  if (!failed)
    for_each_node(senders, [&](NodeId node) { stock_errors_[node] = std::max(stock_errors_[node] - 1, 0); });
  for_each_node(failed ? senders : senders & counting_, [&](NodeId node) {
    int& count = transmit_errors_[node];
    count = (count + (failed ? 8 : -1)) % kBusOff;
    counting_ = (counting_ & ~only(node)) | (count > 0 ? only(node) : 0);
    faulty_ = (faulty_ & ~only(node)) | (count >= kErrorPassive ? only(node) : 0);
  });
}

void BusWindow::forget(NodeSet senders) {
  for_each_node(senders, [&](NodeId node) { transmit_errors_[node] = stock_errors_[node] = 0; });
  counting_ &= ~senders;
  faulty_ &= ~senders;
}

bool BusWindow::good(Nanos now, NodeSet correct) const {
  return now >= joined_since_ + bound_.window && now >= all_.clear_from && (faulty_ & correct) == 0;
}

bool BusWindow::good_but_for_a_burst(Nanos now, NodeSet correct) const {
  return now >= joined_since_ + bound_.window && now >= outside_bursts_.clear_from &&
         (faulty_ & correct) == 0;
}

Nanos BusWindow::next_change(Nanos now) const {
  Nanos next = kNever;
  for (const Nanos at : {joined_since_ + bound_.window, all_.clear_from, outside_bursts_.clear_from,
                         burst_until_, aimed_until_}) {
    if (at > now) next = std::min(next, at);
  }
  return next;
}

}  // namespace kestrel::verify
