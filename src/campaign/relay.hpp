// A program may wait, as it starts, for another process that it signals through a file in its working
// directory. See journal/a-runs-own-files.md.
#pragma once

#include <filesystem>

#include "os/child.hpp"

namespace kestrel::campaign {

// Once a start has taken long, each folder shows the other's new files as links. The real one is left as it
// was, but for what others have written there.
class Relay {
 public:
  Relay(std::filesystem::path real, std::filesystem::path copy);
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay();

 private:
  std::filesystem::path real_;
  std::filesystem::path copy_;
  os::Child process_;
};

}  // namespace kestrel::campaign
