// Worst-case delivery times of a vehicle's streams under its declared bound, with one bus dead.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "vehicle/vehicle.hpp"

namespace kestrel::analysis {

struct Term {
  std::string_view cause;
  Nanos time{};
};

Nanos total(const std::vector<Term>& terms);

struct StreamBound {
  Nanos worst = kNever;     // from submit to the last delivery; kNever if its backlog can grow without end
  std::vector<Term> terms;  // they add up to `worst`
};

struct Analysis {
  std::vector<StreamBound> streams;  // in file order
  std::optional<Nanos> removal;      // from a failure to the last new view, if the protocol has views
  double load = 0;                   // of the bus, with the protocol's frames and the omissions
  std::vector<std::string> assumptions;
};

[[nodiscard]] bool can_analyze(std::string_view protocol);
// Throws vehicle::InputError if the protocol has no analysis, or cannot carry the vehicle at all.
Analysis analyze(const vehicle::Vehicle& vehicle, std::string_view protocol);

// The streams whose bound is past their deadline, most urgent first and then worst first.
std::vector<StreamId> misses(const vehicle::Vehicle& vehicle, const Analysis& analysis);
Nanos worst_of_class(const vehicle::Vehicle& vehicle, const Analysis& analysis, int class_index);
bool schedulable(const vehicle::Vehicle& vehicle, const Analysis& analysis);

}  // namespace kestrel::analysis
