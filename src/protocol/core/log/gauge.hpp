// The two figures that tell a user whether a disk may be replaced. Neither is 0 until rounds of lists have
// covered the whole log, with nothing changing meanwhile.
#pragma once

#include "protocol/core/log/frontier.hpp"
#include "protocol/core/log/holdings.hpp"

namespace kestrel::protocol::core {

class Gauge {
 public:
  // What a round has shown.
  struct Finding {
    bool last = false;     // its window reaches the end of the log
    bool settled = false;  // no disk lacks anything there, and no hole is still to be closed
  };

  Gauge(const Context& context, const Frontier& frontier, const Holdings& table)
      : context_(context), frontier_(frontier), table_(table) {}

  // A disk has come, gone or lost something.
  void on_change() { sound_ = known_ = false; }
  // Before the table's window moves there. `filled`: a round has ended in the present one.
  void on_window(Position from, bool filled);
  // `end`: of the confirmed entries, if this computer follows a group.
  void on_call(std::optional<Position> end);
  // `whole`: every computer of the group is among those that have `answered`.
  Finding on_round(SeatSet answered, bool whole);
  // Copying lowers each figure, but only a round brings it to 0.
  void on_copied();

  [[nodiscard]] bool known() const { return known_; }
  [[nodiscard]] Shortfall shortfall() const { return known_ ? shown_ : at_least_one(shown_); }

 private:
  struct Count {
    Shortfall shortfall;
    Position reach = 0;
    bool may_lack = false;  // entries that only an absent computer holds
    bool unclosed = false;  // a hole
  };

  [[nodiscard]] Count count(bool by_syncs) const;

  const Context& context_;
  const Frontier& frontier_;
  const Holdings& table_;
  Position safe_ = 0;     // as the round was called
  Position settled_ = 0;  // and as the one before was. Every disk has had time to sync that.
  Position end_ = 0;
  Shortfall before_;   // in the earlier windows
  Shortfall counted_;  // with this one
  Shortfall shown_;
  SeatSet answered_ = 0;
  bool sound_ = false;  // nothing has changed since the first window was called, and none was left out
  bool known_ = false;  // and the last has been counted
};

}  // namespace kestrel::protocol::core
