// A log to which a test gives each frame by hand.
#pragma once

#include "deploy/core_layout.hpp"
#include "protocol/core/order/chain.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core::by_hand {

// Three computers and a sensor. Stream 0 is the sensor's, and urgent.
inline constexpr NodeId kSensor = 3;

inline const Plan& plan() {
  static const deploy::CoreLayout layout(
      vehicle::load_vehicle(KESTREL_SOURCE_DIR "/vehicles/long-messages.toml"));
  return layout.plan();
}

struct Log {
  Log() {
    machine.begin(1, frame_of(1));
    chain.begin(machine);
  }
  Step take(const can::Frame& frame) {
    const Step step = machine.take(decode(plan(), frame), frame);
    if (step.taken) chain.append(machine, step, kNever);
    return step;
  }
  [[nodiscard]] can::Frame vouch(Seat seat) const { return chain.vouch(plan().id(Kind::vouch, seat), {}); }
  Step vouch_for_beat(Seat seat) {
    return take(chain.vouch(plan().id(Kind::beat, seat * kBeatCounts + machine.roster().next_count()), {}));
  }
  Step beat() {
    vouch_for_beat(0);
    return vouch_for_beat(1);
  }
  void admit(NodeId node) {
    take(machine.request_to_join(node, 7));
    beat();
  }
  // The next of stream 0, whose messages are all zeros.
  [[nodiscard]] Part next_part() const {
    std::vector<std::uint8_t> body(std::size_t{stream.parts} * stream.part_size);
    BitWriter(std::span(body).subspan(stream.bytes))
        .put(check_of(plan(), 0, std::span(body).first(stream.bytes)), 8 * stream.check_size);
    const std::size_t from = std::size_t{machine.next(0).part} * stream.part_size;
    return {.count = machine.next(0).count,
            .word = can::first_word(std::span(body).subspan(from, stream.part_size))};
  }
  [[nodiscard]] can::Frame next_frame() const { return short_frame(stream, next_part()); }

  const StreamPlan& stream = plan().streams[0];
  std::vector<std::byte> memory = std::vector<std::byte>(1 << 16);
  Arena arena{memory};
  Machine machine{plan(), arena};
  Chain chain{plan(), arena};
};

}  // namespace kestrel::protocol::core::by_hand
