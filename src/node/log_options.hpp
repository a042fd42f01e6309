#pragma once

#include "disk/disk_log.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::node {

// For the disk of one of that vehicle's computers.
disk::LogOptions log_options(const vehicle::Vehicle& vehicle, std::function<Nanos()> clock);

}  // namespace kestrel::node
