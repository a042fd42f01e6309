#include "analysis/margins.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include <functional>
#include <map>
#include <ranges>

#include "vehicle/input_error.hpp"

namespace kestrel::analysis {
namespace {

using vehicle::Vehicle;
using Change = std::function<void(Vehicle&, int)>;
using Goal = std::function<bool(const Vehicle&, const Analysis&)>;

// The largest setting in [low, high] that reaches the goal, if smaller ones are easier.
std::optional<int> largest(const Vehicle& vehicle, std::string_view protocol, const Goal& goal, int low,
                           int high, const Change& change) {
  const auto reaches = [&](int setting) {
    Vehicle changed = vehicle;
    change(changed, setting);
    try {
      return goal(changed, analyze(changed, protocol));
    } catch (const vehicle::InputError&) {
      return false;  // past the protocol's limits
    }
  };
  if (low > high || !reaches(low)) return std::nullopt;
  const auto rest = std::views::iota(low + 1, high + 1);
  return low + static_cast<int>(std::ranges::partition_point(rest, reaches) - rest.begin());
}

void set_omissions(Vehicle& vehicle, int omissions) { vehicle.bound.omissions = omissions; }

void slow_down(Vehicle& vehicle, int last_class, int percent) {
  for (vehicle::Stream& stream : vehicle.streams) {
    if (stream.class_index > last_class) continue;
    stream.period = stream.period * 100 / percent;
    if (stream.min_gap) stream.min_gap = *stream.min_gap * 100 / percent;
    if (stream.offset) stream.offset = *stream.offset * 100 / percent;
  }
}

// Spreads a class's periodic releases evenly over its shortest period.
void stagger(Vehicle& vehicle, int class_index) {
  auto streams = vehicle.streams | std::views::filter([&](const vehicle::Stream& stream) {
                   return stream.class_index == class_index;
                 });
  const Nanos step =
      std::ranges::min(streams, {}, &vehicle::Stream::period).period / std::ranges::distance(streams);
  for (int turn = 0; vehicle::Stream & stream : streams) stream.offset = step * turn++;
}

// The protocol's timers follow the deadline, so raising it moves the bound too.
std::optional<Nanos> sufficient_deadline(Vehicle vehicle, std::string_view protocol, int class_index) {
  constexpr int kTries = 5;
  constexpr Nanos kStep = std::chrono::microseconds(100);
  Nanos& deadline = vehicle.classes[class_index].deadline;
  const Nanos limit =
      class_index + 1 < std::ssize(vehicle.classes) ? vehicle.classes[class_index + 1].deadline : kNever;
  for (int tried = 0; tried < kTries && deadline < limit; ++tried) {
    const Nanos worst = worst_of_class(vehicle, analyze(vehicle, protocol), class_index);
    if (worst <= deadline) return deadline;
    if (worst == kNever) break;
    deadline = (worst / kStep + 1) * kStep;
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::vector<int>> sustainable_omissions(const Vehicle& vehicle, std::string_view protocol) {
  std::vector<std::vector<int>> table;
  Vehicle changed = vehicle;
  for (int f = 0; f == 0 || 2 * f < std::popcount(vehicle.computers()); ++f) {
    changed.bound.crashes = f;
    std::map<int, Analysis> by_omissions;  // shared by the classes
    for (auto& row = table.emplace_back(); row.size() < vehicle.classes.size();) {
      const auto meets = [&](int k) {
        changed.bound.omissions = k;
        if (!by_omissions.contains(k)) by_omissions[k] = analyze(changed, protocol);
        return worst_of_class(vehicle, by_omissions[k], static_cast<int>(row.size())) <=
               vehicle.classes[row.size()].deadline;
      };
      const auto tried = std::views::iota(0, kMostOmissionsTried + 1);
      row.push_back(static_cast<int>(std::ranges::partition_point(tried, meets) - tried.begin()) - 1);
    }
  }
  return table;
}

std::vector<std::string> advice(const Vehicle& vehicle, std::string_view protocol, const Analysis& analysis) {
  const std::vector<StreamId> missed = misses(vehicle, analysis);
  if (missed.empty()) return {};
  const int target = vehicle.streams[missed[0]].class_index;
  const std::string& name = vehicle.classes[target].name;
  const Goal goal = [&](const Vehicle& changed, const Analysis& result) {
    const std::vector<StreamId> left = misses(changed, result);
    return left.empty() || changed.streams[left[0]].class_index > target;
  };

  std::vector<std::string> lines;
  const auto consider = [&](int low, int high, std::string_view text, const Change& change) {
    if (const auto setting = largest(vehicle, protocol, goal, low, high, change)) {
      lines.push_back(fmt::format(fmt::runtime(text), fmt::arg("n", *setting), fmt::arg("class", name)));
    }
  };
  consider(0, vehicle.bound.omissions - 1, "declare omissions = {n}", set_omissions);
  consider(0, vehicle.bound.crashes - 1, "declare crashes = {n}",
           [](Vehicle& changed, int crashes) { changed.bound.crashes = crashes; });
  consider(vehicle::kMaxBitrate, vehicle::kMaxBitrate, "raise the bitrate to {n}",
           [](Vehicle& changed, int bitrate) { changed.bitrate = bitrate; });
  consider(0, 0, "give the {class} streams offset_ms values spread evenly over their shortest period",
           [&](Vehicle& changed, int) { stagger(changed, target); });
  consider(5, 99, "send {class} and all more urgent classes at {n}% of their rates",
           [&](Vehicle& changed, int percent) { slow_down(changed, target, percent); });
  if (const auto deadline = sufficient_deadline(vehicle, protocol, target)) {
    lines.push_back(fmt::format("raise the {} deadline to {:g} ms", name, deadline->count() / 1e6));
  }
  return lines;
}

}  // namespace kestrel::analysis
