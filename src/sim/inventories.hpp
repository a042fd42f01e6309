// A computer lists its whole disk at each start. The record keeps only how that differs from its last list,
// or it would grow with the square of the number of restarts.
#pragma once

#include <set>

#include "record/sequencer.hpp"

namespace kestrel::sim {

class Inventories {
 public:
  void add(const record::Holding& holding, record::Sequencer& sink);

 private:
  using Ranges = std::set<std::pair<record::Position, record::Position>>;
  struct Disk {
    Ranges last{{0, ~record::Position{0}}};  // an earlier part of the run may have listed anything
    Ranges next;
  };

  std::array<Disk, kMaxNodes> disks_;
};

}  // namespace kestrel::sim
