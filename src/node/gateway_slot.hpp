// What the two jobs of a gateway share. Freestanding.
#pragma once

#include "node/application.hpp"
#include "node/reading_lane.hpp"

namespace kestrel::node {

using vehicle::SegmentReport;

// For so many of the reports' intervals a gateway leaves frames to the other, which knows more of them. That
// one takes over within one interval, and may need two gaps to tell of them all.
inline constexpr int kIntervalsForTheOther = 4;

// The newest command of an identifier, if it has `repeat`.
struct SetPoint {
  // If another frame overwrites it, one of the two gateways is out of the group and does not know. Only the
  // other can get a report delivered, so a report comes before a restoration.
  enum class State : std::uint8_t { in_place, overwritten, reported, to_restore };

  can::Frame frame{};
  Position position = 0;
  State state = State::in_place;
  bool told = false;  // the log has its fate
};

// A gateway's own readings that it has not seen delivered.
struct UnderWay {
  int count = 0;
  Nanos since = kNever;  // none of their frames came before that
};

// What a gateway keeps for each of its segment's mappings.
struct GatewaySlot {
  ReadingLane readings;
  LossCount in_doubt;             // given up while it did not see the log: see Absence
  LossCount telling;              // in its last report
  LossCount unseen_telling;       // in one that was under way when it stood down
  std::uint32_t of_silences = 0;  // taken from `in_doubt` for those of the other gateway
  std::uint32_t guessed = 0;      // see Guesses
  Position delivered_at = 0;      // the last reading
  Nanos lost_since = kNever;
  Nanos gap_at = kLongAgo;   // its last report of one
  UnderWay under_way;        // in this membership, and not refused
  UnderWay unseen;           // in earlier ones
  int open = 0;              // its readings that have no outcome
  int open_of_the_past = 0;  // among those
  bool has_refused = false;  // among its lost frames, so the other gateway still holds that one
  Serial next_serial = 0;
  Serial first_of_membership = 0;
  std::optional<SetPoint> set_point;

  // It submitted that reading before it last stood down.
  [[nodiscard]] bool is_of_the_past(Serial n) const {
    return static_cast<std::int32_t>(n - first_of_membership) < 0;
  }
  void stand_down() {
    if (under_way.count != 0)
      unseen = {unseen.count + under_way.count, std::min(unseen.since, under_way.since)};
    under_way = {};
    open_of_the_past = open;
    first_of_membership = next_serial;
  }
  void give_up_unseen(int count) {
    count = std::min(count, unseen.count);
    in_doubt.add(LossCount::unknown(count, unseen.since));
    if ((unseen.count -= count) == 0) unseen = {};
  }
  void take_back_unseen_gap() {
    in_doubt.add(unseen_telling.take_all_but_own());
    readings.lost.add(std::exchange(unseen_telling, {}));
  }
  // The outcome of an unseen one may come only after further absences.
  void on_outcome(Serial n) {
    --open;
    open_of_the_past -= is_of_the_past(n) ? 1 : 0;
    unseen.count = std::min(unseen.count, open_of_the_past);
    if (unseen.count == 0) unseen = {};
  }
};

// A report that one of the jobs wants to make, at that time or later.
struct Wish {
  SegmentReport report{};
  Nanos from = kNever;
};

// How a gateway stands.
struct Standing {
  Nanos now{};
  Position seen = 0;         // the last position that it has delivered
  bool paired = false;       // the other gateway is in the view
  bool caught_up = true;     // no frame from before its last delivery is still in the controller's queue
  bool in_group = true;      // the log has moved too lately for it to have been replaced
  bool sure = true;          // and has since its last stall
  bool going = false;        // it leaves, or is being switched off
  bool holds_back = false;   // and only its work as a gateway keeps it, so it begins nothing new
  Nanos last_call = kNever;  // by then every frame must have been submitted, or counted as lost
  Nanos run_ends = kNever;   // the same, if it is the other gateway's last call too
  Nanos rested_at{};         // its reports have their whole burst again
  bool may_report = true;    // a report would go at once
};

}  // namespace kestrel::node
