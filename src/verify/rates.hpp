// Which streams have exceeded their declared rates, and so lost their own Timeliness for a while.
#pragma once

#include <deque>
#include <vector>

#include "verify/situation.hpp"

namespace kestrel::verify {

class Rates {
 public:
  explicit Rates(const vehicle::Vehicle& vehicle) : vehicle_(vehicle), meters_(vehicle.streams.size()) {}

  void on_submit(const record::Event& submit, const Situation& situation);
  // Whether the stream had its Timeliness over all of a stretch.
  [[nodiscard]] bool kept(StreamId stream, Nanos from, Nanos to) const;
  void after_loading() { meters_.resize(vehicle_->streams.size()); }

  KESTREL_SAVED_EXCEPT((vehicle_), meters_);

 private:
  struct Lapse {
    Nanos from{};
    Nanos to{};

    KESTREL_SAVED(from, to);
  };
  struct Meter {
    Nanos drained_at = kLongAgo;  // when the bucket will be empty
    Nanos last = kLongAgo;        // submit
    Nanos exceeded_at = kLongAgo;
    bool rushes = false;
    bool spoilt = false;  // it has not been emptied since the last excess
    std::deque<Lapse> lapses;

    KESTREL_SAVED(drained_at, last, exceeded_at, rushes, spoilt, lapses);
  };

  Link<const vehicle::Vehicle> vehicle_;
  std::vector<Meter> meters_;
};

}  // namespace kestrel::verify
