#include "wire/bus.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::wire {

Bus::Bus(Segment::Context context) : context_(context) { rewire(Nanos{0}); }

void Bus::run(Nanos now) {
  next_ = repair_at_;
  for (Segment& segment : segments_) {
    if (segment.next() <= now) segment.run(now);
    next_ = std::min(next_, segment.next());
  }
  if (repair_at_ > now) return;
  expand(now);
  rewire(now);
}

Nanos Bus::closed_until() const {
  Nanos until = repair_at_ - Nanos{1};
  for (const Segment& segment : segments_) until = std::min(until, segment.closed_until());
  return until;
}

void Bus::power_on(NodeId node, Nanos now) {
  expand(now);
  powered_ |= only(node);
  rewire(now);
}

void Bus::power_off(NodeId node, Nanos now) {
  expand(now);
  powered_ &= ~only(node);
  context_.taps.line_busy &= ~only(node);
  context_.taps.controllers[node] = {};
  context_.taps.mailboxes[node].reset();
  context_.taps.update_holding(node);
  rewire(now);
}

void Bus::set_guardian(NodeId node, std::span<const can::GuardianRule> rules, Nanos now) {
  expand(now);
  context_.taps.mailboxes[node].set_rules(rules, now);
  rewire(now);
}

template <class Change>
void Bus::command(NodeId node, int mailbox, Nanos now, Change change) {
  if (!contains(powered_, node)) return;
  Segment& segment = segments_[segment_of_[node]];
  const Nanos before = segment.next();
  segment.before_command(node, mailbox, now);
  change(context_.taps.mailboxes[node]);
  context_.taps.update_holding(node);
  segment.after_command();
  if (segment.next() != before) schedule();
}

void Bus::load(NodeId node, int mailbox, const can::Frame& frame, Nanos now, Nanos due) {
  command(node, mailbox, now, [&](Mailboxes& mailboxes) { mailboxes.load(mailbox, frame, now, due); });
}

void Bus::abort(NodeId node, int mailbox, Nanos now) {
  command(node, mailbox, now, [&](Mailboxes& mailboxes) { mailboxes.abort(mailbox); });
}

void Bus::damage(const LinkDown& fault, Nanos now) {
  links_down_.push_back(fault);
  expand(now);
  rewire(now);
}

void Bus::damage(const BusDown& fault, Nanos now) {
  outages_.push_back(fault);
  expand(now);
  rewire(now);
}

void Bus::damage(const Split& fault, Nanos now) {
  splits_.push_back(fault);
  expand(now);
  rewire(now);
}

void Bus::mend(const Fault& fault, Nanos now) {
  const auto end_one = [&]<class Kind>(std::vector<Kind>& faults) {
    if (!std::holds_alternative<Kind>(fault)) return;
    const auto found = std::ranges::find(faults, std::get<Kind>(fault));
    if (found == faults.end()) return;
    faults.erase(found);
    expand(now);
    rewire(now);
  };
  end_one(links_down_);
  end_one(outages_);
  end_one(splits_);
}

bool Bus::sending(NodeId node, Nanos now) const {
  return contains(powered_, node) && segments_[segment_of_[node]].sending(node, now);
}

const Controller& Bus::controller(NodeId node, Nanos now) {
  expand(now);
  schedule();
  return context_.taps.controllers[node];
}

void Bus::expand(Nanos now) {
  for (Segment& segment : segments_) segment.expand(now);
}

void Bus::rewire(Nanos now) {
  repair_at_ = kNever;
  const auto drop_ended = [&](auto& faults) {
    std::erase_if(faults, [&](const auto& fault) { return fault.until <= now; });
    for (const auto& fault : faults) repair_at_ = std::min(repair_at_, fault.until);
  };
  drop_ended(links_down_);
  drop_ended(outages_);
  drop_ended(splits_);

  NodeSet linked = powered_;
  for (const LinkDown& fault : links_down_) linked &= ~only(fault.node);
  context_.taps.connected = outages_.empty() ? linked : 0;

  std::vector<Segment> old = std::exchange(segments_, {});
  if (outages_.empty()) {
    for (const NodeSet part : working_parts(linked)) add_segment(part, Cable::working, now);
  } else if (std::ranges::any_of(outages_, &BusDown::dominant)) {
    add_segment(linked, Cable::stuck_dominant, now);
  } else {  // no node hears another
    add_segment(0, Cable::stuck_recessive, now);
    for_each_node(linked, [&](NodeId node) { add_segment(only(node), Cable::stuck_recessive, now); });
  }
  for_each_node(powered_ & ~linked, [&](NodeId node) { add_segment(only(node), Cable::stub, now); });

  for (Segment& segment : old) {
    const NodeSet senders = segment.attempt_senders() & context_.taps.connected;
    segments_[senders != 0 ? segment_of_[first_node(senders)] : 0].inherit(segment);
  }
  for (Segment& segment : segments_) segment.adopt_fragment();
  schedule();
}

std::vector<NodeSet> Bus::working_parts(NodeSet linked) const {
  std::vector<NodeSet> parts{linked};
  for (const Split& split : splits_) {
    for (std::size_t i = parts.size(); i-- > 0;) {
      const NodeSet cut_off = parts[i] & split.side;
      if (cut_off == 0 || cut_off == parts[i]) continue;
      parts[i] &= ~cut_off;
      parts.push_back(cut_off);
    }
  }
  std::ranges::stable_sort(parts, std::greater{}, [](NodeSet part) { return std::popcount(part); });
  return parts;
}

void Bus::add_segment(NodeSet members, Cable cable, Nanos now) {
  for_each_node(members,
                [this](NodeId node) { segment_of_[node] = static_cast<std::uint8_t>(segments_.size()); });
  segments_.emplace_back(context_, members, cable, segments_.empty(), now);
}

void Bus::schedule() {
  next_ = repair_at_;
  for (const Segment& segment : segments_) next_ = std::min(next_, segment.next());
}

}  // namespace kestrel::wire
