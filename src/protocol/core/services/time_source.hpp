// A computer's part in the shared clock. The leader is its source, and sends a Reading about a commit on each
// bus once a period. Any computer that heard the source lately answers a request, with two Markers.
#pragma once

#include "protocol/core/services/vehicle_clock.hpp"

namespace kestrel::protocol::core {

class TimeSource {
 public:
  TimeSource(Context& context, const Tip& tip, VehicleClock& clock, Transmitter& transmitter)
      : context_(context), tip_(tip), clock_(clock), scale_(clock.scale_), transmitter_(transmitter) {}

  // Each comes after the VehicleClock's call of the same name.
  void on_install();
  void on_advance();
  // `current`: as far as the computer knows, it has followed every round.
  void on_commit(const can::Event& event, bool current);
  void on_frame(const Header& header, const can::Event& event);
  void on_send_failed(const can::Event& event);
  void on_timer();

 private:
  struct Bus {
    Nanos published = kLongAgo;  // the last Reading from a source
    Word regular = 0;            // its own latest about a commit
    Nanos answer_at = kNever;
    Nanos answer_by = kLongAgo;
    Nanos asked_at = kLongAgo;
    std::uint32_t last_ask = 0;
    Word marker = 0;  // on its way
    std::uint32_t markers = 0;
    int markers_left = 0;
    bool spoiled = false;  // an attempt at it failed, so some node may have taken that copy
  };

  void stand_behind_clock(Nanos at);
  void on_ask(std::uint32_t ask, BusId bus);
  void answer(BusId bus);
  void send_marker(BusId bus);
  void on_marker_sent(const can::Event& event);
  void send_reading(const can::Event& landmark, Word marker, std::uint32_t zero, int index);
  void set_timer();
  [[nodiscard]] bool may_answer() const;
  [[nodiscard]] static Tag tag(BusId bus, int index) {
    return {Kind::time, static_cast<std::uint16_t>(kBusCount * index + bus)};
  }

  Context& context_;
  const Tip& tip_;
  VehicleClock& clock_;
  Timescale& scale_;
  Transmitter& transmitter_;
  std::array<Bus, kBusCount> buses_{};
  Nanos leading_since_ = kNever;
  std::uint32_t announced_zero_ = Marker::kNoZero;
  bool advanced_ = false;  // since the last commit frame
};

}  // namespace kestrel::protocol::core
