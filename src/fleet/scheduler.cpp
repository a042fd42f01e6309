#include "fleet/scheduler.hpp"

#include <algorithm>
#include <fstream>
#include <sstream>

namespace kestrel::fleet {
namespace {

constexpr std::chrono::milliseconds kTurn{160};
constexpr std::uint64_t kTicksToJudge = 15;  // of each core, and a tick is 10 ms

}  // namespace

int Scheduler::add(sim::Progress& vehicle) {
  const auto least = std::ranges::min_element(vehicles_, {}, &Vehicle::had);
  vehicles_.push_back({&vehicle, added_++ % cores_.size(),
                       least == vehicles_.end() ? link::WallClock::duration{} : least->had});
  vehicle.core.grant(sim::CoreGrant::kWait);
  changed_ = true;
  return cores_[vehicles_.back().place];
}

void Scheduler::remove(const sim::Progress& vehicle) {
  std::erase_if(vehicles_, [&](const Vehicle& listed) { return listed.progress == &vehicle; });
  changed_ = true;
}

void Scheduler::turn() {
  const link::WallClock::time_point now = link::WallClock::now();
  if (!std::exchange(changed_, false) && now - dealt_ < kTurn) return;
  for (Vehicle& vehicle : vehicles_) {
    if (vehicle.progress->core.granted()) vehicle.had += now - dealt_;
  }
  dealt_ = now;
  adapt_to_idleness();
  deal();
}

Scheduler::Ticks Scheduler::ticks() const {
  Ticks sum;
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    int core = 0;
    if (line[3] == ' ' || !(fields >> core) || !std::ranges::binary_search(cores_, core)) continue;
    std::uint64_t count = 0;
    for (int column = 0; column < 8 && fields >> count; ++column) {
      sum.all += count;
      if (column == 3 || column == 4) sum.idle += count;  // idle, and waiting for a disk
    }
  }
  return sum;
}

// A vehicle that waits for a slow disk or a slow program must not keep the others waiting too.
void Scheduler::adapt_to_idleness() {
  const Ticks now = ticks();
  const std::uint64_t all = now.all - ticks_.all;
  if (all < kTicksToJudge * cores_.size()) return;
  const std::uint64_t idle = now.idle - std::min(now.idle, ticks_.idle);
  ticks_ = now;
  if (idle * 25 > all) {
    extra_ = std::min(extra_ + std::max<std::size_t>(idle * cores_.size() / all, 1), vehicles_.size());
  } else if (idle * 100 < all) {
    extra_ /= 2;
  }
}

// Cores are not alike: one of them may serve all the disk's interrupts. So none keeps the same vehicle last.
void Scheduler::trade_places(std::span<Vehicle> running) {
  if (running.size() < 2) return;
  const auto elapsed = [](const Vehicle& vehicle) { return vehicle.progress->elapsed_ns.load(); };
  const auto [last, first] = std::ranges::minmax_element(running, {}, elapsed);
  if (elapsed(*last) > 0 && elapsed(*last) < elapsed(*first) - elapsed(*first) / 8)
    std::swap(last->place, first->place);
}

// Those who have had least go next, each on its last core if that is free.
void Scheduler::deal() {
  std::ranges::stable_sort(vehicles_, {}, &Vehicle::had);
  const std::span chosen = std::span(vehicles_).first(std::min(vehicles_.size(), cores_.size() + extra_));
  std::vector<int> sharers(cores_.size());
  std::vector<Vehicle*> displaced;
  for (Vehicle& vehicle : chosen) {
    if (sharers[vehicle.place] == 0) {
      sharers[vehicle.place] = 1;
    } else {
      displaced.push_back(&vehicle);
    }
  }
  for (Vehicle* vehicle : displaced) {
    vehicle->place = std::ranges::min_element(sharers) - sharers.begin();
    ++sharers[vehicle->place];
  }
  trade_places(chosen);
  for (std::size_t rank = 0; const Vehicle& vehicle : vehicles_) {
    vehicle.progress->core.grant(rank++ < chosen.size() ? cores_[vehicle.place] : sim::CoreGrant::kWait);
  }
}

}  // namespace kestrel::fleet
