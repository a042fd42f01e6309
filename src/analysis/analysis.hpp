// Worst-case delivery times of a vehicle's streams under its declared bound.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "vehicle/vehicle.hpp"

namespace kestrel::analysis {

enum class Buses : std::uint8_t {
  any,      // the whole bound: one bus is good, and the other may fail in any way at any time
  one_out,  // the other is dead throughout
};

struct Term {
  std::string_view cause;
  Nanos time{};
};

Nanos total(const std::vector<Term>& terms);

struct StreamBound {
  Nanos worst = kNever;     // kNever if none is known
  std::vector<Term> terms;  // they add up to `worst`, or else to more than the analysis holds for
  Nanos flag_margin{};      // the part of it by which a receiver may overestimate the age of a message
};

StreamBound with_flag_margin(StreamBound bound, Nanos margin);

struct Analysis {
  std::vector<StreamBound> streams;    // in file order
  std::optional<StreamBound> removal;  // from a failure to the last new view, if the protocol has views
  double load = 0;                     // of the bus, with the protocol's frames and the omissions
  double frames_per_second = 0;
  std::optional<std::string> obstacle;  // why none of the times is proved
  std::vector<std::string> assumptions;
};

[[nodiscard]] bool can_analyze(std::string_view protocol);
// Throws vehicle::InputError if the protocol has no analysis, or cannot carry the vehicle at all.
Analysis analyze(const vehicle::Vehicle& vehicle, std::string_view protocol, Buses buses = Buses::any);

// The streams whose bound is past their deadline, most urgent first and then worst first.
std::vector<StreamId> misses(const vehicle::Vehicle& vehicle, const Analysis& analysis);
Nanos worst_of_class(const vehicle::Vehicle& vehicle, const Analysis& analysis, int class_index);
// Every stream and the removal.
bool schedulable(const vehicle::Vehicle& vehicle, const Analysis& analysis);

}  // namespace kestrel::analysis
