// What Tern's programs have in common: their messages, and a cycle of 20 ms.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <kestrel.hpp>
#include <optional>
#include <utility>
#include <vector>

namespace tern {

using namespace std::chrono_literals;
using kestrel::Nanos;
using kestrel::NodeSet;
using kestrel::StreamId;
using kestrel::node::Entry;
using kestrel::node::Position;

inline constexpr Nanos kCycle = 20ms;
inline constexpr double kStep = 1e-4;  // of a radian, a radian a second or a newton metre

struct Vector {
  std::array<std::int16_t, 3> axes;
  std::uint16_t cycle;
};

// A switch of mode is an Arm, and an Execute one cycle later.
struct Command {
  enum class Step : std::uint16_t { arm, execute };
  std::uint16_t number;
  Step step;
  std::int16_t target;
  std::uint16_t spare = 0;
};

// From a computer that is in step.
struct Status {
  Position next;  // its state has every input before this
  std::uint16_t last_command;
  std::int16_t target;
  std::uint32_t spare = 0;
};

template <class Payload>
Payload payload_of(const Entry& entry) {
  Payload payload{};
  std::memcpy(&payload, entry.bytes().data(), std::min(sizeof payload, entry.bytes().size()));
  return payload;
}

// The middle one of three, or the mean of two.
inline int vote(std::vector<int> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : (values[values.size() / 2] + values[(values.size() - 1) / 2]) / 2;
}

// One of three streams in a row, such as RateA to RateC.
struct Triple {
  StreamId first = 0;

  [[nodiscard]] bool has(StreamId stream) const { return stream >= first && stream < first + 3; }
};

// `Base` is an Application, with or without a replicated state.
template <class Base>
class Cyclic : public Base {
 public:
  using Base::Base;

  void on_start(kestrel::node::Host& host) final {
    host_ = &host;
    name_ = host.vehicle().nodes[host.self()].name;
    offset_ = begin();
    await_cycle();
  }
  void on_timer() final {
    const bool was_stalled = (host_->now() - offset_) % kCycle >= 1ms;
    if (!was_stalled) tick(static_cast<std::uint16_t>((host_->now() - offset_) / kCycle));
    await_cycle();
  }

 protected:
  // Returns when in each cycle it ticks.
  virtual Nanos begin() = 0;
  virtual void tick(std::uint16_t cycle) = 0;

  [[nodiscard]] kestrel::node::Host& host() const { return *host_; }
  [[nodiscard]] const std::string& name() const { return name_; }
  template <class Payload>
  kestrel::node::Serial send(int stream, const Payload& payload) {
    return host_->submit(stream, std::span(reinterpret_cast<const std::uint8_t*>(&payload), sizeof payload));
  }

 private:
  void await_cycle() {
    const Nanos later = host_->now() + kCycle;
    host_->set_timer(later - (later - offset_) % kCycle);
  }

  kestrel::node::Host* host_ = nullptr;
  std::string name_;
  Nanos offset_{};
};
using Program = Cyclic<kestrel::node::Application>;

}  // namespace tern
