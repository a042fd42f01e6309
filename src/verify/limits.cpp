#include "verify/limits.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {
namespace {

constexpr Nanos kLateStart = std::chrono::milliseconds(50);

// In a second of bus time. Each entry is sent again as the plain frame that it first was.
double refill_rate(const vehicle::Vehicle& vehicle) {
  double messages_per_second = 0;
  for (const vehicle::Stream& stream : vehicle.streams)
    messages_per_second += stream.burst / Seconds(stream.period).count();
  const double load = vehicle.application_load();
  return load > 0 ? messages_per_second / load : vehicle.bitrate;
}

}  // namespace

Limits::Limits(CheckContext& context)
    : context_(context),
      computers_(context.vehicle.computers()),
      refill_per_second_(refill_rate(context.vehicle)),
      writing_(computers_) {}

void Limits::add(NodeSet holders, double entries) {
  if (entries <= 0) return;
  const auto same = std::ranges::find(stocks_, holders, &Stock::holders);
  if (same != stocks_.end()) {
    same->entries += entries;
  } else {
    stocks_.push_back({holders, entries});
  }
}

// Fewest copies first. One broadcast serves every disk that lacks the entry.
void Limits::refill(double entries) {
  std::vector<Stock> before = std::exchange(stocks_, {});
  std::ranges::stable_sort(before, {}, [](const Stock& stock) { return std::popcount(stock.holders); });
  for (const Stock& stock : before) {
    const bool can_copy = (stock.holders & writing_) != 0 && (writing_ & ~stock.holders) != 0;
    const double copied = can_copy ? std::min(entries, stock.entries) : 0;
    entries -= copied;
    add(stock.holders | writing_, copied);
    add(stock.holders, stock.entries - copied);
  }
}

void Limits::catch_up(std::uint64_t entries) {
  const Situation& situation = context_->situation;
  const Nanos spare = std::max(spare_, context_->load.spare_before(situation.now()));
  refill(refill_per_second_ * Seconds(spare - std::exchange(spare_, spare)).count());
  if (writing_ != 0) add(writing_, static_cast<double>(entries - std::exchange(entries_, entries)));
  writing_ = computers_ & situation.health().correct & ~situation.health().bad_disks;
}

void Limits::on_fault(const record::Fault& fault, std::uint64_t entries) {
  if (fault.kind == vehicle::FaultKind::omission) return;
  catch_up(entries);
  if (fault.kind == vehicle::FaultKind::restart && fault.node != kNoNode) {
    started_at_[fault.node] = fault.at;
    for (auto& [position, restart] : restarts_) {
      if (fault.at > restart.waits_until) continue;
      restart.missing &= ~only(fault.node);
      if (fault.disk == vehicle::DiskFate::old) restart.old |= only(fault.node);
    }
  }
  const NodeSet harmed = disks_harmed(fault) & computers_;
  if (harmed == 0) return;
  // A rejoin that is late is no fault of the user's.
  harmed_ = (harmed_ & ~context_->situation.overdue()) | harmed;
  ever_harmed_ |= harmed;
  if (fault.disk == vehicle::DiskFate::old) old_ |= harmed;
  // An old disk counts as a lost one does, however much it has kept.
  for (const Stock& stock : std::exchange(stocks_, {})) add(stock.holders & ~harmed, stock.entries);
  if (std::popcount(harmed_) > context_->vehicle.bound.crashes) {
    pass(fault.at, "more than f disks were lost or old at once");
  } else if (std::popcount(ever_harmed_) > context_->vehicle.bound.crashes &&
             std::ranges::find(stocks_, NodeSet{0}, &Stock::holders) != stocks_.end()) {
    pass(fault.at, "more than f disks were lost before the channel could have refilled them");
  }
}

void Limits::on_new_view(NodeSet members, std::uint64_t entries) {
  catch_up(entries);
  const Situation& situation = context_->situation;
  const NodeSet back = members & situation.health().correct;
  harmed_ &= ~back;
  old_ &= ~back;
}

void Limits::on_restart(record::Position position, NodeSet members) {
  const Situation& situation = context_->situation;
  std::vector<Nanos> starts;
  for_each_node(computers_ & ~situation.health().crashed,
                [&](NodeId node) { starts.push_back(started_at_[node]); });
  std::ranges::sort(starts);
  const std::size_t half = std::popcount(computers_) / 2;
  const Nanos waits_until = (half < starts.size() ? starts[half] : situation.now()) + kLateStart;
  NodeSet missing = computers_ & ~situation.health().correct;
  for_each_node(computers_ & ~members, [&](NodeId node) {
    if (started_at_[node] > waits_until) missing |= only(node);
  });
  if (std::popcount(missing | old_) > context_->vehicle.bound.crashes)
    restarts_[position] = {situation.now(), waits_until, missing, old_};
}

void Limits::pass(Nanos at, std::string limit) {
  std::optional<PassedLimit>& passed = context_->verdict.passed_limit;
  if (!passed || at < passed->at) passed = {at, std::move(limit)};
}

void Limits::finish() {
  for (const auto& [position, restart] : restarts_) {
    if (std::popcount(restart.missing | restart.old) > context_->vehicle.bound.crashes)
      pass(restart.at, "the group restarted with more than f computers missing or on an old disk");
  }
  const std::optional<PassedLimit>& passed = context_->verdict.passed_limit;
  if (!passed) return;
  for (const Promise promise : {Promise::agreement, Promise::order, Promise::no_silent_failure,
                                Promise::durability, Promise::recovery}) {
    for (Violation& violation : context_->verdict[promise].first) {
      if (violation.at < passed->at) continue;
      violation.what +=
          fmt::format(" (the run was past a stated limit: at {}, {})", millis(passed->at), passed->limit);
    }
  }
}

}  // namespace kestrel::verify
