// The verdict on what a listener heard, as JSON and as text for a terminal.
#pragma once

#include "record/run.hpp"
#include "trace/hearing.hpp"

namespace kestrel::trace {

// `promises` is as in a run's summary.json. `checks` has the same form, for the parts that a listener can
// judge.
nlohmann::ordered_json summary_of(const Heard& heard, const vehicle::Vehicle& vehicle,
                                  const record::Provenance& provenance);
std::string text_of_summary(const nlohmann::ordered_json& summary);

}  // namespace kestrel::trace
