// Stands between an application and its host, and notes each call that it makes, with its time and arguments.
#pragma once

#include "node/application.hpp"

namespace kestrel::port {

template <class Program>
class Witnessed : public Program, node::Host {
 public:
  void on_start(node::Host& host) override {
    real_ = &host;
    Program::on_start(*this);
  }

 protected:
  // A call comes as its heading, and then its bytes.
  virtual void note(std::span<const std::byte> heading, std::span<const std::byte> bytes) = 0;

 private:
  enum class Call : std::uint8_t { submit, set_timer, replay, fetch_latest, check, check_state };
  void note(Call call, std::int64_t argument, std::span<const std::byte> bytes = {}) {
    const std::array<std::int64_t, 4> heading{static_cast<int>(call), now().count(), argument,
                                              std::ssize(bytes)};
    note(std::as_bytes(std::span(heading)), bytes);
  }

  [[nodiscard]] const vehicle::Vehicle& vehicle() const override { return real_->vehicle(); }
  [[nodiscard]] NodeId self() const override { return real_->self(); }
  [[nodiscard]] std::uint32_t life() const override { return real_->life(); }
  [[nodiscard]] Nanos now() const override { return real_->now(); }
  node::Serial submit(StreamId stream, ByteSpan data) override {
    const node::Serial n = real_->submit(stream, data);
    note(Call::submit, std::int64_t{n} << 16 | stream, std::as_bytes(data));
    return n;
  }
  void set_timer(Nanos at) override {
    note(Call::set_timer, at.count());
    real_->set_timer(at);
  }
  bool replay(node::Range range) override {
    note(Call::replay, 0, std::as_bytes(std::span(&range, 1)));
    return real_->replay(range);
  }
  bool replay_streams(node::Range range, const node::StreamSet& streams) override {
    note(Call::replay, 1, std::as_bytes(std::span(&range, 1)));
    return real_->replay_streams(range, streams);
  }
  bool fetch_latest() override {
    note(Call::fetch_latest, 0);
    return real_->fetch_latest();
  }
  void check(bool condition, std::string_view /*what*/) override { note(Call::check, condition ? 1 : 0); }
  void check_state(std::string_view /*name*/, node::Position position,
                   std::span<const std::byte> state) override {
    note(Call::check_state, static_cast<std::int64_t>(position), state);
  }

  node::Host* real_ = nullptr;
};

}  // namespace kestrel::port
