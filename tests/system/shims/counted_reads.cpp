// Preloaded, it adds a byte to the file that COUNT_FILE names for each 4 KiB that a pread gives.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <string>

extern "C" ssize_t pread(int file, void* into, size_t size, off_t offset) {
  const ssize_t got =
      reinterpret_cast<decltype(&pread)>(::dlsym(RTLD_NEXT, "pread"))(file, into, size, offset);
  const int error = errno;
  if (got >= 4096) std::ofstream(std::getenv("COUNT_FILE"), std::ios::app) << std::string(got / 4096, '.');
  errno = error;
  return got;
}
