// Draws single faults, each aimed at one frame of an earlier run.
#pragma once

#include "adversary/budget.hpp"
#include "vehicle/random.hpp"

namespace kestrel::adversary {

class FaultDraw {
 public:
  FaultDraw(const vehicle::Vehicle& vehicle, const Budget& budget, const record::Attempt& frame,
            vehicle::Random& random)
      : vehicle_(vehicle), budget_(budget), frame_(frame), random_(random) {}

  // The frame is destroyed, or some receivers miss it.
  vehicle::Fault omission(vehicle::BusChoice bus);
  // Hides that `last_bit` fault from the frame's senders.
  [[nodiscard]] vehicle::Fault deception(const vehicle::Fault& last_bit) const;
  // A node crashes, pauses, is cut off, goes bus-off or babbles, for a moment or for good.
  vehicle::Fault node_failure();
  // When a node should restart, for some step of its return to meet the frame.
  Nanos restart();
  // A node crashes some time before, and is back about now.
  vehicle::Fault comeback();
  vehicle::Fault restart_loop();
  // A node has crashed before, and the view that removes it may come about now.
  vehicle::Fault earlier_crash();
  // The frame is its sender's last sign of life.
  vehicle::Fault crash_after_frame();
  // The frame's muster is the last in which some node answers.
  vehicle::Fault failure_after_answer();
  // That node's answer in the frame's muster is forged, or erased.
  [[nodiscard]] vehicle::Fault wrong_answer(NodeId node, vehicle::BusChoice bus) const;
  // A computer misses the frame.
  vehicle::Fault fork();
  // The other bus dies, sticks, bursts, splits or loses a node, as the model allows.
  vehicle::Fault bus_failure();

 private:
  [[nodiscard]] bool musters() const { return budget_.musters_after(frame_); }
  [[nodiscard]] int slot_bit(NodeId node) const;
  NodeId node();
  NodeSet nodes();
  Nanos instant();
  std::optional<Nanos> length();
  std::optional<Nanos> downtime();

  const vehicle::Vehicle& vehicle_;
  const Budget& budget_;
  const record::Attempt& frame_;
  vehicle::Random& random_;
};

}  // namespace kestrel::adversary
