#pragma once

#include <utility>

#include "disk/medium.hpp"
#include "disk/range_set.hpp"

namespace kestrel::disk {

// Reads fail where they touch one stretch of one segment, or everywhere, or by turns.
class BadSectors final : public Medium {
 public:
  std::vector<SegmentId> segments() override { return sound->segments(); }
  std::size_t size(SegmentId segment) override { return sound->size(segment); }
  Buffer read(SegmentId segment, std::size_t offset, std::size_t size) override {
    const bool fails_now = std::exchange(bad_turns, bad_turns / 2) % 2 != 0;
    if (fails_now || all_bad || (segment == bad_segment && offset < bad.end && offset + size > bad.first))
      throw ReadError("bad sector");
    return sound->read(segment, offset, size);
  }
  bool write(SegmentId segment, std::size_t offset, std::span<const std::uint8_t> bytes) override {
    return sound->write(segment, offset, bytes);
  }
  void truncate(SegmentId segment, std::size_t size) override { sound->truncate(segment, size); }
  void remove(SegmentId segment) override { sound->remove(segment); }
  void begin_sync() override {}
  bool finish_sync() override { return true; }

  std::shared_ptr<Medium> sound = memory_medium();
  SegmentId bad_segment = 0;
  Range bad{};
  bool all_bad = false;
  unsigned bad_turns = 0;  // a bit for each of the next reads, from the lowest
};

// All of its newest segment.
inline std::shared_ptr<BadSectors> unreadable(const std::shared_ptr<Medium>& sound) {
  auto medium = std::make_shared<BadSectors>();
  medium->sound = sound;
  medium->bad_segment = sound->segments().back();
  medium->bad = {0, ~Position{0}};
  return medium;
}

}  // namespace kestrel::disk
