// A failure of a campaign, shrunk and saved so that `kestrel run` replays it.
#pragma once

#include <filesystem>

#include "campaign/suite.hpp"

namespace kestrel::campaign {

// It names no folder, so one machine may make it and another save it.
struct Example {
  struct Run {
    std::string vehicle;  // the text of each file
    std::string scenario;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Run, vehicle, scenario)
  };
  std::vector<Run> runs;  // if there are two, the second resumes the first
  std::string what;
  std::size_t faults = 0;
  std::size_t nodes = 0;
  std::size_t streams = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Example, runs, what, faults, nodes, streams)

// Programs get a folder under `scratch` meanwhile.
Example make_example(const Suite& suite, const Failure& failure, const std::filesystem::path& scratch,
                     bool as_drawn);
// Writes its files under FOLDER/failures, and returns its entry for summary.json.
Json save_example(const Suite& suite, const Failure& failure, const Example& example,
                  const std::filesystem::path& folder);

}  // namespace kestrel::campaign
