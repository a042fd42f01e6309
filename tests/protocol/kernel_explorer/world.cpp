#include "world.hpp"

#include <algorithm>
#include <stdexcept>

namespace kestrel::explorer {

World::World(const Bounds& bounds)
    : bounds_(bounds), bench_{0, Voter(bounds.seats, 0, bounds.bids), Eras(bounds.seats, 0, bench_.voter)} {}

State World::first() {
  const Visit take = [this](const State& state) { look_at(state); };
  visit_ = &take;
  for (Seat seat = 0; seat < bounds_.seats; ++seat) {
    bench_ = {seat, bench_.voter, bench_.eras};
    boot();
    state_.computers[seat] = computers_.number(bench_);
  }
  Fact founding{.kind = Kind::founding, .round = {1, 0}};
  founding.backings.fill(1);
  if (!bounds_.new_disks) note(founding);
  state_.facts = next_.facts;
  state_.fact_count = next_.fact_count;
  for (Seat seat = 0; seat < bounds_.seats; ++seat) {
    begin(seat, "starts");
    if (!bounds_.new_disks) {
      if (seat != 0) bench_.eras.on_standing(0, {.nonce = bench_.life});
      bench_.eras.back(1, bench_.life);
      sync();
      for (Seat other = 0; other < bounds_.seats; ++other) {
        if (other != seat) bench_.eras.on_standing(other, bench_.eras.standing());
      }
      bench_.eras.on_founded(1, bench_.life);
      forget_standings();
      open({1, 1}, 0);
      sync();
    }
    end();
  }
  visit_ = nullptr;
  return state_;
}

void World::expand(const State& state, const Visit& visit) {
  look_at(state);
  visit_ = &visit;
  for (Seat seat = 0; seat < bounds_.seats; ++seat) {
    if (bounds_.rounds > 0) {
      vote(seat);
      follow(seat);
      request(seat);
    }
    if (bounds_.calls > 0) take_part_in_founding(seat);
    restart(seat);
  }
}

void World::look_at(const State& state) {
  state_ = state;
  for (Facts& of_kind : by_kind_) of_kind.clear();
  for (const std::uint16_t number : std::span(state_.facts).first(state_.fact_count)) {
    by_kind_[static_cast<int>(facts_[number].kind)].push_back(&facts_[number]);
  }
}

void World::begin(Seat seat, const char* action, std::optional<std::uint64_t> argument) {
  step_ = {seat, action, argument};
  bench_ = computer(seat);
  next_ = state_;
}

// A computer says all that it could, as soon as it could.
void World::end() {
  if (!bounds_.slow_disks) sync();
  if (bounds_.calls > 0)
    note({.kind = Kind::standing, .seat = bench_.seat, .standing = bench_.eras.standing()});
  speak_in_round();
  if (bench_ != computer(bench_.seat)) next_.computers[bench_.seat] = computers_.number(bench_);
  if (next_ != state_) (*visit_)(next_);
}

void World::note(const Fact& fact) {
  const std::uint32_t number = facts_.number(fact);
  const auto known = std::span(next_.facts).first(next_.fact_count);
  const auto place = std::ranges::lower_bound(known, number);
  if (place != known.end() && *place == number) return;
  if (known.size() == State::kMostFacts || number > UINT16_MAX)
    throw std::length_error("the bounds are too wide");
  std::shift_right(place, known.end() + 1, 1);
  *place = static_cast<std::uint16_t>(number);
  ++next_.fact_count;
}

void World::boot() {
  bench_.voter = Voter(bounds_.seats, bench_.seat, bounds_.bids);
  bench_.eras = Eras(bounds_.seats, bench_.seat, bench_.voter);
  bench_.open = {};
  bench_.eras.start(bench_.disk.era, bench_.disk.blank, ++bench_.life);
}

void World::restart(Seat seat) {
  if (seat >= bounds_.restless || total(&Computer::life) == bounds_.seats + bounds_.restarts) return;
  begin(seat, "restarts");
  boot();
  end();

  int others_harmed = 0;
  for (Seat other = 0; other < bounds_.seats; ++other)
    others_harmed += other != seat && computer(other).harmed();
  const Disk disk = computer(seat).disk;
  if (state_.disks_harmed == bounds_.disks || others_harmed == tolerated() || disk.era == 0) return;
  const auto restart_with = [&](const char* action, Disk found) {
    begin(seat, action, found.blank ? std::nullopt : std::optional(found.era));
    ++next_.disks_harmed;
    bench_.forgotten = std::max(bench_.forgotten, disk.era);
    bench_.emptied = found.blank;
    bench_.disk = found;
    boot();
    end();
  };
  restart_with("restarts with an empty disk", {});
  for (const Fact* said : facts(Kind::standing)) {
    if (said->seat == seat && said->standing.era < disk.era && !said->standing.blank)
      restart_with("restarts with an old disk of era", {said->standing.era, false});
  }
}

int World::total(Nonce Computer::*counter) const {
  Nonce sum = 0;
  for (Seat seat = 0; seat < bounds_.seats; ++seat) sum += computer(seat).*counter;
  return static_cast<int>(sum);
}

Era World::highest_era(Kind kind) const {
  Era highest = 0;
  for (const Fact* fact : facts(kind)) highest = std::max(highest, fact->round.era);
  return highest;
}

void World::for_each_hearing(Seat seat, const Facts& messages,
                             const std::function<void(const Facts&)>& use) const {
  Facts heard;
  const auto choose = [&](const auto& choose_next, Seat from) -> void {
    if (from == bounds_.seats) return use(heard);
    choose_next(choose_next, from + 1);
    if (from == seat || bounds_.stepwise) return;
    for (const Fact* message : messages) {
      if (message->seat != from) continue;
      heard.push_back(message);
      choose_next(choose_next, from + 1);
      heard.pop_back();
    }
  };
  choose(choose, 0);
}

}  // namespace kestrel::explorer
