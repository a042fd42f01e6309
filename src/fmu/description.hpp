// What Kestrel reads of an FMU's modelDescription.xml by itself, the same for both versions of FMI.
#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace kestrel::fmu {

// What all the names of one variable share: its type, and its value reference.
using Identity = std::pair<std::string, unsigned>;

struct Description {
  int version = 0;                             // 2 or 3, or else 0
  std::map<std::string, Identity> identities;  // by name
  std::map<Identity, long double> starts;
};

// It also takes any patch number off the file's version, since the FMI Library refuses one.
Description read_description(const std::filesystem::path& folder);

}  // namespace kestrel::fmu
