#include "sim/wake_index.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::sim {
namespace {

void assign(NodeSet& set, NodeId node, bool member) { set = (set & ~only(node)) | (member ? only(node) : 0); }

}  // namespace

WakeIndex::WakeIndex(int nodes, Nanos loss_horizon, protocol::Rounds rounds, Nanos reaction)
    : nodes_(nodes), loss_horizon_(loss_horizon), rounds_(rounds), reaction_(reaction) {
  times_.fill(kNever);
}

void WakeIndex::set(NodeId node, const protocol::Interest& interest) {
  protocol::Interest& old = interests_[node];
  const auto toggle = [&](protocol::TopicSet changed, NodeSet Keen::*field) {
    for (; changed != 0; changed &= changed - 1) topics_[std::countr_zero(changed)].*field ^= only(node);
  };
  toggle(old.topics ^ interest.topics, &Keen::always);
  toggle(old.topics_if_loaded ^ interest.topics_if_loaded, &Keen::if_loaded);
  toggle(old.topics_after_loss ^ interest.topics_after_loss, &Keen::after_loss);
  for_each_node(old.senders ^ interest.senders, [&](NodeId sender) { followers_[sender] ^= only(node); });
  toggle(old.vigil.topics ^ interest.vigil.topics, &Keen::vigil);
  assign(vigilant_, node, interest.vigil.began != kNever);
  for (BusId bus = 0; bus < kBusCount; ++bus) assign(buses_[bus], node, (interest.buses >> bus & 1) != 0);
  assign(sent_, node, interest.sent);
  assign(errors_, node, interest.errors);
  assign(thought_loaded_, node, interest.loaded);
  old = interest;
  timers_[node] = {interest.at, interest.unless_held};
  assign(held_, node, false);
  if (contains(vigilant_, node)) retime_vigil(node);
  retime(node);
}

void WakeIndex::retime_vigil(NodeId node) {
  const protocol::Vigil& vigil = interests_[node].vigil;
  Timers& timers = timers_[node];
  timers.vigil = vigil.began + vigil.patience;
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (contains(vigil.buses, bus) && !contains(line_busy_[bus], node))
      timers.vigil = std::min(timers.vigil, std::max(vigil.began, idle_since_[node][bus]) + vigil.silence);
  }
  timers.vigil = std::max(timers.vigil, vigil.not_before);
  retime(node);
}

// An overload frame, which follows its frame with no gap, counts as silence: the node may want to look.
bool WakeIndex::on_edge(const wire::Report& edge) {
  bool flagged = false;
  const BusId bus = edge.event.bus;
  for_each_node(edge.receivers, [&](NodeId node) {
    const bool busy = edge.edge == wire::Edge::busy && edge.event.started > idle_since_[node][bus];
    if (edge.edge == wire::Edge::idle && contains(line_busy_[bus], node))
      idle_since_[node][bus] = edge.event.started;
    assign(line_busy_[bus], node, busy);
    flagged |= edge.edge == wire::Edge::busy && !busy;
    if (contains(vigilant_, node)) retime_vigil(node);
  });
  return flagged;
}

void WakeIndex::retime(NodeId node) {
  const Nanos at = timers_[node].earliest();
  if (times_[node] == earliest_ && at > earliest_) earliest_stale_ = true;
  times_[node] = at;
  earliest_ = std::min(earliest_, at);
}

void WakeIndex::note_loss(NodeSet nodes, Nanos now) {
  lossy_ |= nodes;
  for_each_node(nodes, [&](NodeId node) { lossy_until_[node] = now + loss_horizon_; });
}

NodeSet WakeIndex::long_since_lossy(Nanos now) const {
  NodeSet nodes = 0;
  for_each_node(lossy_, [&](NodeId node) { assign(nodes, node, lossy_until_[node] < now); });
  return nodes;
}

void WakeIndex::distrust_rounds(Nanos until) {
  distrusted_until_ = until;
  held_until_ = kLongAgo;
}

void WakeIndex::follow_round(const can::Event& event, int topic) {
  if ((rounds_.repairing >> topic & 1) != 0) {
    distrust_rounds(event.at + loss_horizon_);
  } else if ((rounds_.closing >> topic & 1) != 0) {
    closed_ = event.at;
    opened_.fill(kNever);
    held_until_ = kLongAgo;
  } else if ((rounds_.opening >> topic & 1) != 0) {
    // It may repeat what that round has ordered, if its sender has had no time to withdraw it.
    if (event.started <= closed_ + reaction_) return;
    opened_[event.bus] = std::min(opened_[event.bus], event.at);
    const auto [first, last] = std::ranges::minmax(opened_);
    if (last != kNever && first >= distrusted_until_) held_until_ = first + rounds_.hold;
  }
}

NodeSet WakeIndex::woken_by(const wire::Report& report, int topic, NodeSet loaded, NodeSet addressed) {
  const NodeSet reached = report.receivers | report.senders;
  if (report.event.kind == can::EventKind::error) return reached & errors_;
  if (report.event.kind != can::EventKind::received) return reached;
  follow_round(report.event, topic);
  const Keen& on = topics_[topic];
  const BusId bus = report.event.bus;
  for_each_node(std::exchange(line_busy_[bus], line_busy_[bus] & ~reached) & reached,
                [&](NodeId node) { idle_since_[node][bus] = report.event.at; });
  vigilant_ |= on.vigil & reached;
  for_each_node(vigilant_ & reached, [&](NodeId node) {
    protocol::Vigil& vigil = interests_[node].vigil;
    vigil.began = std::min(vigil.began, report.event.at);
    vigil.not_before = report.event.at;
    retime_vigil(node);
  });
  NodeSet keen = ((on.always | (on.after_loss & lossy_)) & addressed) |
                 (on.if_loaded & (loaded | thought_loaded_)) | buses_[bus];
  for_each_node(report.senders, [&](NodeId sender) { keen |= followers_[sender]; });
  return (reached & keen) | (report.senders & sent_);
}

Nanos WakeIndex::next_time() {
  if (earliest_stale_) {
    earliest_ = kNever;
    for (int node = 0; node < nodes_; ++node) earliest_ = std::min(earliest_, times_[node]);
    earliest_stale_ = false;
  }
  return held_ != 0 ? std::min(earliest_, held_until_) : earliest_;
}

NodeSet WakeIndex::due(Nanos now) {
  const bool held = now < held_until_;
  const NodeSet released = held ? 0 : std::exchange(held_, 0);
  if (earliest_ > now) return released;
  NodeSet reached = 0;
  Nanos earliest = kNever;
  for (int node = 0; node < nodes_; ++node) {
    if (times_[node] <= now) [[unlikely]] {
      reached |= only(node);
    } else {
      earliest = std::min(earliest, times_[node]);
    }
  }
  earliest_ = earliest;
  earliest_stale_ = false;
  for_each_node(reached, [&](NodeId node) {
    Timers& timers = timers_[node];
    const bool waits = held && !contains(lossy_, node) && std::min(timers.at, timers.vigil) > now;
    assign(held_, node, waits);
    timers.unless_held = kNever;
    if (!waits) {
      timers = {};
      assign(vigilant_, node, false);
    }
    retime(node);
  });
  return released | (reached & ~held_);
}

}  // namespace kestrel::sim
