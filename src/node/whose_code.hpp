// Whose code a thread of a user's program is running. Kestrel's has a heap of its own (api/own_heap.cpp).
// Freestanding.
#pragma once

#include <utility>

namespace kestrel::node {

enum class Code : bool { programs, kestrels };

#ifdef KESTREL_FIRMWARE
struct Running {
  explicit Running(Code /*code*/) {}
};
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

  Target* target = nullptr;
};

}  // namespace kestrel::node
