#include "verify/durability.hpp"

namespace kestrel::verify {

Durability::Durability(CheckContext& context)
    : context_(context),
      accepted_(context.vehicle.retention_grain(), context.log_from),
      delivered_(accepted_),
      young_(context.vehicle.hardware.disk_retention.value_or(Nanos{0})) {}

void Durability::on_inventory(const Ranges& unheld) {
  const Nanos now = context_->situation.now();
  const std::optional<Nanos> retention = context_->vehicle.hardware.disk_retention;
  const auto promised = retention ? young_.first_from(now - *retention) : record::Position{0};
  std::map<record::Position, Loss> losses;
  for (const auto& [first, end] : unheld) {
    for (const auto& [start, known] : losses_) {
      if (start < end && first < known.end)
        losses[std::max(start, first)] = {std::min(end, known.end), known.at};
    }
    if (!promised || *promised >= end) continue;
    // What is new of it lies between those.
    for (record::Position next = std::max(first, *promised); next < end;) {
      const auto later = losses.upper_bound(next);
      if (later != losses.begin() && next < std::prev(later)->second.end) {
        next = std::prev(later)->second.end;
      } else {
        losses[next] = {later == losses.end() ? end : later->first, now};
        context_->verdict.breach_times.add(now);
      }
    }
  }
  losses_ = std::move(losses);
}

// A limit is on its disk only after the next sync, so the disks may be a limit or two behind. What they drop
// too soon is remembered, and counts as lost.
void Durability::on_dropped(record::Position limit, const Ranges& unheld) {
  BlockDigests::Discrepancy lost;
  Nanos lost_at = kNever;
  for (; !losses_.empty() && losses_.begin()->first < limit; losses_.erase(losses_.begin())) {
    const auto& [first, loss] = *losses_.begin();
    for (record::Position position = first; position < loss.end; ++position) {
      const auto later = unheld.upper_bound(position);
      if (later == unheld.begin() || position >= std::prev(later)->second || !accepted_.holds(position))
        continue;
      if (lost.count++ == 0) lost.first = position;
      lost_at = std::min(lost_at, loss.at);
    }
  }
  report(Promise::durability, "lost", lost, "the disks lack the message that was accepted", lost_at);

  drops_.push_back(std::min(limit, young_.first_from(Nanos::min()).value_or(0)));
  if (std::ssize(drops_) <= 2L * std::popcount(context_->vehicle.computers())) return;
  for (BlockDigests* digests : {&accepted_, &delivered_}) digests->forget_before(std::ranges::min(drops_));
  drops_.pop_front();
}

void Durability::on_delivered(record::Position position, const record::HistoryEntry& entry) {
  delivered_.add(position, entry);
  if (accepted_.holds(position)) delivered_.fold_before(position);
}

void Durability::on_accept(const record::Event& accept, const record::HistoryEntry& content,
                           Nanos submitted) {
  if (const std::optional<Nanos> retention = context_->vehicle.hardware.disk_retention) {
    young_.add(submitted, accept.position);
    young_.forget_before(accept.at - *retention);
  }
  accepted_.fold_before(accept.position);
  if (accepted_.add(accept.position, content)) return;
  context_->breach(Promise::durability, "accept-position", accept.at, [&]() -> CheckContext::Description {
    return {"another message was already accepted at this position", context_->line(accept)};
  });
}

void Durability::report(Promise promise, const char* check, const BlockDigests::Discrepancy& found,
                        const char* what, Nanos at) {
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
  const auto oldest =
      young_.first_from(std::max(context_->situation.now(), context_->ran_until) - *retention);
  const bool kept = !oldest || log.retained_earlier.value_or(log.retained_from) <= *oldest;
  return kept ? log.retained_from : *oldest;
}

void Durability::finish(const RecoveredLog& log) {
  context_->verdict.had_disks = static_cast<bool>(log.scan);
  if (!log.scan) return;
  BlockDigests::Discrepancy conflicts;
  BlockDigests::Discrepancy holes;
  record::Position last_hole = 0;
  record::Position promised_from = first_promised(log);
  std::optional<record::Position> previous;
  std::optional<record::Position> skipped;
  log.scan([&](record::Position position, const record::HistoryEntry& entry) {
    if (previous == position && conflicts.count++ == 0) conflicts.first = position;
    // The log may end early, or jump when the group restarts. But it cannot skip what led up to an accept.
    if (position > promised_from && previous < position - 1) {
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
  if (log.retained_earlier && log.retained_now && promised_from == log.retained_from) {
    promised_from = log.retained_now();
    if (last_hole < promised_from) holes = {};
  }
  report(Promise::durability, "lost", accepted_.missing(promised_from),
         "the disks lack the message that was accepted");
  if (accepted_.missing(promised_from).count == 0) context_->verdict.uncompared = accepted_.uncompared();
  report(Promise::durability, "hole", holes, "the disks lack what was delivered before an accepted message");
  report(Promise::durability, "changed", accepted_.changed(),
         "the disks hold something other than what was accepted");
  report(Promise::agreement, "log-differs", delivered_.changed(),
         "the disks hold something other than what was delivered");
  report(Promise::agreement, "disks-differ", conflicts, "two disks hold different entries");
}

}  // namespace kestrel::verify
