// One bit of each disk's first log file reads wrongly, and the file system knows of no change.
#include <dlfcn.h>
#include <unistd.h>

#include <filesystem>
#include <string>

extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t at) {
  constexpr off_t kPlace = 500'000;
  const ssize_t got = reinterpret_cast<decltype(&pread)>(::dlsym(RTLD_NEXT, "pread"))(file, bytes, size, at);
  if (kPlace < at || kPlace >= at + got) return got;
  if (std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file)).filename() == "00000000.klog")
    static_cast<char*>(bytes)[kPlace - at] ^= 1;
  return got;
}
