// Preloaded in a guest. While /tmp/armed exists, vcan1 is deleted just before each question about one link
// reaches the kernel, and that file gains a byte.
#include <dlfcn.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

extern "C" ssize_t send(int socket, const void* data, size_t size, int flags) {
  if (size >= sizeof(nlmsghdr) && static_cast<const nlmsghdr*>(data)->nlmsg_type == RTM_GETLINK &&
      ::access("/tmp/armed", F_OK) == 0 && ::access("/sys/class/net/vcan1", F_OK) == 0) {
    std::ofstream("/tmp/armed", std::ios::app).put('.');
    std::system("LD_PRELOAD= ip2 link del vcan1");  // NOLINT(cert-env33-c)
  }
  return reinterpret_cast<decltype(&send)>(::dlsym(RTLD_NEXT, "send"))(socket, data, size, flags);
}
