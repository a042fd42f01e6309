// Kills the process just before the call that KILL_BEFORE names: CALL:FILE, or CALL:FILE:N for the Nth.
#include <dlfcn.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

template <class... Paths>
int pass_on(const char* call, const char* file, Paths... paths) {
  static int seen = 0;
  const char* given = std::getenv("KILL_BEFORE");
  const std::string wanted = given != nullptr ? given : "";
  const std::string name = std::string(call) + ':' + std::filesystem::path(file).filename().string();
  if (wanted == name || (wanted.starts_with(name) && wanted == name + ':' + std::to_string(++seen)))
    std::raise(SIGKILL);
  return reinterpret_cast<int (*)(Paths...)>(::dlsym(RTLD_NEXT, call))(paths...);
}

}  // namespace

extern "C" {
int link(const char* from, const char* to) noexcept { return pass_on("link", to, from, to); }
int rename(const char* from, const char* to) noexcept { return pass_on("rename", from, from, to); }
int remove(const char* file) noexcept { return pass_on("remove", file, file); }
}
