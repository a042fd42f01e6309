#include "verify/behind.hpp"

#include <algorithm>

namespace kestrel::verify {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kLongestBehind = 100ms;
constexpr Nanos kBriefFault = 3ms;
constexpr Nanos kRecentFailure = 30ms;

// Whether two running nodes out of earshot share a segment.
bool others_talk(const Health& health, NodeSet earshot) {
  return std::ranges::any_of(health.segment_of, [&](const auto& segments) {
    return std::ranges::any_of(
        segments, [&](NodeSet one) { return std::popcount(one & ~earshot & ~health.crashed) > 1; });
  });
}

}  // namespace

Behind::Behind(const vehicle::Vehicle& vehicle)
    : computers_(vehicle.computers()),
      rx_queue_(vehicle.hardware.rx_queue),
      soonest_overflow_(rx_queue_ * can::unstuffed_bits(0) * vehicle.bit_time()) {}

void Behind::fall(NodeId node, Nanos at) {
  Computer& computer = of_[node];
  if (!contains(nodes_, node)) computer.fell_at = at;
  computer.missed_at = at;
  computer.expires = kNever;
  nodes_ |= only(node);
}

void Behind::on_frame(Nanos start, Nanos end, NodeSet senders) {
  for_each_node(deaf_, [&](NodeId node) {
    const Computer& computer = of_[node];
    if (start < computer.deaf_until && (senders & ~computer.hears) != 0) fall(node, end);
    if (computer.deaf_until <= end) deaf_ &= ~only(node);
  });
  for_each_node(paused_ & ~senders, [&](NodeId node) {
    if (++of_[node].queued > rx_queue_) fall(node, end);
  });
}

bool Behind::on_delivery(NodeSet nodes, Nanos submitted) {
  const NodeSet before = nodes_;
  for_each_node(nodes & nodes_, [&](NodeId node) {
    if (submitted >= of_[node].missed_at) nodes_ &= ~only(node);
  });
  return nodes_ != before;
}

Nanos Behind::follow_misses(NodeId node, Nanos now, const Health& health) {
  Computer& computer = of_[node];
  const bool cut_off = contains(health.cut_off, node);
  const bool paused = contains(health.paused, node);
  if (cut_off) {
    deaf_ |= only(node);
    computer.hears = health.segment_of[0][node] | health.segment_of[1][node];
  }
  computer.deaf_until = cut_off ? kNever : std::min(computer.deaf_until, now);
  if (paused && !contains(paused_, node)) {
    computer.paused_at = now;
    computer.queued = 0;
  }

  const Nanos overflow = paused && !wire_known_ ? computer.paused_at + soonest_overflow_ : kNever;
  const bool missing =
      contains(health.misled, node) || (cut_off && !wire_known_ && others_talk(health, computer.hears));
  if (missing || now >= overflow) fall(node, now);
  if (!contains(health.hindered, node)) computer.expires = std::min(computer.expires, now + kLongestBehind);
  if (computer.expires <= now) nodes_ &= ~only(node);
  return contains(nodes_, node) ? computer.expires : overflow;
}

Nanos Behind::follow_failures(NodeId node, Nanos now, const Health& health) {
  Computer& computer = of_[node];
  if (contains(health.crashed & ~crashed_, node)) computer.failed_at = now;
  const bool faulty = !contains(health.correct, node) && !health.only_dead_buses;
  computer.faulty_since = faulty ? std::min(computer.faulty_since, now) : kNever;
  if (!faulty) return kNever;
  const Nanos no_longer_brief = computer.faulty_since + kBriefFault + 1ns;
  if (now < no_longer_brief) return no_longer_brief;
  computer.failed_at = std::max(computer.failed_at, computer.faulty_since);
  return kNever;
}

Nanos Behind::follow(Nanos now, const Health& health) {
  Nanos next = kNever;
  for_each_node(computers_, [&](NodeId node) {
    next = std::min({next, follow_misses(node, now, health), follow_failures(node, now, health)});
  });
  paused_ = computers_ & health.paused;
  crashed_ = health.crashed;
  return next;
}

bool Behind::excuses_restart(NodeSet failed) const {
  if (!majority(nodes_ | failed, computers_)) return false;
  bool excused = false;
  for_each_node((nodes_ | failed) & computers_, [&](NodeId one) {
    for_each_node(nodes_ & ~only(one), [&](NodeId another) {
      excused |= of_[one].failed_at >= of_[another].fell_at - kRecentFailure;
    });
  });
  return excused;
}

}  // namespace kestrel::verify
