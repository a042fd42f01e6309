#include "node/plant_model.hpp"

#include <stdexcept>

#include "node/stray_failure.hpp"

namespace kestrel::node {
namespace {

constexpr std::size_t kLongestCheck = 4000;  // as for an exception: it may quote whole paths

std::size_t place_of(const vehicle::Vehicle& vehicle, std::string_view name, bool input) {
  if (!vehicle.plant) throw std::invalid_argument("the vehicle has no [plant]");
  const std::optional<std::size_t> found = vehicle.plant->find(name);
  if (found && (*found < vehicle.plant->inputs) == input) return *found;
  throw std::invalid_argument(std::string("the plant has no ") + (input ? "input" : "output") + " named " +
                              std::string(name));
}

}  // namespace

std::size_t plant_input(const vehicle::Vehicle& vehicle, std::string_view name) {
  return place_of(vehicle, name, true);
}

std::size_t plant_output(const vehicle::Vehicle& vehicle, std::string_view name) {
  return place_of(vehicle, name, false);
}

LocalPlant::LocalPlant(const vehicle::Vehicle& vehicle, std::uint64_t seed, Plant& plant,
                       std::vector<double> resting)
    : vehicle_(vehicle), seed_(seed), plant_(plant), values_(std::move(resting)) {
  values_.resize(vehicle.plant.value().inputs);
  resting_ = values_;
  values_.resize(vehicle.plant.value().values.size());
}

std::span<const double> LocalPlant::advance(Nanos until, std::span<const InputChange> changes) {
  if (now_ == kLongAgo) {
    now_ = until;
    for (const InputChange& change : changes) values_.at(change.input) = change.value;
    if (before_callback) before_callback(now_);
    plant_.on_start(*this);
  }
  for (const InputChange& change : changes) {
    step_to(change.at);
    values_.at(change.input) = change.value;
  }
  step_to(until);
  if (const std::string* what = stray_failure()) check(false, *what);
  return std::span(values_).subspan(vehicle_.plant.value().inputs);
}

void LocalPlant::step_to(Nanos time) {
  while (now_ < time) {
    const vehicle::Plant& declared = vehicle_.plant.value();
    const Nanos span = declared.fixed_step ? declared.step : std::min(time - now_, declared.step);
    now_ += span;
    if (before_callback) before_callback(now_);
    plant_.on_step(span);
  }
}

double LocalPlant::read(std::string_view input) const { return values_[plant_input(vehicle_, input)]; }

void LocalPlant::write(std::string_view output, double value) {
  values_[plant_output(vehicle_, output)] = value;
}

void LocalPlant::check(bool condition, std::string_view what) {
  if (condition || !failures().empty()) return;
  fail(now_, "assertion", std::string(what.substr(0, kLongestCheck)));
  if (on_failed_check) on_failed_check();
}

}  // namespace kestrel::node
