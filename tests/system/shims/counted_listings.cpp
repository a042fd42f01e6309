// Preloaded, it adds a byte to the file that COUNT_FILE names for each entry that is read from a folder.
#include <dirent.h>
#include <dlfcn.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>

extern "C" dirent* readdir(DIR* folder) {
  const int error = errno;
  std::ofstream(std::getenv("COUNT_FILE"), std::ios::app).put('.');
  errno = error;
  return reinterpret_cast<decltype(&readdir)>(::dlsym(RTLD_NEXT, "readdir"))(folder);
}
