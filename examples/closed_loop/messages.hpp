// What the nodes of the example tell each other. Angles are in radians about one axis.
#pragma once

#include <cstring>
#include <kestrel.hpp>

namespace closed_loop {

using namespace std::chrono_literals;
using kestrel::node::Entry;
using kestrel::node::Host;
using kestrel::node::Position;

inline constexpr auto kSamplePeriod = 5ms;
inline constexpr double kSampleSeconds = 0.005;

struct Truth {  // from the rig
  float angle;
  float rate;
};
struct Rate {  // from each IMU
  double measured;
};
struct Cycle {  // from the rig, it starts a control step; from a computer, it asks for a handover
  std::uint32_t number;
};
struct Torque {  // from each computer as a command, and from each thruster as what it delivers
  float newton_metres;
};
struct State {  // from each computer, at each control step
  std::uint16_t cycle;
  std::uint16_t digest;  // of every bit of the controller's state
  float angle;
};

template <class Message>
Message read(const Entry& entry) {
  Message message;
  std::memcpy(&message, entry.bytes().data(), sizeof message);
  return message;
}

// What every node of the example needs: its streams by their last name, and a steady timer.
class Program : public kestrel::node::Application {
 public:
  void on_start(Host& host) override {
    host_ = &host;
    wait_for_next_sample();
  }
  void on_view(Position /*position*/, kestrel::NodeSet members) override { members_ = members; }
  void on_excluded() override { members_ = 0; }
  void on_timer() final {
    if (members_ != 0) sample();
    wait_for_next_sample();
  }

 protected:
  virtual void sample() {}

  [[nodiscard]] Host& host() const { return *host_; }
  [[nodiscard]] kestrel::NodeSet members() const { return members_; }
  [[nodiscard]] std::string_view name() const { return host_->vehicle().nodes[host_->self()].name; }
  [[nodiscard]] const kestrel::vehicle::Stream& stream_of(const Entry& entry) const {
    return host_->vehicle().streams[entry.stream];
  }

  template <class Message>
  void send(std::string_view last_name, const Message& message) {
    const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof message>>(message);
    const auto& streams = host_->vehicle().streams;
    const auto own = std::ranges::find_if(streams, [&](const kestrel::vehicle::Stream& stream) {
      return stream.sender == host_->self() && stream.name.ends_with(last_name);
    });
    host_->submit(static_cast<kestrel::StreamId>(own - streams.begin()), bytes);
  }

 private:
  // Keeps to the period and offset that the vehicle file declares for this node's first stream.
  void wait_for_next_sample() {
    const auto& streams = host_->vehicle().streams;
    const auto& own = *std::ranges::find(streams, host_->self(), &kestrel::vehicle::Stream::sender);
    if (!own.offset) return;
    const auto periods = (host_->now() + own.period - *own.offset) / own.period;
    host_->set_timer(*own.offset + periods * own.period);
  }

  Host* host_ = nullptr;
  kestrel::NodeSet members_ = 0;
};

}  // namespace closed_loop
