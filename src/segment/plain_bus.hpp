// One simulated segment: a wire with no gates or guardians, its devices, and its gateways' controllers.
// Times are bus times, and nodes go by their stations.
#pragma once

#include "node/software.hpp"
#include "segment/device.hpp"
#include "wire/wire.hpp"

namespace kestrel::segment {

// A segment has one cable.
inline constexpr BusSet kCable = 1;

class Surroundings {
 public:
  // For the record. A frame's line comes before on_report.
  virtual void on_line(const record::SegmentLine& line, Outsider from) = 0;
  // What gateways are to be told. Here they go by their nodes, and the event's bus is the segment.
  virtual void on_report(const wire::Report& report) = 0;
  virtual void on_hit(const wire::Hit& hit) = 0;
  virtual void on_kill(const wire::Kill& kill) = 0;
  // The plant's values go by their places in Plant::values.
  [[nodiscard]] virtual double sense(std::size_t output) const = 0;
  virtual void actuate(vehicle::Station device, std::size_t input, double number) = 0;
  virtual void on_switched_off(vehicle::Station device) = 0;

 protected:
  ~Surroundings() = default;
};

class PlainBus {
 public:
  // The devices are switched on, and the gateways off.
  PlainBus(const node::Setup& setup, SegmentId id, Surroundings& surroundings, bool every_bit);

  // Call it at next_time() or sooner. Every other call takes effect at the time that it has reached.
  void advance(Nanos now);
  [[nodiscard]] Nanos next_time() const;

  // The devices send from now on, until stop(). `zero` is the bus time of vehicle time 0.
  void begin(Nanos zero);
  void stop();
  // After that: whether frames that the devices had queued may still come.
  [[nodiscard]] bool drains(Nanos now) const;
  // The gateways pass on no more readings. Only the first call counts.
  void end();
  void set_power(NodeId station, bool on);
  [[nodiscard]] wire::Wire& wire() { return wire_; }
  // A change to it is taken up by the next advance().
  [[nodiscard]] Device& device(NodeId station);

  // Why that frame cannot come from outside, if so.
  [[nodiscard]] std::optional<std::string_view> objection(const can::Frame& frame) const;
  // It is sent by the device that has its identifier, or else by a guest.
  void send(const can::Frame& frame, Outsider from);
  [[nodiscard]] bool has_room(Nanos now) const;
  // Frames from outside that gave way to later ones, at a device that could not send.
  [[nodiscard]] std::uint64_t displaced() const { return displaced_; }
  [[nodiscard]] Nanos command_timeout() const { return segment_.command_timeout; }

 private:
  struct Seat {
    Device device;
    NodeId station = 0;
    std::optional<Outgoing> loaded{};
    Nanos moved_at{};  // when it last sent a frame, or had none to send
  };

  [[nodiscard]] Nanos vehicle_time() const { return wire_.now() - zero_; }
  [[nodiscard]] const vehicle::Mapping* mapping_of(const can::Frame& frame) const;
  [[nodiscard]] bool is_stuck(const Seat& seat, Nanos now) const {
    return now > seat.moved_at + segment_.usual_timeout();
  }
  void feed(Seat& seat);
  void take_output();
  void take_frame(const wire::Report& report);
  void obey(const can::Frame& frame, NodeSet receivers);
  void tell_gateways(wire::Report report);

  const vehicle::Vehicle& vehicle_;
  const vehicle::Segment& segment_;
  SegmentId id_;
  Surroundings& surroundings_;
  wire::Wire wire_;
  std::deque<Seat> seats_;  // the devices, and then the guest
  Nanos zero_{};
  Nanos moved_at_{};    // the last frame, or the stop
  Nanos next_round_{};  // when some device may next have another frame to send
  std::uint64_t displaced_ = 0;
  bool ended_ = false;
};

}  // namespace kestrel::segment
