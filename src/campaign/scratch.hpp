// Where a run that has programs is flown.
#pragma once

#include <filesystem>

namespace kestrel::campaign {

// How the name of a run's folder begins, and where in that its WorkingCopy is.
inline constexpr std::string_view kRunPrefix = "running-";
inline constexpr const char* kWorkingFolder = "working";

struct Scratch {
  // NOLINTNEXTLINE(google-explicit-constructor): most callers have only the folder
  Scratch(std::filesystem::path under = {}) : folder(std::move(under)) {}

  std::filesystem::path folder;   // under which it gets its own
  std::filesystem::path outputs;  // if any: for what its programs write in their WorkingCopy
};

// Where a campaign keeps what that run's programs have written.
inline std::filesystem::path outputs_of(const std::filesystem::path& campaign, const std::string& run) {
  return campaign / "files" / run;
}

}  // namespace kestrel::campaign
