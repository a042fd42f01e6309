// The fleet's side of --lockstep: it lets go of vehicles that are stuck, says who is out of step, and keeps
// the fleet from passing the moment that `kestrel inject` has chosen.
#pragma once

#include "link/acceptor.hpp"
#include "shard/ledger.hpp"
#include "sim/lockstep.hpp"

namespace kestrel::fleet {

// As the text of a request to inject, at a fleet's own address. The answer is a vehicle time in nanoseconds,
// which no vehicle passes until the connection closes. It is empty if the fleet is not in lockstep.
inline constexpr const char* kAskForMoment = "a moment";

class Marshal {
 public:
  // It is told a vehicle's place, and what has become of it.
  using Herald = std::function<void(std::size_t, const std::string&)>;

  Marshal(sim::Lockstep lockstep, std::size_t vehicles, Herald herald)
      : lockstep_(lockstep), herald_(std::move(herald)), watches_(vehicles) {}

  [[nodiscard]] const sim::Lockstep& lockstep() const { return lockstep_; }
  [[nodiscard]] bool is_out_of_step(std::size_t place) const { return watches_[place].out; }
  // Call often.
  void turn();
  void grant_moment(link::Client client);
  // What the fleet's summary gains.
  [[nodiscard]] shard::Json summary() const;

 private:
  struct Watch {
    std::uint32_t beats = 0;
    std::uint32_t falls = 0;
    link::WallClock::duration silence{};
    bool out = false;
  };
  struct Moment {
    link::Channel asker;
    Nanos at;
    link::WallClock::time_point lapses;
  };

  void watch(std::size_t place, link::WallClock::duration passed);
  void set_limit();

  sim::Lockstep lockstep_;
  Herald herald_;
  std::vector<Watch> watches_;
  std::vector<Moment> moments_;
  link::WallClock::time_point last_turn_ = link::WallClock::now();
};

}  // namespace kestrel::fleet
