// Where a run that has programs is flown.
#pragma once

#include <filesystem>

namespace kestrel::campaign {

struct Scratch {
  // NOLINTNEXTLINE(google-explicit-constructor): most callers have only the folder
  Scratch(std::filesystem::path under = {}) : folder(std::move(under)) {}

  std::filesystem::path folder;   // under which it gets its own
  std::filesystem::path outputs;  // if any: for what its programs write in their WorkingCopy
};

}  // namespace kestrel::campaign
