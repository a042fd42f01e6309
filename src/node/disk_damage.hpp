// What a scenario does to a computer's disk. The seed decides the damage, whichever process does it.
#pragma once

#include "disk/medium.hpp"
#include "vehicle/scenario.hpp"

namespace kestrel::node {

struct DiskDamage {
  disk::Medium& medium;
  std::uint64_t seed = 0;
  NodeId node = 0;

  // Before that life begins.
  void befall(vehicle::DiskFate fate, std::uint32_t life) const;
  // That life's flips are numbered from 0.
  void flip(std::uint32_t life, std::uint64_t number) const;
};

}  // namespace kestrel::node
