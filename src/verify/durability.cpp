#include "verify/durability.hpp"

namespace kestrel::verify {

Durability::Durability(CheckContext& context)
    : context_(context),
      accepted_(context.vehicle.retention_grain(), context.log_from),
      delivered_(accepted_),
      young_(context.vehicle.hardware.disk_retention.value_or(Nanos{0})) {}

void Durability::on_holding(const record::Holding& holding, const Copies& copies) {
  using enum record::Holding::Kind;
  if (holding.kind == latest_given && is_void(holding.first)) return;
  if (const auto stale = latest_.on_holding(holding)) {
    report(Promise::durability, "latest-stale", {1, stale->accepted},
           fmt::format("{}'s fetch_latest gave nothing as new as the message of {} that was accepted",
                       context_->name(holding.node), context_->vehicle.streams[stale->stream].name),
           holding.at);
  }
  if (old_end_ != 0 && (holding.kind == dropped || holding.kind == inventory))
    latest_.forget_below(std::min(holding.end, old_end_));
  if (holding.kind == read_back || holding.kind == fetched) {
    read_backs_.push_back(holding);
    judge_read_backs(delivered_end_);
  } else if (holding.kind == skipped) {
    if (const record::Position first = accepted_.next_held(holding.first); first < holding.end) {
      report(Promise::durability, "replay-incomplete", {1, first},
             context_->name(holding.node) + "'s final replay lacked the message that was accepted",
             holding.at);
    }
  } else if (holding.kind == lacked) {
    lost_.on_lacked(holding);
  } else if (holding.kind == inventory) {
    lost_.on_found_limit(holding.end);
    dropped_to_ = std::max(dropped_to_, holding.end);
    note_losses(copies);
  } else if (holding.kind == dropped) {
    note_strays(holding, copies);
    judge_drop(holding, copies);
    forget_dropped(holding);
  }
  if (strays_.by_holders().size() > 1) follow_strays(holding);
}

void Durability::on_replaced(NodeSet disks, const Copies& copies) {
  lost_.on_replaced(disks);
  strays_.change_all([&](Holders& holders) { holders.real &= ~disks; });
  note_losses(copies);
}

void Durability::note_losses(const Copies& copies) {
  const Nanos now = context_->situation.now();
  if (lost_.note(copies, now)) context_->verdict.breach_times.add(now);
}

// A computer that is down may have synced more than it has told.
void Durability::note_strays(const record::Holding& dropped, const Copies& copies) {
  // A checkpoint of 0.8.0 has only the disks' limits.
  for (const auto& [node, disk] : disks_) dropped_to_ = std::max(dropped_to_, disk.limit);
  record::Position first = std::exchange(dropped_to_, std::max(dropped_to_, dropped.end));
  const NodeSet down = context_->vehicle.computers() & ~context_->situation.health().correct;
  for (; first < dropped.end; first = copies.end_of(first)) {
    const record::Position end = std::min(copies.end_of(first), dropped.end);
    const Holders& holders = copies.at(first);
    if (holders.accepted || delivered_.next_held(first) >= end) continue;
    if ((holders.real | down) == 0) {
      void_[first] = end;
      continue;
    }
    calm_from_ = dropped.at;
    strays_.change(first, end, [&](Holders& stray) {
      stray = {.accepted = true, .real = holders.real | down, .listed = holders.listed};
    });
  }
}

void Durability::follow_strays(const record::Holding& holding) {
  using enum record::Holding::Kind;
  const NodeSet node = only(holding.node);
  if (holding.kind == synced || holding.kind == listed || holding.kind == unlisted) {
    strays_.change(holding.first, holding.end, [&](Holders& stray) {
      NodeSet& set = holding.kind == synced ? stray.real : stray.listed;
      if (stray.accepted) set = holding.kind == unlisted ? set & ~node : set | node;
    });
  } else if (holding.kind == inventory) {
    strays_.change_all([&](Holders& stray) { stray.real = (stray.real & ~node) | (stray.listed & node); });
  }
  if (holding.kind == synced || holding.kind == inventory) calm_from_ = holding.at;
}

// The disks cover its place only after their refill and a round. An entry that is back sooner rightly wins.
void Durability::void_strays(Nanos now) {
  constexpr std::chrono::milliseconds kTimeToCover{250};
  const Health& health = context_->situation.health();
  if ((context_->vehicle.computers() & (~health.correct | health.bad_disks)) != 0) calm_from_ = now;
  if (now < calm_from_ + kTimeToCover) return;
  calm_from_ = now;
  for (const auto& [stray, alike] : strays_.by_holders()) {
    if (!stray.accepted || stray.real != 0) continue;
    for (const record::Position first : alike.firsts) void_[first] = strays_.end_of(first);
  }
  strays_.change_all([](Holders& stray) { stray = stray.real == 0 ? Holders{} : stray; });
}

bool Durability::is_void(record::Position position) const {
  const auto next = void_.upper_bound(position);
  return next != void_.begin() && position < std::prev(next)->second;
}

void Durability::judge_drop(const record::Holding& dropped, const Copies& copies) {
  BlockDigests::Discrepancy lost;
  Nanos lost_at = kNever;
  for (const auto& [first, loss] : lost_.on_dropped(dropped, copies)) {
    for (record::Position position = first; position < loss.end; ++position) {
      if (!accepted_.holds(position)) continue;
      if (lost.count++ == 0) lost.first = position;
      lost_at = std::min(lost_at, loss.at);
    }
  }
  report(Promise::durability, "lost", lost, "the disks lack the message that was accepted", lost_at);

  const auto oldest =
      young_.first_from(dropped.at - context_->vehicle.hardware.disk_retention.value_or(Nanos{0}));
  if (oldest && *oldest < dropped.end) {
    report(
        Promise::durability, "lost", {1, *oldest},
        context_->name(dropped.node) + " dropped, within the retention time, the message that was accepted");
  }
}

// A limit is on its disk only after the next sync, so the disks may be a limit or two behind.
void Durability::forget_dropped(const record::Holding& dropped) {
  disks_[dropped.node].limit = dropped.end;
  drops_.push_back(dropped.end);
  if (std::ssize(drops_) <= 2L * std::popcount(context_->vehicle.computers())) return;
  const record::Position limit = std::ranges::min(drops_);
  drops_.pop_front();

  std::multimap<record::Position, record::Position> remembered{{limit, limit}};
  for_each_node(context_->vehicle.computers(), [&](NodeId node) {
    Disk& disk = disks_[node];
    if (disk.limit >= limit) return;
    if (disk.remembered_to <= disk.limit) disk.remembered_to = delivered_end_;
    remembered.emplace(disk.limit, disk.remembered_to);
  });
  for (record::Position next = 0; const auto& [first, end] : remembered) {
    for (BlockDigests* digests : {&accepted_, &delivered_}) digests->forget(next, first);
    next = std::max(next, end);
  }
}

void Durability::judge_read_backs(record::Position up_to) {
  for (; !read_backs_.empty() && read_backs_.front().end <= up_to; read_backs_.pop_front()) {
    record::Holding read = read_backs_.front();
    if (read.kind == record::Holding::Kind::fetched) {
      judge_fetched(read);
      continue;
    }
    record::Holding& earlier = disks_[read.node].uncompared;
    if (earlier.end == read.first && !delivered_.begins_span(read.first)) {
      read.first = earlier.first;
      read.sum += earlier.sum;
    }
    const auto changed = delivered_.compare(read.first, read.end, read.sum);
    earlier = changed ? record::Holding{} : read;
    if (!changed || changed->count == 0) continue;
    const std::string held = context_->name(read.node) + "'s disk held something other than what was ";
    report(Promise::agreement, "log-differs", *changed, held + "delivered", read.at);
    if (changed->exact && accepted_.holds(changed->first))
      report(Promise::durability, "changed", *changed, held + "accepted", read.at);
  }
}

void Durability::judge_fetched(const record::Holding& fetched) {
  const auto changed = delivered_.compare(fetched.first, fetched.end, fetched.sum);
  changed ? report_fetched(fetched, *changed) : fetched_.add(fetched);
}

void Durability::report_fetched(const record::Holding& fetched, const BlockDigests::Discrepancy& found) {
  report(Promise::agreement, "fetch-differs", found,
         context_->name(fetched.node) + " fetched something other than what the log has", fetched.at);
}

void Durability::on_delivered(record::Position position, const record::HistoryEntry& entry) {
  delivered_.add(position, entry);
  delivered_first_ = std::min(delivered_first_, position);
  delivered_end_ = std::max(delivered_end_, position + 1);
  if (!read_backs_.empty()) [[unlikely]]
    judge_read_backs(delivered_end_);
  if (accepted_.holds(position)) delivered_.fold_before(position);
}

void Durability::on_accept(const record::Event& accept, const record::HistoryEntry& content,
                           Nanos submitted) {
  if (const std::optional<Nanos> retention = context_->vehicle.hardware.disk_retention) {
    const auto part = context_->parts.lower_bound(floor<std::chrono::microseconds>(accept.at));
    if (part != context_->parts.end() && part->second.is_before("0.8.0"))
      old_end_ = std::max(old_end_, accept.position + 1);
    if (strays_.by_holders().size() > 1) void_strays(accept.at);
    young_.add(submitted, accept.position);
    young_.forget_before(accept.at - *retention);
  }
  if (!context_->vehicle.streams[accept.stream].retired) latest_.on_accept(accept);
  accepted_.fold_before(accept.position);
  if (accepted_.add(accept.position, content)) return;
  context_->breach_by(
      0, Promise::durability, "accept-position", accept.at, [&]() -> CheckContext::Description {
        return {"another message was already accepted at this position", context_->line(accept)};
      });
}

void Durability::report(Promise promise, const char* check, const BlockDigests::Discrepancy& found,
                        std::string_view what, Nanos at) {
  if (found.count == 0) return;
  context_->breach(
      promise, check, std::min(at, context_->situation.now()), [&]() -> CheckContext::Description {
        return {fmt::format("{} {} position {}{}", what, found.exact ? "at" : "in the block from",
                            found.first,
                            found.count > 1 ? fmt::format(", and at {} more", found.count - 1) : "")};
      });
}

record::Position Durability::first_promised(const RecoveredLog& log) const {
  const std::optional<Nanos> retention = context_->vehicle.hardware.disk_retention;
  if (!retention) return 0;
  Nanos until = std::max(context_->situation.now(), context_->ran_until);
  if (context_->ran_until > context_->situation.now() && log.written_until)
    until = std::max(until, log.written_until());
  const auto oldest = young_.first_from(until - *retention);
  const bool kept = !oldest || log.retained_earlier.value_or(log.retained_from) <= *oldest;
  return kept ? log.retained_from : *oldest;
}

void Durability::judge_last_messages(const RecoveredLog& log, record::Position dropped_to) {
  const std::vector<record::Position>& owed = latest_.ends();
  const auto is_dropped = [&](record::Position end) { return end > old_end_ && end <= dropped_to; };
  if (!log.stream_ends || std::ranges::none_of(owed, is_dropped)) return;
  disk::RangeSet except;
  for (const auto& [first, end] : void_) except.add({first, end});
  const std::vector<record::Position> found = log.stream_ends(except);
  BlockDigests::Discrepancy lost;
  for (std::size_t stream = 0; stream < owed.size(); ++stream) {
    if (is_dropped(owed[stream]) && found[stream] < owed[stream] && lost.count++ == 0)
      lost.first = owed[stream] - 1;
  }
  report(Promise::durability, "lost", lost, "the disks lack a stream's last message, which was accepted");
}

void Durability::finish(const RecoveredLog& log) {
  judge_read_backs(~record::Position{0});
  context_->verdict.had_disks = static_cast<bool>(log.scan);
  if (!log.scan) return judge_last_messages(log, log.retained_from);
  record::Position read_to = delivered_first_;
  for (const auto& [node, disk] : disks_) read_to = std::max(read_to, disk.limit);
  context_->verdict.dropped_unread = log.retained_from > read_to;
  BlockDigests::Discrepancy conflicts;
  BlockDigests::Discrepancy holes;
  record::Position last_hole = 0;
  record::Position promised_from = first_promised(log);
  std::optional<record::Position> previous;
  std::optional<record::Position> skipped;
  // Files can rot without a change that their system knows of.
  const CheckedLog checked = lost_.has_unheld() ? CheckedLog{} : log.checked;
  const record::Position from = checked.end;
  accepted_.skip_to(from, checked.accepted);
  delivered_.skip_to(from, checked.delivered);
  CheckedLog note = log.to_note && log.to_note->end >= from ? *log.to_note : checked;
  bool is_summed = false;
  disk::RangeSet parts = fetched_.begin_scan();
  parts.add({from, ~record::Position{0}});
  log.scan(parts, [&](record::Position position, const record::HistoryEntry& entry) {
    if (previous != position) fetched_.on_logged(position, entry);
    if (position < from) {
      previous = position;
      return;
    }
    if (position >= note.end && !std::exchange(is_summed, true))
      note = {note.end, note.version, accepted_.compared(), delivered_.compared()};
    if (previous == position && conflicts.count++ == 0) conflicts.first = position;
    // The log may end early, or jump when the group restarts. But it cannot skip what led up to an accept.
    if (position > std::max(promised_from, from) && previous < position - 1) {
      const bool skips = delivered_.holds(position - 1) && !accepted_.holds(position - 1);
      skipped = skips ? std::optional(position - 1) : std::nullopt;
    }
    if (skipped && accepted_.holds(position)) {
      if (holes.count++ == 0) holes.first = *skipped;
      last_hole = *skipped;
      skipped.reset();
    }
    previous = position;
    accepted_.compare(position, entry);
    delivered_.compare(position, entry);
  });
  for (const record::Holding& span : fetched_.end_scan())
    report_fetched(span, {1, span.first, span.end == span.first + 1});
  context_->verdict.fetched_uncompared = fetched_.uncompared();
  if (log.retained_earlier && log.retained_now && promised_from == log.retained_from) {
    promised_from = log.retained_now();
    if (last_hole < promised_from) holes = {};
  }
  report(Promise::durability, "lost", accepted_.missing(promised_from),
         "the disks lack the message that was accepted");
  judge_last_messages(log, promised_from);
  if (accepted_.missing(promised_from).count == 0) context_->verdict.uncompared = accepted_.uncompared();
  report(Promise::durability, "hole", holes, "the disks lack what was delivered before an accepted message");
  report(Promise::durability, "changed", accepted_.changed(),
         "the disks hold something other than what was accepted");
  report(Promise::agreement, "log-differs", delivered_.changed(),
         "the disks hold something other than what was delivered");
  report(Promise::agreement, "disks-differ", conflicts, "two disks hold different entries");
  const auto is_broken = [this](Promise promise) { return context_->verdict[promise].breaches != 0; };
  if (log.to_note && log.to_note->end != 0)
    *log.to_note =
        is_summed && !is_broken(Promise::durability) && !is_broken(Promise::agreement) ? note : CheckedLog{};
}

}  // namespace kestrel::verify
