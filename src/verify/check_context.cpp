#include "verify/check_context.hpp"

#include <algorithm>

namespace kestrel::verify {
namespace {

template <class... Parts>
std::string one_line(const record::LineFormat& format, const Parts&... parts) {
  std::string text;
  format.append(text, parts...);
  text.pop_back();
  return text;
}

}  // namespace

std::string millis(Nanos time) {
  return fmt::format("{:.3f} ms", std::chrono::duration<double, std::milli>(time).count());
}

CheckContext::CheckContext(vehicle::Vehicle described, BusSet buses_in_use, record::Position log_start)
    : vehicle(std::move(described)),
      situation(vehicle, buses_in_use),
      rates(vehicle),
      log_from(log_start),
      format_(vehicle) {
  lives.fill(1);
  for (const Promise promise : {Promise::timeliness, Promise::membership, Promise::recovery})
    verdict[promise].waived = !vehicle.hardware.promises_times();
  verdict.latency.resize(vehicle.classes.size());
  verdict.streams.resize(vehicle.streams.size());
}

const vehicle::Vehicle& CheckContext::vehicle_at(Nanos at) const {
  const auto part = parts.lower_bound(floor<std::chrono::microseconds>(at));
  return part != parts.end() && part->second.vehicle ? *part->second.vehicle : vehicle;
}

bool CheckContext::was_protected(StreamId stream, Nanos at) const {
  const auto part = parts.lower_bound(floor<std::chrono::microseconds>(at));
  const bool recorded = part != parts.end() && part->second.protected_deadline != Nanos{0};
  return vehicle.deadline(vehicle.streams[stream]) <=
         (recorded ? part->second.protected_deadline : vehicle.protected_deadline());
}

bool CheckContext::breaks_off_at(Nanos at) const {
  const auto part = parts.find(floor<std::chrono::microseconds>(at));
  return part != parts.end() && (!part->second.finished || empty_parts.contains(part->first));
}

bool CheckContext::lacks_lines_for(NodeSet nodes, std::string_view check, Nanos at) const {
  // What is there shows these, whatever is missing.
  constexpr auto kPlain = std::to_array<std::string_view>(
      {"same-position", "position-repeats", "stale-position", "gap", "joining-view", "submit-number",
       "one-outcome", "disks-differ", "log-differs", "changed", "lost"});
  const auto covers = [&](const record::Fault& stretch) {
    return stretch.at <= at && at <= stretch.until &&
           (stretch.node == kNoNode || contains(nodes, stretch.node));
  };
  return std::ranges::any_of(verdict.unrecorded, covers) && std::ranges::count(kPlain, check) == 0;
}

void CheckContext::pass_limit(Nanos at, std::string limit) {
  if (!verdict.passed_limit || at < verdict.passed_limit->at) verdict.passed_limit = {at, std::move(limit)};
}

void CheckContext::raise_worst(const TimedMessage& message) {
  latencies(message.stream).raise_worst(message);
  TimedMessage& slowest = verdict.streams[message.stream].slowest;
  if (message.latency > slowest.latency) slowest = message;
}

void CheckContext::raise_worst_within_bound(const TimedMessage& message) {
  latencies(message.stream).raise_worst_within_bound(message.submitted, message.latency);
  Nanos& worst = verdict.streams[message.stream].worst_within_bound;
  worst = std::max(worst, message.latency);
}

void CheckContext::on_settled(const TimedMessage& message) {
  if (std::ranges::count(watched, std::pair(message.stream, message.n)) != 0)
    verdict.watched.push_back(message);
}

bool CheckContext::rests_on_one_channel(Promise promise, std::string_view check) {
  return promise == Promise::timeliness || promise == Promise::membership || promise == Promise::recovery ||
         check.starts_with("needless-");
}

bool CheckContext::is_shown(const Finding& finding, const char* check, Nanos at) {
  return finding.first.size() < kShown || at < finding.first[kShown - 1].at ||
         std::ranges::find(finding.first, check, &Violation::check) == finding.first.end();
}

void CheckContext::keep(Finding& finding, const char* check, Nanos at, Description description) {
  finding.first.insert(std::ranges::upper_bound(finding.first, at, {}, &Violation::at),
                       {at, check, std::move(description.what), std::move(description.event)});
  if (finding.first.size() <= kShown) return;
  const auto displaced = finding.first.begin() + kShown;
  if (std::ranges::count(finding.first, displaced->check, &Violation::check) > 1)
    finding.first.erase(displaced);
}

std::string CheckContext::names(NodeSet nodes) const {
  const std::string& first = name(lowest(nodes));
  return std::has_single_bit(nodes) ? first : fmt::format("{} and {} more", first, std::popcount(nodes) - 1);
}

std::string CheckContext::line(const record::Event& event) const { return one_line(format_, event); }

std::string CheckContext::line(const record::Fault& fault) const { return one_line(format_, fault); }

std::string CheckContext::line(Nanos at, NodeId node, record::Position position,
                               const record::HistoryEntry& entry) const {
  return one_line(format_, record::Batch{at, position, lives[node], node}, position, entry);
}

}  // namespace kestrel::verify
