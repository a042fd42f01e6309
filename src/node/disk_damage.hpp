// What a scenario does to a computer's disk. The seed decides the damage, whichever process does it.
#pragma once

#include "node/read_back.hpp"
#include "vehicle/scenario.hpp"

namespace kestrel::node {

struct DiskDamage {
  std::shared_ptr<disk::Medium> medium;
  std::uint64_t seed = 0;
  NodeId node = 0;

  // Before that life begins. It tells what the disk held until then.
  void befall(vehicle::DiskFate fate, std::uint32_t life, const TellHolding& tell) const;
  // That life's flips are numbered from 0.
  void flip(std::uint32_t life, std::uint64_t number) const;
};

}  // namespace kestrel::node
