#include "deploy/proved_room.hpp"

#include "analysis/analysis.hpp"

namespace kestrel::deploy {
namespace {

using analysis::FaultModel;
using analysis::Faults;

bool proves(const vehicle::Vehicle& vehicle, const CoreLayout& layout, const Faults& faults) {
  return schedulable(vehicle, analysis::analyze_layout(vehicle, &layout, faults, true));
}

}  // namespace

bool is_proved(const vehicle::Vehicle& vehicle, const CoreLayout& layout) {
  return proves(vehicle, layout, analysis::faults_of(vehicle, {.model = FaultModel::crashes}));
}

// What is proved for some faults is proved for fewer, so only the most omissions for each f need be tried.
bool keeps_every_proof(const vehicle::Vehicle& vehicle, const CoreLayout& cheaper, const CoreLayout& dearer) {
  for (const FaultModel model : {FaultModel::all, FaultModel::crashes, FaultModel::few_crashes}) {
    if (proves(vehicle, dearer, analysis::faults_of(vehicle, {.model = model}))) return true;
    for (const bool one_bus_out : {false, true}) {
      for (Faults faults{vehicle.bound.omissions, 0, model, one_bus_out};
           faults.crashes <= vehicle.bound.crashes && faults.omissions >= 0;) {
        if (!proves(vehicle, cheaper, faults)) {
          --faults.omissions;
        } else if (proves(vehicle, dearer, faults)) {
          ++faults.crashes;
        } else {
          return false;
        }
      }
    }
  }
  return true;
}

}  // namespace kestrel::deploy
