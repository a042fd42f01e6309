// The record's first and last chunks, which are JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "record/run.hpp"

namespace kestrel::record {

struct InfoFields;

std::string to_json(const RunInfo& info);
std::string to_json(const RunEnd& end);
RunInfo parse_run_info(std::string_view text);
RunInfo run_info_of(const InfoFields& all);
RunEnd parse_run_end(std::string_view text);

// The fields "version" and "inputs", for a summary.
nlohmann::json fields_of(const Provenance& provenance);

}  // namespace kestrel::record
