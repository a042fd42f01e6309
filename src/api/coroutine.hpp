// Runs a function on a stack of its own, in turns with its caller. A C program keeps the process's stack, and
// its node runs in one of these. So the two never run at once, and no exception meets a frame of C.
#pragma once

#include <boost/context/fiber.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <functional>

namespace kestrel::api {

class Coroutine {
 public:
  // `body` begins at the first resume(), and must not throw.
  explicit Coroutine(std::function<void()> body)
      : callee_(std::allocator_arg, boost::context::protected_fixedsize_stack(kStackBytes),
                [this, body = std::move(body)](boost::context::fiber&& caller) {
                  caller_ = std::move(caller);
                  body();
                  return std::move(caller_);
                }) {}

  // Returns when the body suspends or ends.
  void resume() { callee_ = std::move(callee_).resume(); }
  // From inside the body.
  void suspend() { caller_ = std::move(caller_).resume(); }
  // From outside it.
  [[nodiscard]] bool ended() const { return !callee_; }

 private:
  static constexpr std::size_t kStackBytes = 8 << 20;

  boost::context::fiber caller_;
  boost::context::fiber callee_;
};

}  // namespace kestrel::api
