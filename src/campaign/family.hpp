// The runs of `campaign --around` that share one rehearsal. See journal/aiming-at-marks.md.
//
// A family has several lines, and its seeds belong to them in turn. A line is aimed at one moment of the
// rehearsal. If a run's faults lead to a moment that the rehearsal lacks, later runs of its line may keep
// those faults and aim at that. So a run depends on its seed alone, however many others are flown.
#pragma once

#include "campaign/aimed_draw.hpp"
#include "campaign/trial.hpp"

namespace kestrel::campaign {

// Flies jobs that are one base job with more faults, or with an earlier end.
class Flier {
 public:
  virtual ~Flier() = default;
  // Neither comes before `parting`, which never goes back.
  virtual Tally fly(const sim::Job& job, Nanos parting, std::optional<std::uint64_t> seed) = 0;
};

class Family {
 public:
  static constexpr std::uint64_t kLines = 8;
  static constexpr std::uint64_t kSize = 16 * kLines;
  // The first family begins with seed 1.
  static constexpr std::uint64_t place_of(std::uint64_t seed) { return (seed - 1) % kSize; }
  static constexpr std::uint64_t first_seed_of(std::uint64_t seed) { return seed - place_of(seed); }

  struct Flight {
    sim::Job job;
    Tally tally;
  };

  // Flies the rehearsal, which is `base` as it is. `witness` is the first of its seeds that the campaign has.
  // If the rehearsal fails, that is this seed's run, since faults or an early end could hide the failure.
  Family(std::uint64_t witness, const sim::Job& base, const Kinds& kinds,
         std::optional<vehicle::Proof> limits, Flier& flier);

  // Those seeds, which must be its own, for as long as `go_on` says. It flies one at least.
  std::map<std::uint64_t, Flight> fly(const RunSet& seeds, const std::function<bool()>& go_on);

 private:
  struct Aim {
    std::string name;  // empty if the rehearsal has reached nothing
    Moment moment;
  };
  // A run whose faults have led to new moments of one name.
  struct Lead {
    AimedFaults faults;
    std::string name;
    std::vector<Moment> moments;
  };
  struct Line;

  [[nodiscard]] Aim aim_of(std::uint64_t line, vehicle::Random& random) const;
  // Empty for the witness of a failed rehearsal.
  std::optional<Flight> fly_next(Line& line, bool is_wanted);
  [[nodiscard]] Moments new_among(Moments moments, Nanos from) const;

  std::uint64_t witness_;
  std::uint64_t first_seed_;
  const sim::Job& base_;
  const Kinds& kinds_;
  std::optional<vehicle::Proof> limits_;
  Flier& flier_;
  Tally rehearsal_;
};

}  // namespace kestrel::campaign
