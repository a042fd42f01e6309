#include "verify/limits.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::verify {
namespace {

constexpr Nanos kLateStart = std::chrono::milliseconds(50);
constexpr std::size_t kMostRestartsKept = kMaxNodes;

}  // namespace

Limits::Limits(CheckContext& context) : context_(context), computers_(context.vehicle.computers()) {}

void Limits::on_fault(const record::Fault& fault) {
  if (fault.kind == vehicle::FaultKind::restart && fault.node != kNoNode) {
    started_at_[fault.node] = fault.at;
    for (auto& [position, restart] : restarts_) {
      if (fault.at > restart.waits_until) continue;
      restart.missing &= ~only(fault.node);
      if (fault.disk == vehicle::DiskFate::old) restart.old |= only(fault.node);
    }
  }
  if (fault.disk == vehicle::DiskFate::old) old_ |= disks_harmed(fault) & computers_;
}

void Limits::on_new_view(NodeSet members) { old_ &= ~(members & context_->situation.health().correct); }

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

// Only the first that is past the limit is reported, but a stalled node may yet show that it was no restart.
void Limits::settle(Nanos before) {
  std::size_t kept = 0;
  std::erase_if(restarts_, [&](const auto& one) {
    return one.second.at < before && (!is_past_limit(one.second) || ++kept > kMostRestartsKept);
  });
}

bool Limits::is_past_limit(const Restart& restart) const {
  return std::popcount(restart.missing | restart.old) > context_->vehicle.bound.crashes;
}

void Limits::finish() {
  for (const auto& [position, restart] : restarts_) {
    if (is_past_limit(restart))
      context_->pass_limit(restart.at,
                           "the group restarted with more than f computers missing or on an old disk");
  }
  const std::optional<PassedLimit>& passed = context_->verdict.passed_limit;
  if (!passed) {
    for (Violation& violation : context_->verdict[Promise::durability].first) {
      if (violation.check == "lost") violation.what += " (the run was inside the stated limits)";
    }
    return;
  }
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
