// The plant API: a model of the physics around a vehicle, which its nodes sense and actuate off the bus.
//
// It runs in true vehicle time, and a callback takes none. A plant that reads nothing but its host therefore
// gives the same run for the same seed.
#pragma once

#include <cstdint>
#include <string_view>

#include "vehicle/vehicle.hpp"

namespace kestrel::node {

// The simulator, as the plant sees it. Values go by their names in the vehicle's [plant], and start at 0.
class PlantHost {
 public:
  [[nodiscard]] virtual const vehicle::Vehicle& vehicle() const = 0;
  // The run's, for noise and for conditions that differ from run to run.
  [[nodiscard]] virtual std::uint64_t seed() const = 0;
  // In on_step, the end of that step.
  [[nodiscard]] virtual Nanos now() const = 0;
  // What now() was as the run began: the scenario's `age_s`.
  [[nodiscard]] virtual Nanos age() const { return {}; }
  // Each throws std::invalid_argument unless the plant has such an input, or output.
  [[nodiscard]] virtual double read(std::string_view input) const = 0;
  virtual void write(std::string_view output, double value) = 0;
  // As Host::check.
  virtual void check(bool condition, std::string_view what) = 0;

 protected:
  ~PlantHost() = default;
};

class Plant {
 public:
  virtual ~Plant() = default;

  // Before any node starts. `host` outlives the plant: once the run has ended, check still counts, and read
  // throws.
  virtual void on_start(PlantHost& host) = 0;
  // Moves the model on by `span`, over which no input changes. So a step of the vehicle file's comes in
  // pieces if one does, unless the file has `fixed_step`. Nodes see the outputs as they stand after the last
  // piece.
  virtual void on_step(Nanos span) = 0;
};

}  // namespace kestrel::node
