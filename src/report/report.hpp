// One self-contained HTML page about a run, a fleet or a campaign.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

namespace kestrel::report {

// `directory` holds a run's record, a folder for each vehicle of a fleet, or a campaign's summary. `why`
// names messages of a run to explain. `gaps` names what a fleet has no whole result for. Throws
// vehicle::InputError.
std::string page_for(const std::filesystem::path& directory, std::span<const std::string> why,
                     std::span<const std::string> gaps);
// From the verdict on a capture.
std::string page_of_capture(const nlohmann::ordered_json& summary);

}  // namespace kestrel::report
