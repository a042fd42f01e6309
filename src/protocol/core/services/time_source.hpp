// A computer's part in the shared clock. The source sends a Reading about a commit on each bus once a period,
// for as long as it leads. Any computer that heard the source lately answers a request, with two Markers.
//
// Another leader succeeds it in two steps. It bids, by sending Readings of the next term, and then claims
// that term in a round. So the order says who the source is, and whoever would be next knows whose time it
// needs.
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
  void on_commit(const can::Event& event);
  void on_frame(const Header& header, const can::Event& event);
  void on_send_failed(const can::Event& event);
  void on_timer();
  // Whether its next batch is to claim the next term. That round should not wait.
  [[nodiscard]] bool claims() const;
  // This computer is composing a batch. Returns claims().
  [[nodiscard]] bool on_compose();

 private:
  static constexpr int kMostBids = 9;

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
    int bids = 0;          // that it has carried
    bool spoiled = false;  // an attempt at it failed, so some node may have taken that copy
  };

  void begin_term();
  void stand_behind_clock(Nanos composed_at);
  void consider_bidding();
  void publish(const can::Event& commit);
  [[nodiscard]] bool may_succeed() const;
  [[nodiscard]] bool leads() const { return tip_.leader == context_.seat; }
  // One more than can be lost.
  [[nodiscard]] int bids_needed() const { return std::min(context_.plan.omissions, kMostBids - 1) + 1; }
  void on_ask(std::uint32_t ask, BusId bus);
  void send_markers(BusId bus, int count);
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
  Nanos composed_at_ = kNever;      // its first batch for the open round
  Nanos term_began_ = kLongAgo;     // at the latest
  Nanos source_led_at_ = kLongAgo;  // likewise
  Nanos bid_at_ = kLongAgo;         // of its latest
  std::uint32_t term_ = 0;
  Seat source_ = kNoSeat;  // of the present term, if it saw that begin
  std::uint32_t announced_zero_ = Marker::kNoZero;
};

}  // namespace kestrel::protocol::core
