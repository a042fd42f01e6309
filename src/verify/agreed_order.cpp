#include "verify/agreed_order.hpp"

#include <algorithm>

namespace kestrel::verify {
namespace {

using record::HistoryEntry;
using record::Position;
using Description = CheckContext::Description;

// Settled positions are kept this far back from the newest, and this far around where a stalled node is.
constexpr Position kKeptPositions = 4096;
// A sender may learn of an accept in one of these after it has been away for many restarts.
constexpr std::size_t kMostFreeHoles = 1024;
constexpr Nanos kEarlyAcceptWait = std::chrono::milliseconds(400);

}  // namespace

AgreedOrder::AgreedOrder(CheckContext& context, Submits& submits, Membership& membership)
    : context_(context),
      submits_(submits),
      membership_(membership),
      timeliness_(context, submits),
      matching_(context, submits, timeliness_, slots_),
      unknowns_(context),
      durability_(context),
      limits_(context) {}

Slot* AgreedOrder::find_or_add(Position position) {
  Slot* slot = find(position);
  if (slot != nullptr && slot->filled()) return slot;
  if (position < settled_) {
    // A stalled node may yet deliver what the others all missed when they lost their quorum.
    const auto hole = holes_.upper_bound(position);
    if (hole == holes_.end() || position < hole->second) return nullptr;
  }
  return slot != nullptr ? slot : &slots_.add(position);
}

void AgreedOrder::on_delivery(const record::Delivery& delivery) {
  if ((delivery.nodes & ~joined_) != 0) [[unlikely]]
    notice_restart_backwards(delivery);
  advance_nodes(delivery);
  const NodeId node = lowest(delivery.nodes);
  for (Position next = delivery.first; const HistoryEntry& entry : delivery.entries) {
    const Position position = next++;
    Slot* slot = find_or_add(position);
    if (slot == nullptr) {
      context_->breach(Promise::agreement, "stale-position", delivery.at, [&]() -> Description {
        return {"a position that the group left behind long ago was delivered",
                context_->line(delivery.at, node, position, entry)};
      });
      continue;
    }
    if (!slot->filled()) fill(*slot, delivery.at, node, position, entry);
    if (!slot->entry.same_content(entry)) {
      context_->breach(Promise::agreement, "same-position", delivery.at, [&]() -> Description {
        return {fmt::format("{} delivered something other than {}", context_->names(delivery.nodes),
                            context_->line(slot->first_at, slot->first_node, position, slot->entry)),
                context_->line(delivery.at, node, position, entry)};
      });
    } else {
      matching_.on_delivery(delivery.at, delivery.nodes, position, entry, *slot);
    }
    if (entry.is_view()) on_view(delivery, position, entry);
  }
}

void AgreedOrder::advance_nodes(const record::Delivery& delivery) {
  const Position end = delivery.first + delivery.entries.size();
  for_each_node(delivery.nodes, [&](NodeId node) {
    if (next_[node] != delivery.first || !contains(joined_, node)) [[unlikely]]
      on_jump(delivery, node);
    next_[node] = end;
  });
  if (const NodeSet joining = delivery.nodes & ~joined_; joining != 0) {
    joined_ |= joining;
    context_->situation.on_joined(joining);
  }
}

void AgreedOrder::on_jump(const record::Delivery& delivery, NodeId node) {
  const HistoryEntry& entry = delivery.entries.front();
  const auto report = [&](Promise promise, const char* check, const std::string& what) {
    context_->breach(promise, check, delivery.at, [&]() -> Description {
      return {context_->name(node) + ' ' + what, context_->line(delivery.at, node, delivery.first, entry)};
    });
  };
  if (delivery.first < next_[node]) {
    report(Promise::order, "position-repeats",
           fmt::format("had already delivered position {}", next_[node] - 1));
  } else if (!contains(joined_, node)) {
    if (entry.is_view() && contains(entry.members(), node)) return;
    report(Promise::agreement, "joining-view", "delivered before a view had admitted it");
  } else {
    report(Promise::agreement, "gap",
           fmt::format("skipped position {} without reporting `excluded`", next_[node]));
  }
}

void AgreedOrder::fill(Slot& slot, Nanos at, NodeId node, Position position, const HistoryEntry& entry) {
  slot.entry = entry;
  slot.first_node = node;
  slot.first_at = at;
  if (position >= used_) {
    const bool jumped = position > used_ && used_ != 0;
    if (jumped && entry.is_view()) limits_.on_restart(position, entry.members());
    const bool restarted = jumped && restart_excused(position, slot, used_at_);
    if (restarted) unknowns_.on_restart(position, at);
    if (restarted && context_->situation.free_restarts().spent_on(position) == FreeRestarts::Cause::crosswise)
      free_holes_[position] = used_;
    used_at_ = at;
    context_->situation.on_newest_position();
    membership_->on_progress(restarted);
  } else {
    unknowns_.on_gap_closed(position + 1);
    limits_.on_gap_closed(position + 1);
    context_->situation.free_restarts().refund(position + 1);
  }
  used_ = std::max(used_, position + 1);
  if (position < settled_) durability_.on_delivered(position, entry);
  ++(entry.is_view() ? context_->verdict.tally.views : context_->verdict.tally.delivered);
  std::erase_if(early_accepts_, [&](const EarlyAccept& early) {
    return early.event.position == position && early.content.same_content(entry);
  });
  // A settled position may be forgotten at any time.
  if (!entry.is_view()) matching_.add(position, slot, position >= settled_);
  if (slot.matched) context_->situation.free_restarts().on_new_message(slot.submitted);
}

void AgreedOrder::on_view(const record::Delivery& delivery, Position position, const HistoryEntry& view) {
  membership_->on_view(delivery.nodes, view.members());
  if (position >= view_end_) {
    const Slot* before = position == 0 ? nullptr : find(position - 1);
    const NodeSet stays = before != nullptr && before->filled() ? context_->situation.view() : 0;
    view_end_ = position + 1;
    for_each_node(view.members(), [&](NodeId node) { last_view_with_[node] = position; });
    if (!context_->situation.free_restarts().spent_on(position))
      membership_->on_new_view(delivery.at, lowest(delivery.nodes), position, view);
    membership_->on_admitted(view.members() & ~stays);
    limits_.on_new_view(view.members());
    context_->situation.on_new_view(view.members());
  }
  membership_->update();
}

void AgreedOrder::on_outcome(const record::Event& event, Message& message) {
  timeliness_.on_outcome(event, message);
  if (event.kind == record::EventKind::unknown) unknowns_.add(event, message);
  if (event.kind == record::EventKind::accept) on_accept(event, message);
  matching_.reconsider(event.stream);
}

void AgreedOrder::on_accept(const record::Event& event, Message& message) {
  durability_.on_accept(event, message.content(), message.submitted);
  if (!highest_accept_ || event.position > highest_accept_->position) highest_accept_ = event;
  if (!message.delivered()) {
    message.position = event.position;
    const Slot* slot = find(event.position);
    if (slot == nullptr || !slot->filled() || !message.carries(slot->entry))
      early_accepts_.push_back({event, message.content(), message.submitted});
    return;
  }
  if (Slot* slot = find(message.position)) slot->accepted_at = event.at;
  if (message.position == event.position) return;
  context_->breach_by(
      only(event.node), Promise::durability, "accept-position", event.at, [&]() -> Description {
        return {fmt::format("{} was delivered at position {}", submits_->name(message), message.position),
                context_->line(event)};
      });
}

// Members that all leave the group without a fault of their own are no excuse.
bool AgreedOrder::had_correct_member(Nanos at) const {
  const Timeline& timeline = context_->situation.timeline();
  bool found = false;
  for_each_node(timeline.throughout(at, at).in_group, [&](NodeId node) {
    const Nanos left =
        timeline.first(at, [&](const Conditions& one) { return !contains(one.in_group, node); });
    const Conditions then = timeline.throughout(left, left);
    found |= contains(then.correct & then.established, node);
  });
  return found;
}

void AgreedOrder::judge_early_accepts(Nanos before) {
  for (; !early_accepts_.empty() && early_accepts_.front().event.at < before; early_accepts_.pop_front()) {
    const record::Event& accept = early_accepts_.front().event;
    const Slot* slot = find(accept.position);
    const bool filled = slot != nullptr && slot->filled();
    const Nanos submitted = early_accepts_.front().submitted;
    const bool quorum_lost = !context_->situation.timeline().throughout(submitted, accept.at).group_stands;
    const auto hole = free_holes_.upper_bound(accept.position);
    if (!filled && hole != free_holes_.end() && accept.position >= hole->second) continue;
    if (!filled && quorum_lost && !had_correct_member(submitted)) continue;
    context_->breach(Promise::durability, "accepted-undelivered", accept.at, [&]() -> Description {
      return {"no member delivered this message at its position", context_->line(accept)};
    });
  }
}

void AgreedOrder::settle(Nanos before) {
  auto& pages = slots_.pages();
  for (auto page = pages.lower_bound(settled_ / kPageSlots); page != pages.end(); ++page) {
    const Position first = page->first * kPageSlots;
    for (Position position = std::max(settled_, first); position - first < kPageSlots; ++position) {
      Slot& slot = page->second[position - first];
      if (!slot.filled()) continue;
      if (slot.undecided) return;
      if (std::max(slot.first_at + context_->vehicle.hardware.accept_time(),
                   slot.matched ? slot.deadline : kLongAgo) >= before)
        return;
      if (position != settled_ && settled_at_ != kLongAgo) settle_hole(position, slot);
      if (slot.matched) timeliness_.settle(position, slot);
      durability_.on_delivered(position, slot.entry);
      settled_ = position + 1;
      settled_at_ = slot.first_at;
    }
  }
}

// The view that ends the gap may itself leave out a majority of the old voters, and is no excuse.
bool AgreedOrder::restart_excused(Position position, const Slot& slot, Nanos from) {
  Situation& situation = context_->situation;
  if (!situation.timeline().throughout(from, slot.first_at - Nanos{1}).group_stands) return true;
  return slot.entry.is_view() &&
         (!context_->vehicle.hardware.promises_times() ||
          situation.free_restarts().excuse_restart(position, slot.entry.members(), from, slot.first_at));
}

void AgreedOrder::settle_hole(Position position, const Slot& slot) {
  holes_[position] = settled_;
  const bool restart = slot.entry.is_view();
  if (restart) ++context_->verdict.tally.group_restarts;
  // A stalled node may have delivered the last one.
  if (restart_excused(position, slot, std::min(settled_at_, slot.first_at))) return;
  context_->breach(
      Promise::order, restart ? "needless-restart" : "hole", slot.first_at, [&]() -> Description {
        return {restart ? fmt::format("the group restarted after position {}, and no fault excuses that",
                                      settled_ - 1)
                        : fmt::format("positions jumped from {} although the group had kept its quorum",
                                      settled_ - 1),
                context_->line(slot.first_at, slot.first_node, position, slot.entry)};
      });
}

// A restart that finds too few disks may use positions again, or ones below them.
void AgreedOrder::notice_restart_backwards(const record::Delivery& delivery) {
  const HistoryEntry& view = delivery.entries.front();
  if (!view.is_view() || delivery.first > used_ || used_ == 0 || went_back_to_ == delivery.first) return;
  if (context_->situation.timeline().now().group_stands) return;
  const Slot* slot = find(delivery.first);
  const bool known = slot != nullptr && slot->filled() && slot->entry.same_content(view);
  // A node that was stalled as it joined delivers a view that is known, and past its own last position.
  if (delivery.first >= next_[lowest(delivery.nodes)] && (known || delivery.first == used_)) return;
  went_back_to_ = delivery.first;
  view_end_ = delivery.first;
  unknowns_.on_restart(delivery.first, delivery.at);
  ++context_->verdict.tally.group_restarts;
  limits_.on_restart(delivery.first, view.members());
}

// Pages are counted rather than positions, since these jump when the group restarts.
void AgreedOrder::forget_pages() {
  // A stalled node may carry on from where it stopped or, if it was joining, from the view that admitted it.
  std::vector<Position> pins;
  const NodeSet in_group = context_->situation.timeline().now().in_group;
  for_each_node(context_->vehicle.all_nodes(), [&](NodeId node) {
    pins.push_back(next_[node]);
    if (!contains(in_group, node)) pins.push_back(last_view_with_[node]);
  });
  auto& pages = slots_.pages();
  auto page = pages.lower_bound(settled_ / kPageSlots);
  for (Position kept = 0; kept < kKeptPositions && page != pages.begin(); kept += kPageSlots) --page;
  const Position recent = page == pages.end() ? 0 : page->first;
  std::erase_if(pages, [&](const auto& old) {
    const Position first = old.first * kPageSlots;
    return old.first < recent && std::ranges::none_of(pins, [&](Position pin) {
             return first + kKeptPositions > pin && first < pin + kKeptPositions;
           });
  });
  // No node can go on into a hole once what leads up to it is forgotten.
  std::erase_if(holes_, [&](const auto& hole) { return !pages.contains((hole.second - 1) / kPageSlots); });
  while (free_holes_.size() > kMostFreeHoles) free_holes_.erase(free_holes_.begin());
}

// Positions are judged in order, so one long deadline keeps all that follow it waiting.
void AgreedOrder::keep_what_is_needed(Nanos now) {
  oldest_open_[now] = std::min({now, submits_->oldest_open(), unknowns_.oldest_open()});
  const Nanos unjudged_from = settled_ == used_ ? now : settled_at_;
  oldest_open_.erase(oldest_open_.begin(), oldest_open_.lower_bound(unjudged_from - kRemembered));
  context_->situation.remember_from(oldest_open_.begin()->second);
}

void AgreedOrder::sweep() {
  const Nanos now = context_->situation.now();
  matching_.sweep(now - kRemembered / 2);
  unknowns_.sweep();
  timeliness_.settle_refusals(now);
  judge_early_accepts(now - kEarlyAcceptWait);
  settle(now);
  timeliness_.settle_slow_accepts(now);
  forget_pages();
  limits_.settle(now - kRemembered);
  keep_what_is_needed(now);
}

// What a correct member lacks at the end, it will never deliver.
void AgreedOrder::judge_final_position(NodeId node) {
  if (highest_accept_ && next_[node] <= highest_accept_->position) {
    context_->breach_by(
        only(node), Promise::durability, "member-behind", highest_accept_->at, [&]() -> Description {
          return {context_->name(node) + " stayed a correct member, but never delivered this message",
                  context_->line(*highest_accept_)};
        });
  }
  const Slot* next = find(next_[node]);
  if (next == nullptr || !next->filled()) return;
  context_->breach_by(only(node), Promise::agreement, "stopped-short", next->first_at, [&]() -> Description {
    return {context_->name(node) + " stayed a correct member, but never delivered this",
            context_->line(next->first_at, next->first_node, next_[node], next->entry)};
  });
}

void AgreedOrder::end_part(bool finished) {
  const Nanos end = context_->situation.now();
  const NodeSet stayed = context_->situation.timeline().throughout(end, end).bound_by_deadlines();
  if (finished) for_each_node(stayed, [&](NodeId node) { judge_final_position(node); });
}

void AgreedOrder::finish(const RecoveredLog& log) {
  membership_->on_progress(false);
  matching_.sweep(kNever);
  unknowns_.sweep();
  timeliness_.settle_refusals(kNever);
  judge_early_accepts(kNever);
  settle(kNever);
  timeliness_.settle_slow_accepts(kNever);
  end_part(context_->verdict.finished);
  durability_.finish(log);
  limits_.finish();
}

}  // namespace kestrel::verify
