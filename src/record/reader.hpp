// Reads DIR/record.kr, in flat memory.
#pragma once

#include <array>
#include <filesystem>

#include "record/chunk_file.hpp"
#include "record/observer.hpp"

namespace kestrel::record {

struct Selection {
  bool history = true;
  bool attempts = true;
  // The record is read in whole chunks, so the observer also gets some of what lies just outside these.
  Nanos from = kLongAgo;
  Nanos to = kNever;
  // Classes are numbered as in this vehicle. By default, the record's latest.
  const vehicle::Vehicle* as_of = nullptr;
};

// Where a resumed run carries on: it adds a power_cycle fault at `at`, then a restart for each node.
struct ResumePoint {
  Nanos at{};
  // The power returns here: later than `at` by all that kills can have taken from the record.
  Nanos restart{};
  Lives lives{};
  // The last end of a part at which the nodes' clocks were recorded, or else time 0.
  Nanos last_end{};
  Nanos clock_at_last_end{};

  // When the power may return, if a disk was last written in that second. A backup of a running vehicle can
  // have disks that were copied long after its record.
  [[nodiscard]] Nanos restart_after(std::chrono::seconds date) const {
    return date > at ? std::max<Nanos>(restart, date + std::chrono::seconds(1)) : restart;
  }
};

// How much of the file is whole, and how far in bus time that reaches.
struct Extent {
  std::uintmax_t bytes = 0;
  Nanos to = kLongAgo;
  bool finished = false;  // it closes with the end of a run
};

class Reader {
 public:
  // Throws vehicle::InputError if there is no record, or it is damaged or of another version.
  explicit Reader(const std::filesystem::path& directory);

  [[nodiscard]] const RunInfo& info() const { return info_; }
  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }
  [[nodiscard]] Extent extent() const;
  void replay(Observer& observer, const Selection& selection = {}) const;
  [[nodiscard]] ResumePoint resume_point() const;

 private:
  friend class Playback;

  std::filesystem::path file_;
  RunInfo info_;
  std::vector<Part> parts_;
};

// A replay that goes one chunk at a time, so that its caller can read several records side by side.
class Playback {
 public:
  Playback(const Reader& reader, Observer& observer, const Selection& selection);
  // False once there is nothing more to pass on.
  bool step();

 private:
  const vehicle::Vehicle& vehicle_;
  Observer& observer_;
  Selection selection_;
  std::uintmax_t whole_;
  ChunkReader chunks_;
  std::vector<Attempt> attempts_;
  std::vector<int> classes_;  // of the part in hand, as the selection numbers them
};

}  // namespace kestrel::record
