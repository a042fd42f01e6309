// The record's first and last chunks, which are JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "record/run.hpp"

namespace kestrel::record {

std::string to_json(const RunInfo& info);
std::string to_json(const RunEnd& end);
RunInfo parse_run_info(std::string_view text);
RunEnd parse_run_end(std::string_view text);

// The fields "version" and "inputs", for a summary.
nlohmann::json fields_of(const Provenance& provenance);

}  // namespace kestrel::record
