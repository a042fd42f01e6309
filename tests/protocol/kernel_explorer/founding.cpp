// The steps that found an era, and the two things that must hold of it.
#include "world.hpp"

namespace kestrel::explorer {

void World::take_part_in_founding(Seat seat) {
  const Facts& standings = facts(Kind::standing);
  const Computer& self = computer(seat);
  if (seat < bounds_.restless && static_cast<int>(facts(Kind::call).size()) < bounds_.calls)
    for_each_hearing(seat, standings, [&](const Facts& heard) { call(seat, heard); });
  if (self.eras.backers() != 0)
    for_each_hearing(seat, standings, [&](const Facts& heard) { found(seat, heard); });

  for (const Fact* fact : facts(Kind::call)) {
    if (fact->seat == seat) continue;
    begin(seat, "backs era", fact->round.era);
    bench_.eras.on_standing(fact->seat, fact->standing);
    if (!bench_.eras.back(fact->round.era, bench_.life)) continue;
    forget_standings();
    end();
  }
  if (bounds_.slow_disks) {
    begin(seat, "syncs its disk");
    sync();
    end();
    begin(seat, "hears of an earlier sync, of era", self.disk.era);
    bench_.eras.on_recorded(self.disk.era);
    end();
  }
  // A failure at any other moment only holds a call back.
  if (seat < bounds_.failing && self.eras.needs_disk() && !self.eras.standing().backs) {
    begin(seat, "finds its disk failing");
    bench_.eras.on_disk_failed();
    end();
  }
  if (!bounds_.stepwise) return;
  for (const Fact* fact : standings) {
    if (fact->seat == seat) continue;
    begin(seat, "hears a standing from seat", fact->seat);
    bench_.eras.on_standing(fact->seat, fact->standing);
    end();
  }
}

void World::call(Seat seat, const Facts& standings) {
  begin(seat, "calls era");
  const SeatSet present = hear(standings);
  if (!within_limits() || !bench_.eras.call(present, bench_.life)) return;
  const Era era = bench_.eras.standing().era;
  step_.argument = era;
  note({.kind = Kind::call,
        .seat = seat,
        .round = {era, 0},
        .standing = bench_.eras.standing(),
        .founded_before = highest_era(Kind::founding)});
  forget_standings();
  end();
}

void World::found(Seat seat, const Facts& standings) {
  const Era era = computer(seat).eras.standing().era;
  begin(seat, "founds era", era);
  hear(standings);
  const SeatSet backers = bench_.eras.backers();
  if (!bench_.eras.enough(backers) || !within_limits()) return;

  for (const Fact* fact : facts(Kind::founding)) {
    if (fact->round.era == era) fail("an era was founded twice");
  }
  // Calls that overlap may succeed in either order. decide() checks that only the higher one goes on.
  for (const Fact* fact : facts(Kind::call)) {
    if (fact->round.era == era && fact->standing.nonce == bench_.life && fact->founded_before > era)
      fail("an era was founded below an earlier one");
  }
  Fact founding{.kind = Kind::founding, .round = {era, 0}};
  for (Seat backer = 0; backer < bounds_.seats; ++backer) {
    if ((backers & seat_bit(backer)) != 0) founding.backings[backer] = bench_.eras.standing(backer).nonce;
  }
  note(founding);
  bench_.eras.on_founded(era, bench_.life);
  if (era > bench_.open.era) open({era, 1}, seat);
  forget_standings();
  end();
}

// A harmed disk counts as whole again at the earliest moment that could be claimed.
void World::sync() {
  const Standing& standing = bench_.eras.standing();
  if (!standing.blank || bench_.eras.needs_disk()) bench_.disk = {standing.era, false};
  if (!standing.blank && (standing.era >= bench_.forgotten || bench_.voter.votes())) {
    bench_.forgotten = 0;
    bench_.emptied = false;
  }
  bench_.eras.on_recorded(bench_.disk.era);
}

SeatSet World::hear(const Facts& standings) {
  for (const Fact* fact : standings) bench_.eras.on_standing(fact->seat, fact->standing);
  SeatSet present = 0;
  for (Seat seat = 0; seat < bounds_.seats; ++seat) {
    if (bench_.eras.standing(seat) != Standing{}) present |= seat_bit(seat);
  }
  return present;
}

// They can all be heard again, and would only tell equal states apart.
void World::forget_standings() {
  for (Seat seat = 0; seat < bounds_.seats && !bounds_.stepwise; ++seat) {
    if (seat != bench_.seat) bench_.eras.on_standing(seat, {});
  }
}

// "A restart of the whole group finds at most f computers missing or on an old disk." A computer is missing
// if the founder has not heard how it stands now. Until a disk is harmed, not even that is assumed.
bool World::within_limits() const {
  if (state_.disks_harmed == 0) return true;
  int doubtful = 0;
  for (Seat seat = 0; seat < bounds_.seats; ++seat) {
    doubtful += computer(seat).on_old_disk() || bench_.eras.standing(seat) != computer(seat).eras.standing();
  }
  return doubtful <= tolerated();
}

}  // namespace kestrel::explorer
