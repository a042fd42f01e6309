// A computer that has a message only by hearsay may have missed it, or may have got the frame that another
// misread as it. If the sender says nothing, a computer that heard it *testifies* where and when. Whoever saw
// an error just there has missed that frame, and may vote as if it had heard it. That saves an election.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/order/pool.hpp"
#include "protocol/core/services/vehicle_clock.hpp"

namespace kestrel::protocol::core {

class Witness {
 public:
  Witness(const Context& context, const VehicleClock& clock, Pool& pool, Arena& arena)
      : context_(context),
        clock_(clock),
        pool_(pool),
        heard_(arena.take<Heard>(context.plan.rank_of_cell.size())) {}

  // Call for every frame.
  void on_frame(const can::Event& event) { buses_[event.bus].last_event = event.at; }
  void on_error(const can::Event& event);
  // A frame with the bytes that the cell holds.
  void on_message(CellNo number, bool hearsay, bool news, const can::Event& event);
  void on_ask(CellNo cell) { asked_ = cell; }
  // Any frame that Disputes takes, after it has. Returns a message that it now knows it has missed.
  std::optional<CellNo> on_dispute(const Header& header, const can::Event& event,
                                   std::optional<CellNo> unanswered);
  void on_advance();

  [[nodiscard]] bool testifying() const { return testifying_ != 0; }
  [[nodiscard]] bool asked() const { return asked_.has_value(); }
  [[nodiscard]] std::optional<can::Frame> offer(BusId bus) const;

 private:
  // The end of a frame.
  struct Heard {
    static constexpr int kBits = 30;
    static constexpr int kShift = 10;  // to about a microsecond

    std::uint32_t at : kBits = 0;
    std::uint32_t bus : 1 = 0;
    std::uint32_t known : 1 = 0;
  };
  struct Bus {
    Nanos last_event = kLongAgo;
    std::array<Nanos, 4> errors{kLongAgo, kLongAgo, kLongAgo, kLongAgo};  // the latest first
  };

  void testify(CellNo cell, BusId bus);

  const Context& context_;
  const VehicleClock& clock_;
  Pool& pool_;
  std::span<Heard> heard_;  // by cell
  std::array<Bus, kBusCount> buses_{};
  std::optional<CellNo> asked_;
  CellNo subject_ = 0;
  BusSet testifying_ = 0;
  BusSet again_ = 0;
};

}  // namespace kestrel::protocol::core
