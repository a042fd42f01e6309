#include "os/output.hpp"

#include <poll.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <ext/stdio_sync_filebuf.h>
#include <iostream>

#include "os/event_loop.hpp"
#include "os/fd.hpp"

namespace kestrel::os {
namespace {

bool output_is_the_result = true;
std::FILE* const kPlainOutput = stdout;
std::FILE* const kPlainError = stderr;

// If it fails, errno says why.
bool write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    if (const ssize_t count = ::write(descriptor, bytes.data(), bytes.size()); count >= 0) {
      bytes.remove_prefix(count);
    } else if (errno == EAGAIN) {
      is_ready(descriptor, POLLOUT, kForever);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

ssize_t write_error(void* /*cookie*/, const char* bytes, std::size_t size) {
  write_all(STDERR_FILENO, {bytes, size});
  return static_cast<ssize_t>(size);
}

ssize_t write_output(void* /*cookie*/, const char* bytes, std::size_t size) {
  if (write_all(STDOUT_FILENO, {bytes, size})) return static_cast<ssize_t>(size);
  if (output_is_the_result) {
    if (errno == EPIPE) {
      std::signal(SIGPIPE, SIG_DFL);
      std::raise(SIGPIPE);
    }
    return 0;
  }
  static bool said = false;
  if (errno != EPIPE && !std::exchange(said, true))
    std::fprintf(stderr, "kestrel: standard output: %s; carrying on without it\n", std::strerror(errno));
  return static_cast<ssize_t>(size);
}

void point_at(std::FILE* other, std::FILE*& file, std::ostream& stream) {
  file = other;
  stream.rdbuf(new __gnu_cxx::stdio_sync_filebuf<char>(file));  // in use until after main()
}

void wrap(std::FILE*& file, std::ostream& stream, cookie_write_function_t* write, int buffering) {
  std::FILE* wrapped = ::fopencookie(nullptr, "w", {nullptr, write, nullptr, nullptr});
  checked(wrapped != nullptr ? 0 : -1, "fopencookie");
  std::setvbuf(wrapped, nullptr, buffering, 0);
  point_at(wrapped, file, stream);
}

}  // namespace

void wrap_output() {
  wrap(stdout, std::cout, write_output, ::isatty(STDOUT_FILENO) != 0 ? _IOLBF : _IOFBF);
  wrap(stderr, std::cerr, write_error, _IONBF);
}

void unwrap_output() {
  point_at(kPlainOutput, stdout, std::cout);
  point_at(kPlainError, stderr, std::cerr);
}

void outlive_output() { output_is_the_result = false; }

void remark(std::string_view text) {
  if (!is_ready(STDERR_FILENO, POLLOUT, {})) return;
  sigset_t broken_pipe;
  sigset_t before;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &broken_pipe, &before);
  const timespec no_wait{};
  if (::write(STDERR_FILENO, text.data(), text.size()) < 0 && errno == EPIPE)
    ::sigtimedwait(&broken_pipe, nullptr, &no_wait);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace kestrel::os
