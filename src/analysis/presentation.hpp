// An analysis as people and scripts read it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

struct Extras {
  bool every_stream = false;
  std::optional<double> error_rate;  // of frames, to say how often k is exceeded
  std::string remarks{};             // lines that the text has just before its verdict
};

// Each class's worst stream (or every stream), where its time goes, the (k, f) pairs and any advice.
std::string to_text(Analyzer& analyzer, const Faults& faults, const Extras& extras);
std::string to_json(Analyzer& analyzer, const Faults& faults, const Extras& extras);
// The part of that which takes one analysis. Margins and advice take dozens.
nlohmann::ordered_json bounds_json(Analyzer& analyzer, const Faults& faults);

// For a vehicle that is about to run although its whole bound is not proved: one line that says what is, and
// what is only tested.
std::optional<std::string> warning(const vehicle::Vehicle& vehicle, std::string_view protocol);

}  // namespace kestrel::analysis
