#include "campaign/moments.hpp"

#include <fmt/format.h>

#include <set>

#include "campaign/fault_choice.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::campaign {
namespace {

using vehicle::FaultKind;

constexpr std::string_view kStreamPrefix = "stream:";
constexpr std::string_view kFramePrefix = "frame:";

std::optional<StreamId> stream_named(const vehicle::Vehicle& vehicle, std::string_view name) {
  const auto found = std::ranges::find(vehicle.streams, name, &vehicle::Stream::name);
  if (found == vehicle.streams.end()) return std::nullopt;
  return static_cast<StreamId>(found - vehicle.streams.begin());
}

bool switches_off(FaultKind kind) { return kind == FaultKind::crash || kind == FaultKind::power_cycle; }

}  // namespace

Around checked_around(Around around, const vehicle::Vehicle& vehicle) {
  for (const std::string_view name : around) {
    if (name.empty() || name == kFramePrefix || name.size() > sizeof node::Claim::text)
      throw vehicle::InputError(
          fmt::format("--around takes a mark's name, all, stream:NAME or frame:KIND, not {:?}", name));
    if (name.starts_with(kStreamPrefix)) {
      if (stream_named(vehicle, name.substr(kStreamPrefix.size()))) continue;
      throw vehicle::InputError(fmt::format("--around {}: {} has no such stream", name, vehicle.name));
    }
    if (!name.starts_with(kFramePrefix) && vehicle.programmed_nodes() == 0)
      throw vehicle::InputError(
          fmt::format("--around {}: no node of {} has a program to make a mark", name, vehicle.name));
  }
  const std::set<std::string> each(around.begin(), around.end());
  return {each.begin(), each.end()};
}

MarkTally& MarkTally::operator+=(const MarkTally& other) {
  reached += other.reached;
  disturbed += other.disturbed;
  for (const auto& [kind, count] : other.disturbed_by) disturbed_by[kind] += count;
  aimed_runs += other.aimed_runs;
  failed_runs += other.failed_runs;
  return *this;
}

MomentWatch::MomentWatch(const vehicle::Vehicle& vehicle, const Around& around) {
  for (const std::string& name : around) {
    every_mark_ |= name == kEveryMark;
    if (name != kEveryMark) seen_[name];
    if (name.starts_with(kStreamPrefix)) {
      const StreamId named = stream_named(vehicle, name.substr(kStreamPrefix.size())).value();
      for (StreamId id = 0; id <= named; ++id) {
        if (vehicle.counts_as(id, named)) streams_.emplace(id, name);
      }
    }
    if (name.starts_with(kFramePrefix)) frames_[record::kind_name(name.substr(kFramePrefix.size()))] = name;
  }
}

void MomentWatch::note(const std::string& name, Nanos at, NodeId node) {
  seen_[name].push_back({std::chrono::floor<std::chrono::microseconds>(at).count(), node});
}

void MomentWatch::on_mark(const node::Claim& mark) {
  if (const std::string name(mark.words()); every_mark_ || seen_.contains(name))
    note(name, mark.at, mark.node);
}

void MomentWatch::on_event(const record::Event& event) {
  if (event.kind != record::EventKind::submit) return;
  for (auto [name, end] = streams_.equal_range(event.stream); name != end; ++name)
    note(name->second, event.at, event.node);
}

void MomentWatch::on_attempts(std::span<const record::Attempt> attempts) {
  for (const record::Attempt& attempt : frames_.empty() ? attempts.first(0) : attempts) {
    const auto name = frames_.find(attempt.kind);
    // Each bus tells of the same frame.
    if (name == frames_.end() || !attempt.accepted || attempt.start <= last_frame_at_) continue;
    last_frame_at_ = attempt.start;
    note(name->second, attempt.end,
         attempt.senders != 0 ? static_cast<NodeId>(std::countr_zero(attempt.senders)) : kNoNode);
  }
}

void MomentWatch::on_fault(const record::Fault& fault) {
  static const Kinds kDrawn = every_kind();
  if (fault.kind == FaultKind::restart || fault.kind == FaultKind::repair) {
    for (record::Fault& open : faults_) {
      const bool is_back = fault.kind == FaultKind::restart && switches_off(open.kind) &&
                           (open.node == fault.node || open.node == kNoNode);
      if (is_back || fault.repairs(open)) open.until = std::min(open.until, fault.at);
    }
  } else if (kDrawn.contains(fault.kind)) {
    faults_.push_back(fault);
    const bool has_length =
        switches_off(fault.kind) || (lasts(fault.kind) && fault.kind != FaultKind::wrong_plan);
    if (!has_length) faults_.back().until = fault.at;
  }
}

// A segment's stations have numbers of their own, so only its faults' own lengths count.
void MomentWatch::on_segment(const record::SegmentLine& line) {
  if (line.kind != record::SegmentLine::Kind::fault || !every_kind().contains(line.fault.kind)) return;
  faults_.push_back({.at = line.at,
                     .until = line.fault.until == kNever ? line.at : line.fault.until,
                     .kind = line.fault.kind});
}

Moments MomentWatch::moments(Nanos end) const {
  Moments kept;
  for (auto [name, all] : seen_) {
    std::erase_if(all, [&](const Moment& moment) { return moment.at() >= end; });
    std::ranges::sort(all);
    const std::size_t count = std::min(all.size(), kMostMoments);
    for (std::size_t index = 0; index < count; ++index)
      kept[name].push_back(all[index * (all.size() - 1) / std::max(count - 1, 1UL)]);
  }
  return kept;
}

std::map<std::string, MarkTally> MomentWatch::tallies() const {
  std::vector<record::Fault> faults = faults_;
  std::ranges::sort(faults, {}, &record::Fault::at);
  std::map<std::string, MarkTally> tallies;
  for (auto [name, all] : seen_) {
    MarkTally& tally = tallies[name];
    tally.reached = all.size();
    std::ranges::sort(all);
    std::map<FaultKind, Nanos> lasts_until;
    for (auto next = faults.begin(); const Moment& moment : all) {
      for (; next != faults.end() && next->at <= moment.at() + kNear; ++next)
        lasts_until[next->kind] = std::max(lasts_until[next->kind], next->until);
      std::erase_if(lasts_until, [&](const auto& kind) { return kind.second < moment.at() - kNear; });
      for (const auto& [kind, until] : lasts_until) ++tally.disturbed_by[std::string(name_of(kind))];
      tally.disturbed += lasts_until.empty() ? 0 : 1;
    }
  }
  return tallies;
}

}  // namespace kestrel::campaign
