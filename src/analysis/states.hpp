// What a replicated state costs, and how soon a joiner is in step.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "analysis/analysis.hpp"

namespace kestrel::analysis {

std::string states_text(const vehicle::Vehicle& vehicle, const Analysis& analysis);
nlohmann::ordered_json states_json(const vehicle::Vehicle& vehicle, const Analysis& analysis);

}  // namespace kestrel::analysis
