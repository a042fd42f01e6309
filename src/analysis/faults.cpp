#include "analysis/faults.hpp"

#include <fmt/format.h>

#include "vehicle/input_error.hpp"

namespace kestrel::analysis {
namespace {

int part_of(int declared, std::string_view what, int value) {
  if (value >= 0 && value <= declared) return value;
  throw vehicle::InputError(
      fmt::format("--{} is {}, but can only narrow [bound]: it must be from 0 to {}", what, value, declared));
}

}  // namespace

Faults faults_of(const vehicle::Vehicle& vehicle, const Narrowing& narrowing) {
  const vehicle::Bound& bound = vehicle.bound;
  const vehicle::Proof whole{bound.omissions, bound.crashes, FaultModel::all};
  if (narrowing.proof && !vehicle.proof)
    throw vehicle::InputError("--proof needs a [proof] table in the vehicle file, and this one has none");
  const vehicle::Proof start = narrowing.proof ? vehicle.proof.value_or(whole) : whole;
  return {part_of(bound.omissions, "omissions", narrowing.omissions.value_or(start.omissions)),
          part_of(bound.crashes, "crashes", narrowing.crashes.value_or(start.crashes)),
          narrowing.model.value_or(start.faults), narrowing.one_bus_out};
}

std::string describe(const vehicle::Vehicle& vehicle, const Faults& faults) {
  const std::string counts = fmt::format("k = {} in {:g} ms and f = {}", faults.omissions,
                                         Seconds(vehicle.bound.window).count() * 1e3, faults.crashes);
  return fmt::format("faults \"{}\" with {}{}", name_of(faults.model), counts,
                     faults.one_bus_out ? ", one bus out" : "");
}

}  // namespace kestrel::analysis
