// Kills the process just before its KILL_AT-th rename or removal.
#include <dlfcn.h>

#include <csignal>
#include <cstdlib>

namespace {

long calls = 0;

template <class... Arguments>
int pass_on(const char* name, Arguments... arguments) {
  if (++calls == std::strtol(std::getenv("KILL_AT"), nullptr, 10)) std::raise(SIGKILL);
  return reinterpret_cast<int (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
}

}  // namespace

extern "C" int rename(const char* from, const char* to) noexcept { return pass_on("rename", from, to); }
extern "C" int remove(const char* path) noexcept { return pass_on("remove", path); }
extern "C" int unlinkat(int fd, const char* name, int flag) noexcept {
  return pass_on("unlinkat", fd, name, flag);
}
