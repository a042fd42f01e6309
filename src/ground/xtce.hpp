// Describes the ground link's packets in XTCE 1.2.
#pragma once

#include "vehicle/vehicle.hpp"

namespace kestrel::ground {

struct Description {
  std::string xml;
  std::vector<std::string> remarks;  // on what a reader may not follow
};

Description describe_in_xtce(const vehicle::Vehicle& vehicle);

}  // namespace kestrel::ground
