// SIGTERM and SIGINT as a descriptor. A program may have threads that do not block them, so this is no
// signalfd.
#pragma once

#include <sys/eventfd.h>

#include <array>
#include <csignal>

#include "os/fd.hpp"

namespace kestrel::flatsat {

// A process can have one at a time.
class StopSignal {
 public:
  StopSignal() : bell_(os::checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
    rung = bell_.get();
    for (auto& [signal, before] : handlers_)
      before = std::signal(signal, [](int) { ::eventfd_write(rung, 1); });
  }
  StopSignal(const StopSignal&) = delete;
  StopSignal& operator=(const StopSignal&) = delete;
  ~StopSignal() {
    for (const auto& [signal, before] : handlers_) std::signal(signal, before);
  }

  [[nodiscard]] int fd() const { return bell_.get(); }
  // Whether one has come since the last call.
  [[nodiscard]] bool take() const {
    eventfd_t count = 0;
    return ::eventfd_read(fd(), &count) == 0;
  }

 private:
  static inline int rung = -1;

  os::Fd bell_;
  std::array<std::pair<int, void (*)(int)>, 2> handlers_{{{SIGTERM, nullptr}, {SIGINT, nullptr}}};
};

}  // namespace kestrel::flatsat
