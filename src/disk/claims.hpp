// What a disk offers of a range below its retention limit that no disk covers.
//
// It has every entry there but those that a safe message has superseded. Any of them may never have been
// accepted, and may be on no other disk, so none takes another's place. Claims are kept only in memory. The
// entries outlast a restart, and are then claimed again unless another disk has come to cover their place.
#pragma once

#include "disk/block.hpp"

namespace kestrel::disk {

class Claims {
 public:
  void add(const RangeSet& ranges) { ranges_.add(ranges); }
  void add(StreamId stream, Position position) {
    ranges_.add({position, position + 1});
    messages_[position] = stream;
  }
  // Returns the highest of each stream that it had there.
  Latest remove(const RangeSet& ranges) {
    Latest found;
    if (ranges_.empty()) return found;
    ranges_ = ranges_.without(ranges);
    for (const Range& range : ranges.ranges()) {
      auto one = messages_.lower_bound(range.first);
      for (; one != messages_.end() && one->first < range.end; one = messages_.erase(one))
        found.note(one->second, one->first);
    }
    return found;
  }

  [[nodiscard]] const RangeSet& ranges() const { return ranges_; }
  [[nodiscard]] const std::map<Position, StreamId>& messages() const { return messages_; }

 private:
  RangeSet ranges_;
  std::map<Position, StreamId> messages_;
};

}  // namespace kestrel::disk
