// The faults that an analysis or a search covers: the whole declared bound, or a part of it.
#pragma once

#include <optional>
#include <string>

#include "vehicle/vehicle.hpp"

namespace kestrel::analysis {

using vehicle::FaultModel;

struct Faults {
  int omissions = 0;  // in each window
  int crashes = 0;    // failed nodes at once, as the model counts them
  FaultModel model = FaultModel::all;
  bool one_bus_out = false;  // from power-on; or else it fails at the worst moment, as the model allows

  [[nodiscard]] bool crashes_only() const { return model != FaultModel::all; }
  [[nodiscard]] bool logs_may_differ() const { return !crashes_only() && crashes != 0; }
  [[nodiscard]] bool counts_until_rejoin() const { return model == FaultModel::few_crashes; }
  auto operator<=>(const Faults&) const = default;
};

// What a user leaves out of the bound. The rest overrides `proof`.
struct Narrowing {
  bool proof = false;  // start from the vehicle's [proof]
  std::optional<int> omissions{};
  std::optional<int> crashes{};
  std::optional<FaultModel> model{};
  bool one_bus_out = false;
};

// The model "all" with the bound's k and f, unless it is narrowed.
// Throws vehicle::InputError if the result is no part of the bound.
Faults faults_of(const vehicle::Vehicle& vehicle, const Narrowing& narrowing = {});

// As in: faults "crashes" with k = 1 in 10 ms and f = 1
std::string describe(const vehicle::Vehicle& vehicle, const Faults& faults);

}  // namespace kestrel::analysis
