// What EDCAN, RELCAN and TOTCAN share: numbering messages, counting copies, eager diffusion and membership.
#pragma once

#include "protocol/canely/membership.hpp"

namespace kestrel::protocol::canely {

// A node's memory of one stream.
struct StreamMemory {
  struct Copies {
    std::uint8_t data : 4 = 0;
    std::uint8_t control : 4 = 0;
  };
  std::array<Copies, kSequenceCount> copies{};
  std::uint16_t next_sequence = 0;  // at its sender
};

struct Memory {
  std::span<Outbox::Item> outbox;
  std::span<StreamMemory> streams;
};

class CanelyStack : public Stack {
 public:
  CanelyStack(const Config& config, NodeId self, Ports ports, Memory memory)
      : config_(config),
        self_(self),
        listener_(ports.listener),
        streams_(memory.streams),
        outbox_(ports.controllers, config.mailboxes, memory.outbox),
        membership_(config, self, outbox_) {}

  void start(Nanos now) final;
  void on_event(Nanos now, const can::Event& event) final;
  void on_timer(Nanos now) final;
  void on_synced(Nanos /*now*/, bool /*ok*/) final {}
  void submit(Nanos now, StreamId stream, Serial serial, ByteSpan data) final;
  void stop(Nanos now) final;
  [[nodiscard]] Status status() const final;
  [[nodiscard]] NodeSet elders() const final { return membership_.elders(); }

 protected:
  ~CanelyStack() = default;

  struct Message {
    Identifier id;
    Entry entry;
    std::optional<Serial> serial;  // at its sender
  };

  // A message that waits for its control frame.
  struct Held {
    Message message;
    Nanos expires{};
    bool stable = false;
  };

  // `copies` counts this one. `in_time` is false if the node's software was stalled past the control timeout.
  virtual void on_data(Nanos at, const Message& message, int copies, bool in_time) = 0;
  virtual void on_control(const Identifier& /*id*/, int /*copies*/, bool /*sent*/) {}
  // The message is no longer among the held.
  virtual void on_expired(const Message& /*message*/) {}

  void deliver(const Message& message);
  void give_up(const Message& message);
  // Eager diffusion: queue one copy, and withdraw it once more than j have been seen.
  void relay(const Message& message);
  void send_control(const Identifier& message);
  void withdraw(const Identifier& id);

  // Held messages are kept in the order of their timers.
  void hold(Nanos at, const Message& message);
  Held* find_held(const Identifier& id);
  void release(const Held& held);
  std::span<Held> held() { return std::span(held_).first(held_count_); }
  [[nodiscard]] bool is_relay(const Message& message) const {
    return message.id.sender != config_.streams[message.entry.stream].sender;
  }

 private:
  [[nodiscard]] bool well_formed(const can::Frame& frame) const;
  void on_frame(Nanos now, const can::Event& event);
  void on_data_frame(Nanos now, const can::Event& event, std::optional<Serial> serial);
  void stop_clustering(const can::Frame& frame);
  void expire(Nanos until);
  void abandon_messages();
  void report_view();
  void finish_step();
  void forget_streams_of(NodeSet senders);

  const Config& config_;
  NodeId self_;
  Listener& listener_;
  std::span<StreamMemory> streams_;
  Outbox outbox_;
  Membership membership_;
  NodeSet reported_view_ = 0;
  Position next_position_ = 0;    // a local count: nodes do not agree on it
  std::array<Held, 128> held_{};  // more frames than fit in a control timeout
  std::size_t held_count_ = 0;
};

}  // namespace kestrel::protocol::canely
