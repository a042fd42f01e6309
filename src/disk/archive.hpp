// The index of what a medium holds, and reads through it. Its memory is a few words a segment.
#pragma once

#include <deque>

#include "disk/block.hpp"

namespace kestrel::disk {

struct BlockPlace {
  Range range;
  std::size_t offset = 0;
  std::size_t size = 0;
};

// A segment's intact blocks.
struct SegmentIndex {
  SegmentId id = 0;
  Summary summary;
  std::vector<BlockPlace> places;
  std::size_t size = 0;   // in bytes, damage included
  bool given_up = false;  // it has too much damage to search, so nothing written after that would be found

  void add(const Run& run, std::size_t offset, std::size_t bytes);
};

// Consecutive intact blocks, as they were read or written.
struct Extent {
  SegmentId segment = 0;
  std::size_t offset = 0;
  Buffer bytes{};
};

// Adds to the last extent if the bytes follow on from it.
void append(std::vector<Extent>& extents, SegmentId segment, std::size_t offset, ByteSpan bytes);

class Archive {
 public:
  // Checks every block of the newest segments. Older ones are taken at their summary's word until they are
  // read or scrubbed. Adds those of the last two segments to `newest`, if given. Throws VersionError.
  explicit Archive(Medium& medium, std::vector<Extent>* newest = nullptr);

  // The highest stamp, and all positions held, as of the last damage found.
  [[nodiscard]] const Summary& contents() const { return contents_; }
  // Rises whenever positions turn out to be lost.
  [[nodiscard]] std::uint64_t losses() const { return losses_; }
  [[nodiscard]] bool found_blocks() const { return found_blocks_; }
  // The intact block that holds a position, or null. Valid until the next call.
  const Run* find(Position position);
  // Checks one more segment, taking them in turn.
  void scrub();

  // The segment that new blocks go to.
  [[nodiscard]] const SegmentIndex& tail() const { return tail_; }
  void extend_tail(const Stamp& stamp, const Run& run, std::size_t bytes);
  void start_next_tail();
  void remove_segments_below(Position position);

 private:
  SegmentIndex scan(SegmentId id, std::size_t limit = SIZE_MAX, std::vector<Extent>* blocks = nullptr);
  const SegmentIndex& index_of(SegmentId id);
  bool load(const SegmentIndex& index, Position position);
  void recheck(SegmentId id);
  void total_up();

  struct Sealed {
    RangeSet held;
    bool damaged = false;  // so its summary claims too much
  };

  Medium& medium_;
  std::map<SegmentId, Sealed> sealed_;
  SegmentIndex tail_;
  Summary contents_;
  std::deque<SegmentIndex> recent_;  // of sealed segments
  Run loaded_;
  std::size_t scrubs_ = 0;
  std::uint64_t losses_ = 0;
  bool found_blocks_ = false;
};

}  // namespace kestrel::disk
