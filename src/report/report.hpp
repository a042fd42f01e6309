// One self-contained HTML page about a run, a fleet or a campaign.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "can/units.hpp"

namespace kestrel::report {

struct Wishes {
  std::vector<std::string> why;   // see Question
  std::vector<std::string> plot;  // see quantities_named; by default, as many as fit
  Nanos from{};                   // the stretch to show
  Nanos to = kNever;
};

struct Report {
  std::string page;
  std::string answers;  // to `why`, as text
};

// `directory` holds a run's record, a folder for each vehicle of a fleet, or a campaign's summary. `gaps`
// names what a fleet has no whole result for. Throws vehicle::InputError.
Report report_on(const std::filesystem::path& directory, const Wishes& wishes,
                 std::span<const std::string> gaps);
// From the verdict on a capture.
std::string page_of_capture(const nlohmann::ordered_json& summary);

}  // namespace kestrel::report
