// The bus process's job: run the simulation, record and check it, and attend to the outside.
#pragma once

#include "link/acceptor.hpp"
#include "sim/admission.hpp"

namespace kestrel::sim {

// In the run's folder.
inline constexpr const char* kPlantLog = "logs/plant.csv";

// Returns the exit status.
int run_bus(const Job& job, const node::Setup& setup, const deploy::Deployment& deployment,
            const RunOptions& options, const Admission& admission, link::Acceptor& acceptor);

}  // namespace kestrel::sim
