#include "fleet/marshal.hpp"

#include <fmt/format.h>

#include "fleet/fleet.hpp"

namespace kestrel::fleet {
namespace {

// For a vehicle that does not move, and for an `inject` that does not finish.
constexpr std::chrono::seconds kStepPatience{5};
// Many programs may be loading at once.
constexpr std::chrono::seconds kLaunchPatience{60};
// Any more between two turns means that the whole fleet was stopped.
constexpr link::WallClock::duration kLongestWatch = std::chrono::milliseconds(200);

}  // namespace

void Marshal::turn() {
  const link::WallClock::time_point now = link::WallClock::now();
  const auto passed = std::min(now - std::exchange(last_turn_, now), kLongestWatch);
  for (std::size_t place = 0; place < watches_.size(); ++place) watch(place, passed);
  std::erase_if(moments_, [&](const Moment& one) { return now > one.lapses || one.asker.hung_up(); });
  set_limit();
}

void Marshal::watch(std::size_t place, link::WallClock::duration passed) {
  using Step = sim::Lockstep::State;
  const sim::Lockstep::Seat& seat = lockstep_.seat(place);
  Watch& seen = watches_[place];
  const std::uint32_t beats = seat.beats;
  seen.silence =
      std::exchange(seen.beats, beats) == beats ? seen.silence + passed : link::WallClock::duration{};
  if (seen.silence > (seat.state == Step::starting ? kLaunchPatience : kStepPatience))
    lockstep_.step_out(place);
  const double time_s = Seconds(seat.reached.load()).count();
  if (const std::uint32_t falls = seat.falls;
      std::exchange(seen.falls, falls) != falls && !std::exchange(seen.out, true))
    herald_(place, fmt::format("is held at {:.3f} s, and the lockstep goes on without it", time_s));
  if (seat.state == Step::in_step && std::exchange(seen.out, false))
    herald_(place, fmt::format("is in step again, by {:.3f} s", time_s));
}

void Marshal::grant_moment(link::Client client) {
  const Nanos at = lockstep_.halt();
  client.answer({.text = std::to_string(at.count())});
  moments_.push_back({std::move(client.channel), at, link::WallClock::now() + kStepPatience});
  set_limit();
}

void Marshal::set_limit() {
  lockstep_.set_limit(moments_.empty() ? kNever : std::ranges::min_element(moments_, {}, &Moment::at)->at);
}

shard::Json Marshal::summary() const {
  const auto micros = [](Nanos time) { return std::chrono::ceil<std::chrono::microseconds>(time).count(); };
  std::vector<std::string> fallen;
  for (std::size_t place = 0; place < watches_.size(); ++place) {
    if (lockstep_.seat(place).falls != 0) fallen.push_back(folder_name(place));
  }
  return {{"lockstep_us", micros(lockstep_.window())},
          {"worst_skew_us", micros(lockstep_.worst_skew())},
          {"out_of_step", fallen}};
}

}  // namespace kestrel::fleet
