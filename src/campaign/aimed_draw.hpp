// Random faults that fall before, across and after one moment. See journal/aiming-at-marks.md.
#pragma once

#include "campaign/fault_draw.hpp"
#include "campaign/moments.hpp"

namespace kestrel::campaign {

// In one run, besides the scenario's own.
inline constexpr std::size_t kMostAimedFaults = 3;

struct AimedFaults {
  std::vector<vehicle::Fault> placed;
  std::vector<vehicle::Fault> spare;  // without times. They may join those, and keep to the same limits.
  Nanos end{};                        // of the run

  [[nodiscard]] Nanos start() const;
};

// All that it draws for one run keeps to the limits of "always", and to `limits` if there are any.
class AimedDraw {
 public:
  AimedDraw(const vehicle::Vehicle& vehicle, const Kinds& kinds, const std::optional<vehicle::Proof>& limits,
            Nanos duration, vehicle::Random random);
  AimedDraw(const AimedDraw&) = delete;
  AimedDraw& operator=(const AimedDraw&) = delete;
  ~AimedDraw() = default;

  AimedFaults afresh(Moment moment);
  // More for a run whose faults have led to that moment. It must have spare ones.
  AimedFaults after(AimedFaults earlier, Moment moment);

 private:
  std::vector<vehicle::Fault> hand();
  vehicle::Fault any_fault();
  void play(AimedFaults& faults, Moment moment, Nanos earliest);
  std::optional<vehicle::Fault> twin_of(vehicle::Fault fault);
  void choose_victim(vehicle::Fault& fault, NodeId that);
  void choose_time(vehicle::Fault& fault, Nanos moment, Nanos earliest);
  Nanos lag();
  Nanos tail();

  const vehicle::Vehicle& vehicle_;
  const Kinds& kinds_;
  std::optional<vehicle::Proof> limits_;
  Nanos duration_;
  vehicle::Random random_;
  Targets targets_;
  FaultDraw draw_;
};

}  // namespace kestrel::campaign
