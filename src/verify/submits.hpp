// The messages that applications have submitted and not yet long finished with, and their outcomes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "verify/check_context.hpp"

namespace kestrel::verify {

struct Message {
  Nanos submitted{};
  Nanos member_since{};            // its sender, for all it knew; otherwise the same as `submitted`
  Nanos ended = kNever;            // when its outcome came, or its sender crashed
  Nanos first_delivered = kNever;  // anywhere
  can::Bytes data{};
  record::Position position = 0;  // where it was delivered or accepted, whichever came first
  std::uint32_t life = 0;
  std::uint64_t n = 0;
  StreamId stream = 0;
  std::uint8_t size = 0;
  bool of_member = false;  // its sender had delivered its joining view
  std::optional<record::EventKind> outcome{};
  std::optional<bool> late_at_sender{};  // on its own delivery or its accept, whichever came first

  [[nodiscard]] bool delivered() const { return first_delivered != kNever; }
  [[nodiscard]] bool refused() const { return outcome == record::EventKind::refuse; }
  [[nodiscard]] bool carries(const record::HistoryEntry& entry) const {
    return content().same_content(entry);
  }
  [[nodiscard]] record::HistoryEntry content() const { return {data, stream, size}; }

  KESTREL_SAVED(submitted, member_since, ended, first_delivered, data, position, life, n, stream, size,
                of_member, outcome, late_at_sender);
};

class Submits {
 public:
  explicit Submits(CheckContext& context);

  void on_submit(const record::Event& event);
  // Null if the outcome is itself a breach. Pointers into this last until the next submit or sweep.
  Message* on_outcome(const record::Event& event);
  void on_crash(NodeSet nodes) { end_lives(nodes, context_->situation.now()); }
  void on_life(NodeId node) { end_lives(only(node), kLongAgo); }
  // Forgets finished messages. Those that were never delivered are kept until a later one of their stream is.
  void sweep();
  // What is open is owed an outcome. In a history that may still come, in this instant.
  void end_part();
  void finish(bool ended);

  // Whether a message of the node's present life has no outcome yet.
  [[nodiscard]] bool any_open(NodeId node, Nanos readings_until = kNever) const;
  // When the oldest message that has no outcome yet was submitted, or kNever.
  [[nodiscard]] Nanos oldest_open() const;
  // By sender, when its oldest was submitted, if that was before `time`.
  [[nodiscard]] std::map<NodeId, Nanos> open_before(Nanos time) const;
  // In submit order.
  std::vector<Message>& of_stream(StreamId stream) { return streams_[stream].messages; }
  Message* find(StreamId stream, std::uint32_t life, std::uint64_t n);
  // "imu-a.rate #12".
  [[nodiscard]] std::string name(const Message& message) const;
  [[nodiscard]] std::string line(const Message& message) const;
  void after_loading() { streams_.resize(context_->vehicle.streams.size()); }

  KESTREL_SAVED_EXCEPT((context_), owed_, streams_, correct_at_);

 private:
  struct Stream {
    std::vector<Message> messages;
    Nanos crashed_at = kLongAgo;
    std::uint32_t life = 0;
    std::uint64_t next_n = 0;

    KESTREL_SAVED(messages, crashed_at, life, next_n);
  };

  void end_lives(NodeSet nodes, Nanos crashed_at);

  void judge_owed();

  Link<CheckContext> context_;
  std::vector<Message> owed_;
  std::vector<Stream> streams_;
  std::array<Nanos, kMaxNodes> correct_at_{};  // last, as far as the sweeps have seen
};

}  // namespace kestrel::verify
