// A roll in Prometheus's text format. docs/watching.md lists the metrics.
#pragma once

#include "fleet/roll.hpp"

namespace kestrel::watch {

struct NamedLine {
  std::string name;  // of the vehicle's folder
  fleet::Line line;
};

std::string metrics_text(std::span<const NamedLine> roll);

}  // namespace kestrel::watch
