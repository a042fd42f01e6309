// Preloaded by test_lost_links.py as the name service: "bench" is this machine. While the file NAMES_CUT
// exists, that lookup fails and adds a byte to the file.
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  if (std::string_view(host) == "bench") {
    if (const int cut = open(std::getenv("NAMES_CUT"), O_WRONLY | O_APPEND); cut >= 0) {
      write(cut, "?", 1);
      close(cut);
      return EAI_AGAIN;
    }
  }
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return real("127.0.0.1", port, hints, found);
}
