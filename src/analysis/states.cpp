#include "analysis/states.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace kestrel::analysis {
namespace {

using vehicle::State;

// The join time rests on nothing else.
bool meets_deadlines(const vehicle::Vehicle& vehicle, const Analysis& analysis, const State& state) {
  return std::ranges::none_of(misses(vehicle, analysis), [&](StreamId id) { return state.has_stream(id); });
}

const vehicle::Stream& parts_of(const vehicle::Vehicle& vehicle, const State& state) {
  return vehicle.streams[vehicle.stream_of(state, State::kPart)];
}

Nanos transfer_of(const vehicle::Vehicle& vehicle, const State& state) {
  return state.parts() * parts_of(vehicle, state).period;
}

}  // namespace

std::string states_text(const vehicle::Vehicle& vehicle, const Analysis& analysis) {
  const auto in_ms = [](Nanos time) { return std::chrono::ceil<std::chrono::milliseconds>(time).count(); };
  std::string text;
  for (const State& state : vehicle.states) {
    text += fmt::format(
        "The state {} has a checkpoint every {} ms, which takes {:.1f}% of the bus for {} ms.\n"
        "With a replica in step and no further fault, a joiner is in step within {} ms{}.\n\n",
        state.name, in_ms(state.every), 100 * vehicle.load(parts_of(vehicle, state)),
        in_ms(transfer_of(vehicle, state)), in_ms(vehicle.join_time(state)),
        meets_deadlines(vehicle, analysis, state)
            ? ""
            : ", if its checkpoints meet their deadline, which is NOT PROVED");
  }
  return text;
}

nlohmann::ordered_json states_json(const vehicle::Vehicle& vehicle, const Analysis& analysis) {
  const auto in_us = [](Nanos time) { return static_cast<double>(time.count()) / 1e3; };
  auto states = nlohmann::ordered_json::array();
  for (const State& state : vehicle.states) {
    states.push_back({{"name", state.name},
                      {"join_us", in_us(vehicle.join_time(state))},
                      {"proved", meets_deadlines(vehicle, analysis, state)},
                      {"every_us", in_us(state.every)},
                      {"transfer_us", in_us(transfer_of(vehicle, state))},
                      {"load", vehicle.load(parts_of(vehicle, state))}});
  }
  return states;
}

}  // namespace kestrel::analysis
