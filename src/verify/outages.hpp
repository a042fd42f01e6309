// Adds up the time that a part of a run has spent without a quorum.
#pragma once

#include <algorithm>

#include "record/saved.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::verify {

class Outages {
 public:
  Outages() = default;
  explicit Outages(Nanos began) : ended_(began) {}

  // In their order.
  void add(Nanos from, Nanos until) {
    if (until <= ended_) return;
    last_ = until - std::max(from, ended_);
    total_ += last_;
    ended_ = until;
  }
  // Faults stop with the submits, so only the last outage can end later than they do.
  [[nodiscard]] Nanos before(Nanos submits_end) const {
    return total_ - std::clamp(ended_ - submits_end, Nanos{0}, last_);
  }

  KESTREL_SAVED(total_, last_, ended_);

 private:
  Nanos total_{};
  Nanos last_{};
  Nanos ended_{};
};

}  // namespace kestrel::verify
