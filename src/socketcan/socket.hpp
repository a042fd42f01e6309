// A raw CAN socket that never blocks, and outlasts whatever happens to its interface.
#pragma once

#include <optional>

#include "can/controller.hpp"
#include "os/fd.hpp"
#include "socketcan/interface.hpp"

struct can_frame;

namespace kestrel::socketcan {

// The clock of a Socket's events. It goes on while the machine is suspended, and nobody can set it.
Nanos steady_now();
// The wall clock, less that one.
Nanos wall_offset();

// What one of the kernel's frames says, which may be an error frame, without the times. Nothing if it is none
// of a node's concern, like a lost arbitration. Linux does not say which frame a `send_failed` is of.
std::optional<can::Event> event_of(const can_frame& frame, bool own);

// Whether no echo is to be awaited after that.
bool frees_adapter(const can::Event& event);

class Socket {
 public:
  // Throws vehicle::InputError with the cause. After `patience` without its echo, a frame counts as dropped
  // even if the adapter may still have it.
  explicit Socket(const Interface& interface, Nanos patience = kNever);

  // For poll().
  [[nodiscard]] int fd() const { return socket_.get(); }
  // Nothing if none is waiting. A frame of this very socket's is `sent`, and any other `received`. `at` is
  // when the kernel got it. An `overrun` says that frames were lost, and with no bus `working` that the
  // interface has been set down or removed. After that one, a bus-off or a `flushed`, the kernel has dropped
  // what it had to send.
  std::optional<can::Event> read();
  // Whether its queue has overflowed. `read` can tell of that only once a later frame has come.
  [[nodiscard]] bool has_untold_loss() const;
  // False if the interface cannot take it now. poll() does not say when it can, so try again later.
  [[nodiscard]] bool write(const can::Frame& frame);

 private:
  [[nodiscard]] int bind() const;
  std::optional<can::Event> receive();
  void follow(const can::Event& event);
  bool is_ready();
  [[nodiscard]] bool has_dropped_frame() const;

  Interface interface_;
  Nanos patience_;
  os::Fd socket_;
  std::uint32_t dropped_ = 0;
  std::optional<can::Event> after_overrun_;
  Nanos next_look_ = kNever;   // at an interface that is down, gone or bus-off
  Nanos written_at_ = kNever;  // unless that frame has been echoed
  Nanos heard_at_ = kLongAgo;
};

}  // namespace kestrel::socketcan
