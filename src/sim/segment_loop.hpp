// Keeps a vehicle's segments in step with its nodes and its plant.
#pragma once

#include "segment/plain_bus.hpp"
#include "sim/plant_loop.hpp"

namespace kestrel::sim {

// It is told of each line of a segment at once, in vehicle time, and who outside has sent the frame.
using SegmentTap = std::function<void(const record::SegmentLine&, segment::Outsider)>;

class SegmentLoop final : segment::Surroundings {
 public:
  // The witness is told when a fault that was aimed at a segment strikes.
  SegmentLoop(const node::Setup& setup, Engine& engine, Recorder& recorder, Witness& witness, SegmentTap tap);
  SegmentLoop(const SegmentLoop&) = delete;
  SegmentLoop& operator=(const SegmentLoop&) = delete;
  ~SegmentLoop() = default;

  // The devices begin to send. `plant` is null if there is none.
  void begin(PlantLoop* plant);
  // The submits have ended.
  void stop();
  // After that: whether frames that the devices had queued may still come.
  [[nodiscard]] bool drain() const;
  // The gateways pass on no more readings. Only the first call counts.
  void end();
  // As it is now. Whatever the caller does to it is followed up within this instant.
  segment::PlainBus& bus(SegmentId id);
  const segment::PlainBus& operator[](SegmentId id) const { return buses_[id]; }

 private:
  void wake_at(SegmentId id, Nanos time);

  void on_line(const record::SegmentLine& line, segment::Outsider from) override;
  void on_report(const wire::Report& report) override { engine_.show_segment_event(report); }
  void on_hit(const wire::Hit& hit) override { witness_.on_hit(hit); }
  void on_kill(const wire::Kill& kill) override { witness_.on_kill(kill); }
  [[nodiscard]] double sense(std::size_t output) const override;
  void actuate(vehicle::Station device, std::size_t input, double number) override;
  void on_switched_off(vehicle::Station device) override;

  Engine& engine_;
  Recorder& recorder_;
  Witness& witness_;
  SegmentTap tap_;
  PlantLoop* plant_ = nullptr;
  std::deque<segment::PlainBus> buses_;
  std::vector<Nanos> wakes_;  // the earliest of each that is on the engine's agenda
};

}  // namespace kestrel::sim
