// The real parts of one computer, with a test in place of the buses.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "../protocol/log_bench.hpp"
#include "deploy/core_layout.hpp"
#include "protocol/core/order/learner.hpp"
#include "protocol/core/policy/thrift.hpp"
#include "protocol/core/services/vehicle_clock.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {

inline vehicle::Vehicle kestrel_9() {
  return vehicle::load_vehicle(std::filesystem::path(KESTREL_SOURCE_DIR) / "vehicles/kestrel-9.toml");
}

// The first computer of Kestrel-9, which leads.
class OneComputer : public testing::Test {
 protected:
  explicit OneComputer(vehicle::Vehicle vehicle = kestrel_9()) : vehicle_(std::move(vehicle)) {
    learner_.install({.id = {1, 0}, .view = vehicle_.all_nodes()});
  }

  vehicle::Vehicle vehicle_;
  deploy::CoreLayout layout_{vehicle_};
  const Plan& plan_ = layout_.plan();
  LogBench bench_{3, 0};  // lends its ports
  Marks marks_;
  Context context_{plan_, plan_.computers[0], bench_[0].context.ports, marks_};
  std::vector<std::byte> memory_ = std::vector<std::byte>(4 << 20);
  Arena arena_{memory_};
  Lines lines_{context_, arena_};
  Transmitter transmitter_{context_, lines_, arena_};
  Pool pool_{plan_, arena_};
  Thrift thrift_{context_, pool_, lines_, transmitter_, arena_};
  Learner learner_{context_, pool_, arena_};
  const Tip& tip_ = learner_.tip();
  VehicleClock clock_{context_, tip_, transmitter_};
};

}  // namespace kestrel::protocol::core
