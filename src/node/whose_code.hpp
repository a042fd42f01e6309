// Whose code a thread of a user's program is running. Kestrel's has a heap of its own (api/own_heap.cpp),
// and its depth on the stack does not show in the program's. Freestanding.
#pragma once

#include <cstdint>
#include <utility>

namespace kestrel::node {

enum class Code : bool { programs, kestrels };

#ifdef KESTREL_FIRMWARE
struct Running {
  explicit Running(Code /*code*/) {}
};
decltype(auto) at_level(auto call) { return call(); }
#else
[[gnu::tls_model("initial-exec")]] inline constinit thread_local Code running_code = Code::programs;

// For as long as it lasts.
class Running {
 public:
  explicit Running(Code code) : before_(std::exchange(running_code, code)) {}
  Running(const Running&) = delete;
  Running& operator=(const Running&) = delete;
  ~Running() { running_code = before_; }

 private:
  Code before_;
};

// Where the program has called Kestrel, if its addresses are to repeat. Otherwise 0.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local std::uintptr_t stack_origin = 0;

// Kestrel reaches a callback by several paths, and the pace of a run decides which. So it first goes down to
// the next whole step from the origin, which is more than any path takes.
[[gnu::noinline]] decltype(auto) at_level(auto call) {
  constexpr std::uintptr_t kStep = 128 << 10;
  const auto here = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  void* const unused = __builtin_alloca(stack_origin == 0 ? 1 : kStep - (stack_origin - here) % kStep);
  asm volatile("" : : "r"(unused) : "memory");
  return call();
}
#endif

// A pointer through which every call runs that code.
template <Code kCode, class Target>
struct Into {
  struct Call {
    Running running;
    Target* target;
    Target* operator->() const { return target; }
  };

  Call operator->() const { return {Running(kCode), target}; }
  // For a program's callback, whose variables then have the same addresses in every run.
  template <auto kCallback>
  decltype(auto) call(auto&&... arguments) const {
    const Running running(kCode);
    return at_level([&]() -> decltype(auto) { return (target->*kCallback)(arguments...); });
  }

  Target* target = nullptr;
};

}  // namespace kestrel::node
