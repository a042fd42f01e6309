// What the nodes of the example tell each other. Angles are in radians about one axis.
#pragma once

#include <cstring>
#include <kestrel.hpp>

namespace closed_loop {

using namespace std::chrono_literals;
using kestrel::node::Entry;
using kestrel::node::Host;
using kestrel::node::Position;

inline constexpr auto kCycle = 5ms;
inline constexpr int kCyclesPerState = 4;
inline constexpr double kTarget = 0.1;
inline constexpr double kSampleUnit = 1e-4;

struct Sample {  // from each IMU, in each cycle
  std::uint16_t cycle;
  std::int16_t angle;
  std::int16_t rate;
};
struct Torque {  // from each computer as a command, and from each thruster as what it delivers
  float newton_metres;
};
struct State {  // from each computer, as of the end of a cycle
  std::uint16_t cycle;
  std::uint16_t digest;  // of every bit of the controller's state
  float integral;
};

template <class Message>
Message read(const Entry& entry) {
  Message message;
  std::memcpy(&message, entry.bytes().data(), sizeof message);
  return message;
}

// What every node of the example needs: its streams by their last name, and a steady timer. `Base` is an
// Application, with or without a replicated state.
template <class Base>
class Cyclic : public Base {
 public:
  using Base::Base;

  [[nodiscard]] bool reacts() const override { return false; }  // it submits only from that timer

  void on_start(Host& host) override {
    host_ = &host;
    wait_for_next_release();
  }
  void on_view(Position /*position*/, kestrel::NodeSet /*members*/) override { member_ = true; }
  void on_excluded() override { member_ = false; }
  void on_timer() final {
    tick();
    wait_for_next_release();
  }

 protected:
  virtual void tick() = 0;

  [[nodiscard]] Host& host() const { return *host_; }
  [[nodiscard]] std::uint16_t cycle() const { return static_cast<std::uint16_t>(host_->now() / kCycle); }
  [[nodiscard]] std::string_view name() const { return host_->vehicle().nodes[host_->self()].name; }
  [[nodiscard]] const kestrel::vehicle::Stream& stream_of(const Entry& entry) const {
    return host_->vehicle().streams[entry.stream];
  }

  template <class Message>
  void send(std::string_view last_name, const Message& message) {
    if (!member_) return;
    const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof message>>(message);
    const auto& streams = host_->vehicle().streams;
    const auto own = std::ranges::find_if(streams, [&](const kestrel::vehicle::Stream& stream) {
      return stream.sender == host_->self() && stream.name.ends_with(last_name);
    });
    host_->submit(static_cast<kestrel::StreamId>(own - streams.begin()), bytes);
  }

 private:
  // Keeps to the period and offset that the vehicle file declares for this node's first stream.
  void wait_for_next_release() {
    const auto& streams = host_->vehicle().streams;
    const auto& own = *std::ranges::find(streams, host_->self(), &kestrel::vehicle::Stream::sender);
    const kestrel::Nanos offset = own.offset.value_or(0ns);
    host_->set_timer(offset + (host_->now() + own.period - offset) / own.period * own.period);
  }

  Host* host_ = nullptr;
  bool member_ = false;
};
using Program = Cyclic<kestrel::node::Application>;

}  // namespace closed_loop
