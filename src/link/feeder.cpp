#include "link/feeder.hpp"

namespace kestrel::link {
namespace {

// A node that is far from its turn hears so many reports together. None hears more, since a turn may be
// waiting.
constexpr std::uint64_t kRun = 16;
constexpr Nanos kSoon = std::chrono::microseconds(400);

NodeId lowest(NodeSet nodes) { return static_cast<NodeId>(std::countr_zero(nodes)); }

}  // namespace

node::Reply Feeder::take_turn(NodeId node, node::Software& software, const node::Turn& turn) {
  for (NodeSet* set : {&following_, &urgent_, &behind_}) *set &= ~only(node);
  const node::Reply reply = software.take(turn, log_);
  if (turn.order != node::Order::lose_power && turn.order != node::Order::stop) following_ |= only(node);
  software_[node] = &software;
  // The horizon passes this only after the bus has read the reply, and never while the node is stalled.
  cursors_[node] = turn.log_end;
  wakes_[node] = contains(computers_, node) ? kLongAgo : reply.node_state->sleep.ends();
  return reply;
}

bool Feeder::feed(NodeSet among) {
  look_at_horizon();
  const NodeSet urgent = urgent_ & among;
  const NodeSet behind = behind_ & among;
  if ((urgent | behind) == 0) return false;
  const NodeSet later = behind & ~NodeSet{1} << last_fed_;
  if (urgent == 0) last_fed_ = lowest(later != 0 ? later : behind);
  const NodeId node = urgent != 0 ? lowest(urgent) : last_fed_;
  const std::uint64_t until = std::min(end_, cursors_[node] + kRun);
  if (until == end_) urgent_ &= ~only(node);
  if (until + kRun > end_) behind_ &= ~only(node);
  software_[node]->hear_ahead(log_, std::exchange(cursors_[node], until), until);
  return true;
}

void Feeder::look_at_horizon() {
  const std::uint64_t end = horizon_->end.load(std::memory_order_acquire);
  const std::uint64_t seen = std::exchange(end_, end);
  if (end == seen) return;
  urgent_ = behind_ = 0;
  const NodeSet hearers = following_ & horizon_->running.load(std::memory_order_relaxed);
  if (hearers == 0) return;  // nothing then keeps the bus from writing over what is read here
  const auto report = [this](std::uint64_t place) { return &log_[place & (log_.size() - 1)]; };
  for (std::uint64_t next = std::max(seen, end - std::min(end, kRun)); next < end; ++next)
    __builtin_prefetch(report(next));
  const Nanos soon = report(end - 1)->event.at + kSoon;
  for_each_node(hearers, [&](NodeId node) {
    urgent_ |= NodeSet{cursors_[node] < end && wakes_[node] <= soon} << node;
    behind_ |= NodeSet{cursors_[node] + kRun <= end} << node;
  });
}

}  // namespace kestrel::link
