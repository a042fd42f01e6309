// A program that runs in a copy of the user's files names those copies when it fails. A report must name the
// user's own, or it would differ from run to run.
#pragma once

#include <string>

namespace kestrel::record {

// The folder that stands for "/" in this process's programs. Empty if none does.
inline std::string copied_root;

inline std::string with_users_paths(std::string text) {
  if (copied_root.empty()) return text;
  for (std::size_t at = 0; (at = text.find(copied_root, at)) != std::string::npos;)
    text.erase(at, copied_root.size());
  return text;
}

}  // namespace kestrel::record
