// What the bus asks of a plant and what it gets back, whichever way the two are joined.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "node/plant.hpp"
#include "record/copied_paths.hpp"
#include "record/run.hpp"

namespace kestrel::node {

struct InputChange {
  Nanos at{};
  std::size_t input = 0;
  double value = 0;
};

class PlantModel {
 public:
  virtual ~PlantModel() = default;

  // The first call starts the plant at that vehicle time, with its changes already made. `changes` are in
  // time order, and none is after `until`. Returns the outputs, which no longer change once the plant has
  // died.
  virtual std::span<const double> advance(Nanos until, std::span<const InputChange> changes) = 0;
  // The run is over.
  virtual void finish() {}
  // Its first failed check, and how it died.
  [[nodiscard]] const std::vector<record::ProgramFailure>& failures() const { return failures_; }
  // After the first call: the value of each input while nobody writes or forces it. Any that are left out are
  // 0.
  [[nodiscard]] const std::vector<double>& resting() const { return resting_; }

 protected:
  void fail(Nanos at, std::string cause, std::string error) {
    failures_.push_back({at, std::string(vehicle::kPlantName), 1, std::move(cause),
                         record::with_users_paths(std::move(error))});
  }

  std::vector<double> resting_;

 private:
  std::vector<record::ProgramFailure> failures_;
};

// A plant in this process. What it throws passes through advance().
class LocalPlant final : public PlantModel, public PlantHost {
 public:
  LocalPlant(const vehicle::Vehicle& vehicle, std::uint64_t seed, Plant& plant,
             std::vector<double> resting = {});

  std::span<const double> advance(Nanos until, std::span<const InputChange> changes) override;
  [[nodiscard]] Nanos now() const override { return age_ + now_; }
  [[nodiscard]] Nanos age() const override { return age_; }
  void set_age(Nanos age) { age_ = age; }

  // If set, it is told the vehicle time before each of the plant's callbacks.
  std::function<void(Nanos)> before_callback;
  // If set, it is called at the first failed check, which the plant may well not survive.
  std::function<void()> on_failed_check;

 private:
  void step_to(Nanos time);

  [[nodiscard]] const vehicle::Vehicle& vehicle() const override { return vehicle_; }
  [[nodiscard]] std::uint64_t seed() const override { return seed_; }
  [[nodiscard]] double read(std::string_view input) const override;
  void write(std::string_view output, double value) override;
  void check(bool condition, std::string_view what) override;

  const vehicle::Vehicle& vehicle_;
  std::uint64_t seed_;
  Plant& plant_;
  std::vector<double> values_;
  Nanos age_{};
  Nanos now_ = kLongAgo;
};

// Their places in Plant::values. Each throws std::invalid_argument if the vehicle has no such thing.
std::size_t plant_input(const vehicle::Vehicle& vehicle, std::string_view name);
std::size_t plant_output(const vehicle::Vehicle& vehicle, std::string_view name);

}  // namespace kestrel::node
