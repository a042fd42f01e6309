// An analysis as people and scripts read it.
#pragma once

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

struct Extras {
  bool every_stream = false;
  std::optional<double> error_rate;  // of frames, to say how often k is exceeded
};

// Each class's worst stream (or every stream), where its time goes, the (k, f) pairs and any advice.
std::string to_text(const vehicle::Vehicle& vehicle, std::string_view protocol, const Analysis& analysis,
                    const Extras& extras);
std::string to_json(const vehicle::Vehicle& vehicle, std::string_view protocol, const Analysis& analysis,
                    const Extras& extras);

// One line for a vehicle that is about to run although its deadlines are not proved.
std::optional<std::string> warning(const vehicle::Vehicle& vehicle, std::string_view protocol);

}  // namespace kestrel::analysis
