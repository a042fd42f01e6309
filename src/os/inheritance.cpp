#include "os/inheritance.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "os/fd.hpp"

namespace kestrel::os {
namespace {

constexpr std::array kKeptSignals{SIGHUP, SIGTSTP, SIGTTIN, SIGTTOU};
// Several times what the largest vehicle or fleet needs in one process.
constexpr rlim_t kWantedDescriptors = 4096;

void put_null_on(int descriptor) {
  const int null = checked(::open("/dev/null", O_RDWR), "/dev/null");
  if (null != descriptor) ::dup2(Fd(null).get(), descriptor);
}

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::clamp(kWantedDescriptors, limit.rlim_cur, limit.rlim_max);
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

void reset_inheritance() {
  fill_standard_descriptors();
  raise_descriptor_limit();
  ::umask(::umask(0) & ~S_IRWXU);  // others' rights are the user's choice, but a run reads its own files back
  for (int signal = 1; signal < NSIG; ++signal) {
    if (std::ranges::count(kKeptSignals, signal) == 0)
      std::signal(signal, signal == SIGPIPE || signal == SIGXFSZ ? SIG_IGN : SIG_DFL);
  }
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
}

void fill_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    const int flags = ::fcntl(descriptor, F_GETFL);
    if (flags < 0 || (flags & O_ACCMODE) == (descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY))
      put_null_on(descriptor);
  }
}

void reset_signals() {
  for (int signal = 1; signal < NSIG; ++signal) std::signal(signal, SIG_DFL);
}

void leave_terminal() {
  put_null_on(STDIN_FILENO);
  if (const Fd terminal(::open("/dev/tty", O_RDWR | O_CLOEXEC)); terminal) ::ioctl(terminal.get(), TIOCNOTTY);
}

}  // namespace kestrel::os
