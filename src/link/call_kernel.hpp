// System calls for the code that runs in every turn.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace kestrel::link {

// A process that has just been switched in pays for each page that it touches, and a call into the C library
// takes three. A fourth and a fifth argument are 0. Returns the result, or the error's number negated.
inline long call_kernel(long call, long fd = 0, void* data = nullptr, long count = 0) {
#ifdef __x86_64__
  asm volatile("xor %%r10d, %%r10d; xor %%r8d, %%r8d; syscall"
               : "+a"(call)
               : "D"(fd), "S"(data), "d"(count)
               : "rcx", "r8", "r10", "r11", "memory");
  return call;
#else
  const long result = ::syscall(call, fd, data, count, 0L, 0L);
  return result < 0 ? -errno : result;
#endif
}

}  // namespace kestrel::link
