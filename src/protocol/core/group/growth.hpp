// An era that outgrows its positions takes the next number, long before it needs that.
//
// It is bound by the blocks of EraNumbers as a founding is. If the next block is not open, the era ends at
// the end of its own, and the next waits for a wide quorum.
#pragma once

#include "protocol/core/group/era_numbers.hpp"

namespace kestrel::protocol::core {

class Growth {
 public:
  // So many entries take longer than a sync, or than the news that one has failed.
  static constexpr Position kEntriesToSync = 4'096;

  static constexpr Era wanted_at(Position at) { return era_at(at + (Position{1} << (kEraShift - 1))); }

  // What a voter is to record. `disks`: of the view, that do not fail. None was admitted after `since`.
  Era number_at(const Plan& plan, Position at, int disks, Position since) {
    const EraNumbers numbers(plan);
    const Era next_block = numbers.next_block(era_at(at));
    if (disks >= numbers.wide() && at >= since + kEntriesToSync) open_block_ = next_block;
    if (numbers.block_of(wanted_at(at)) < next_block || open_block_ == next_block) return wanted_at(at);
    must_end_ = era_at(at + kEntriesToSync) == next_block;
    return era_at(at);
  }
  void on_log_lost() { must_end_ = false; }
  [[nodiscard]] bool must_end() const { return must_end_; }

 private:
  Era open_block_ = 0;
  bool must_end_ = false;
};

}  // namespace kestrel::protocol::core
