// Where a program's exceptions end.
#pragma once

#include <cerrno>
#include <cstdio>
#include <functional>
#include <optional>
#include <string>

namespace kestrel::api {

inline constexpr int kExitFailed = 2;

// Prints and returns what `serve` throws, if anything.
inline std::optional<std::string> report_failure_of(const std::function<void()>& serve) {
  try {
    serve();
    return std::nullopt;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", program_invocation_short_name, error.what());
    return error.what();
  }
}

}  // namespace kestrel::api
