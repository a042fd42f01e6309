// Finds the entries that were on no disk when the retention limit passed them. The disks cannot show that at
// the end of the run.
#pragma once

#include "verify/copies.hpp"

namespace kestrel::verify {

class Losses {
 public:
  using Position = record::Position;
  struct Loss {
    Position end = 0;
    Nanos at{};

    KESTREL_SAVED(end, at);
  };
  using ByFirst = std::map<Position, Loss>;

  // Call whenever a disk may have lost something, so that a loss has its true time. True if one is new. It
  // may yet turn out that an old disk has kept those entries.
  bool note(const Copies& copies, Nanos now);
  // Some accepted message is on no disk, by what the computers last said.
  [[nodiscard]] bool has_unheld() const { return !unheld_.empty(); }
  void on_replaced(NodeSet disks);
  // A disk was found with this limit. Its drop may not be in the record, after a kill or in one of 0.5.0.
  void on_found_limit(Position limit) { limit_ = std::max(limit_, limit); }
  void on_lacked(const record::Holding& lacked);
  // Returns what is now lost for good.
  ByFirst on_dropped(const record::Holding& dropped, const Copies& copies);

  KESTREL_SAVED(unheld_, passed_, limit_);

 private:
  ByFirst unheld_;
  // What the first disk to drop it has lacked. `real` has the disks that may still show it when they drop it
  // too, and `listed` one that has just said that it cannot.
  Copies passed_;
  Position limit_ = 0;  // the highest of any disk
};

}  // namespace kestrel::verify
