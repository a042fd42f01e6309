// Keeps a node that is started twice, as on a spare board, from being on the bus twice. The two would take
// each other's frames for their own, and the group would keep restarting.
//
// A node *asks* whether there is another like it, before it starts and whenever it hears a frame that only it
// may send. Of the two, the one that has been hearing the bus for longer *tells* the other to stop. Only such
// an answer counts, since an adapter may still hold frames of an earlier life. No stack is shown these
// frames.
//
// A spare can start while a node is paused. So one that wakes first reads its backlog. If that shows a spare,
// or has a gap, it asks again, and its stack's frames wait for the answer. Otherwise they must not wait: the
// others may have been paused with it, and would give it up.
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
  // Of every attempt to read a frame, before its outcome.
  void on_look(Nanos now);
  void on_frames_lost() { suspect(); }
  void on_none_waiting();
  // Gives the frame to send, until on_written.
  [[nodiscard]] std::optional<can::Frame> poll(Nanos now) const;
  void on_written(Nanos now);

  [[nodiscard]] bool must_stop() const { return must_stop_; }
  [[nodiscard]] bool is_reading_backlog() const { return waking_ == Waking::reading; }
  [[nodiscard]] bool lets_stack_send(Nanos now) const;

 private:
  // After a pause. It asks only once it has read its backlog, since a full queue would drop the answer.
  enum class Waking : std::uint8_t { no, reading, reading_in_doubt, asking };

  struct Asker {
    std::uint32_t nonce = 0;
    std::uint32_t tenure_ms = 0;
  };

  void suspect();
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
  Waking waking_ = Waking::no;
  std::optional<Nanos> looked_at_;
  Nanos answer_due_ = kLongAgo;
};

// An Identity on a socket. Its calls throw vehicle::InputError once the node must stop.
class IdentityGuard {
 public:
  IdentityGuard(const protocol::core::Plan& plan, const vehicle::Vehicle& vehicle, NodeId self,
                Identity::Stage stage);

  // Before the node starts, so that a refusal costs it no life. It waits as long as a member can be silent.
  void ask_around(socketcan::Socket& socket);
  // The next event that the stack is to see, if one is waiting.
  std::optional<can::Event> read(socketcan::Socket& socket);
  // Returns whether the stack may send.
  bool serve(socketcan::Socket& socket);
  [[nodiscard]] bool is_refused() const { return identity_.must_stop(); }

 private:
  [[nodiscard]] bool passes(const can::Event& event, socketcan::Socket& socket);

  const protocol::core::Plan& plan_;
  std::string name_;
  Nanos patience_;
  Identity identity_;
};

}  // namespace kestrel::flatsat
