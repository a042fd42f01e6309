// The firmware's host, with what a Linux process can add: a history, and words for a program's mistakes.
#pragma once

#include "firmware/runner.hpp"
#include "flatsat/life_record.hpp"
#include "node/message_numbers.hpp"

namespace kestrel::flatsat {

class RecordingRunner final : public firmware::Runner {
 public:
  RecordingRunner(const firmware::Boot& boot, const vehicle::Vehicle& vehicle, node::Application& application,
                  protocol::core::Arena& arena, LifeRecord& record);

 private:
  void on_misuse(node::Misuse what, StreamId stream, std::size_t size) const override;
  bool admit(StreamId stream, node::Serial n, ByteSpan data) override;
  void tell_leaving() override;
  void tell_left() override;
  [[nodiscard]] double sense(std::string_view output) const override;
  void actuate(std::string_view input, double value) override;
  void check(bool condition, std::string_view what) override;

  void on_deliver(node::Position first, std::span<const protocol::Entry> entries) override;
  void on_accept(StreamId stream, node::Serial n, node::Position position, bool late) override;
  void on_refuse(StreamId stream, node::Serial n, Refusal reason) override;
  void on_unknown(StreamId stream, node::Serial n) override;
  void on_excluded() override;
  void on_wrong_plan() override;

  [[nodiscard]] record::Event event(record::EventKind kind, StreamId stream, node::Serial n);
  // For whoever watches the bench.
  void say(std::string_view news) const;

  LifeRecord& record_;
  std::vector<node::MessageNumbers> numbers_;  // by stream
  std::vector<std::uint8_t> request_memory_;
  bool check_failed_ = false;
};

}  // namespace kestrel::flatsat
