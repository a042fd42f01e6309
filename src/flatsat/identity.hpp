// Keeps a node that is started twice, as on a spare board, from being on the bus twice. The two would take
// each other's frames for their own, and the group would keep restarting.
//
// A node *asks* whether there is another like it, before it starts and whenever it hears a frame that only it
// may send. Of the two, the one that has been hearing the bus for longer *tells* the other to stop. Only such
// an answer counts, since an adapter may still hold frames of an earlier life. No stack is shown these
// frames.
#pragma once

#include <optional>

#include "protocol/core/plan.hpp"
#include "socketcan/socket.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::flatsat {

class Identity {
 public:
  // One that is yet to start gives way to any that is running.
  enum class Stage : std::uint8_t { starting, running };

  // `nonce` is random. After a `silence` it may have been paused or cut off, and counts as a newcomer.
  Identity(const protocol::core::Plan& plan, NodeId self, Stage stage, std::uint32_t nonce, Nanos silence);

  // Any node's.
  static bool is_claim(const protocol::core::Plan& plan, const can::Frame& frame);
  // Of every frame that another has sent.
  void hear(const can::Frame& frame, Nanos now);
  // Gives the frame to send, until on_written.
  [[nodiscard]] std::optional<can::Frame> poll(Nanos now) const;
  void on_written(Nanos now);

  [[nodiscard]] bool must_stop() const { return must_stop_; }

 private:
  struct Asker {
    std::uint32_t nonce = 0;
    std::uint32_t tenure_ms = 0;
  };

  [[nodiscard]] bool is_own(const can::Frame& frame) const;
  [[nodiscard]] std::uint32_t tenure_ms(Nanos now) const;
  [[nodiscard]] std::uint32_t stated_tenure_ms(Nanos now) const;

  const protocol::core::Plan& plan_;
  NodeId self_;
  Stage stage_;
  std::uint32_t nonce_;
  Nanos silence_;
  Nanos hearing_since_ = kLongAgo;
  Nanos heard_at_ = kLongAgo;
  Nanos asked_at_ = kLongAgo;
  std::uint32_t stated_ms_ = 0;  // then
  bool asks_ = true;
  std::optional<Asker> to_tell_;
  std::optional<std::uint32_t> told_;  // a nonce
  bool must_stop_ = false;
};

// An Identity on a socket. Its calls throw vehicle::InputError once the node must stop.
class IdentityGuard {
 public:
  IdentityGuard(const protocol::core::Plan& plan, const vehicle::Vehicle& vehicle, NodeId self,
                Identity::Stage stage);

  // Before the node starts, so that a refusal costs it no life. It waits as long as a member can be silent.
  void ask_around(socketcan::Socket& socket);
  // Whether the stack is to see that.
  [[nodiscard]] bool passes(const can::Event& event, socketcan::Socket& socket);
  void serve(socketcan::Socket& socket);
  [[nodiscard]] bool is_refused() const { return identity_.must_stop(); }

 private:
  const protocol::core::Plan& plan_;
  std::string name_;
  Nanos patience_;
  Identity identity_;
};

}  // namespace kestrel::flatsat
