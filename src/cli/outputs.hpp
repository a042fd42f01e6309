// No output option overwrites an input, a record or a disk.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string_view>

#include "record/run.hpp"

namespace kestrel::cli {

// Throws vehicle::InputError if `file`, by any path, is one of those. An empty one is no output.
void require_harmless(std::string_view option, const std::filesystem::path& file,
                      std::span<const record::Input> inputs = {});
// Likewise for the inputs that an earlier command named, whose paths may not hold from here.
void require_harmless_later(std::string_view option, const std::filesystem::path& file,
                            std::span<const record::Input> inputs);
// From a run's, a fleet's or a campaign's summary.json.
std::vector<record::Input> inputs_in(const nlohmann::json& summary);

}  // namespace kestrel::cli
