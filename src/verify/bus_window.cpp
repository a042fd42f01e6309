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

void BusWindow::add_omission(Nanos at) {
  all_.add(at, bound_);
  const bool in_burst = burst_left_ > 0;
  if (!in_burst || burst_total_ > kToleratedBurst) outside_bursts_.add(at, bound_);
  if (!in_burst) return;
  last_in_burst_ = at;
  burst_until_ = at + (--burst_left_ > 0 ? burst_silence_ : Nanos{0});
}

void BusWindow::add_aimed_error(Nanos at) {
  const Nanos gap = at - std::exchange(last_aimed_, at);
  if (gap <= longest_attempt_) aimed_until_ = at + longest_attempt_;
}

void BusWindow::add_attempt(const record::Attempt& attempt) {
  // A sender that nobody hears is cut off from this bus, which counts only while the cut lasts.
  if (attempt.error == record::WireError::acknowledgement) return;
  const bool failed = attempt.error != record::WireError::none;
  if (failed) {
    failures_.add(attempt.end, bound_);
    // Failures past k break the bound by themselves, and must not keep it broken once they have stopped.
    if (attempt.end < failures_.clear_from) return;
  }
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
  for (; !coming_.empty() && coming_.front().from <= now; coming_.pop_front())
    faulty_ = coming_.front().nodes;
  return now >= joined_since_ + bound_.window && now >= all_.clear_from && (faulty_ & correct) == 0;
}

bool BusWindow::good_but_for_a_burst(Nanos now, NodeSet correct) const {
  return now >= joined_since_ + bound_.window && now >= outside_bursts_.clear_from &&
         (faulty_ & correct) == 0;
}

Nanos BusWindow::next_change(Nanos now) const {
  Nanos next = coming_.empty() ? kNever : std::max(now, coming_.front().from);
  for (const Nanos at : {joined_since_ + bound_.window, all_.clear_from, outside_bursts_.clear_from,
                         burst_until_, aimed_until_}) {
    if (at > now) next = std::min(next, at);
  }
  return next;
}

}  // namespace kestrel::verify
