// A simulated plain device: what it wants to send, and when. Times are vehicle times.
#pragma once

#include <deque>
#include <functional>
#include <list>

#include "node/traffic_schedule.hpp"
#include "vehicle/scenario.hpp"

namespace kestrel::segment {

// Who outside the simulator has sent a frame, by any number but this one.
using Outsider = std::uint64_t;
inline constexpr Outsider kSimulated = 0;

struct Outgoing {
  can::Frame frame;
  Nanos queued{};
  Outsider from = kSimulated;

  bool operator==(const Outgoing&) const = default;
};

class Device {
 public:
  // Gives an output of the plant, by its place in Plant::values.
  using Sense = std::function<double(std::size_t)>;

  // A station past the segment's own is the guest, which has no streams.
  Device(const vehicle::Vehicle& vehicle, vehicle::Station station, std::uint64_t seed,
         vehicle::Payload payload, Sense sense);

  // It sends each of its streams once a period, from `now` on and until stop().
  void begin(Nanos now);
  // It makes and takes no more frames, but sends those that it has. A babble goes on.
  void stop() { stopped_ = true; }
  [[nodiscard]] Nanos next_release() const;
  // A frame that has not yet been sent gives way to the next of its stream.
  void release(Nanos now);

  // Frames from outside go in their own order. The first ends the device's own traffic for good.
  void take_from_outside(const Outgoing& outgoing);
  // Drops those with its identifier, and the oldest until fewer than `most` wait. Returns how many.
  std::size_t make_way_for(const can::Frame& frame, std::size_t most);
  [[nodiscard]] std::size_t waiting() const { return waiting_.size(); }

  // What its mailbox should hold.
  std::optional<Outgoing> next(Nanos now);
  void on_sent(const can::Frame& frame);
  // The frame as it was queued, unless it has been replaced since.
  [[nodiscard]] std::optional<Outgoing> find(const can::Frame& frame) const;

  // A crash also ends any pause or babbling.
  void set_alive(bool alive);
  [[nodiscard]] bool alive() const { return alive_; }
  [[nodiscard]] std::uint64_t deaths() const { return deaths_; }
  // A pause or a babble. They nest.
  void stall(const vehicle::Fault& fault);
  void unstall(const vehicle::Fault& fault);
  [[nodiscard]] bool babbles() const { return babbles_ != 0; }
  [[nodiscard]] bool running() const { return alive_ && pauses_ + babbles_ == 0; }

 private:
  struct Source {
    Source(vehicle::Stream declared, const vehicle::Mapping& mapped, std::uint64_t seed);

    const vehicle::Mapping& mapping;
    vehicle::Stream stream;  // with no least gap, which is the gateway's and not the device's
    node::ReleaseSchedule schedule;
    vehicle::Random payloads;
    std::uint64_t count = 0;
  };

  can::Frame make_frame(Source& source);

  vehicle::Payload payload_;
  Sense sense_;
  std::list<Source> sources_;  // most urgent first
  std::deque<Outgoing> waiting_;
  std::optional<Outgoing> babbled_;
  std::uint64_t deaths_ = 0;
  int pauses_ = 0;
  int babbles_ = 0;
  bool babbles_own_frames_ = false;
  bool alive_ = true;
  bool begun_ = false;
  bool stopped_ = false;
  bool external_ = true;
};

}  // namespace kestrel::segment
