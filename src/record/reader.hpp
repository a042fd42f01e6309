// Reads a run's record, in flat memory. To open it, or to find a window in it, takes the same time however
// long the run was.
#pragma once

#include <array>
#include <filesystem>

#include "record/observer.hpp"
#include "record/outline.hpp"

namespace kestrel::record {

// More than a killed part can have run on past its record, even if its machine lost power.
inline constexpr Nanos kPastAnyLoss = std::chrono::seconds(1);

// How much of the record is whole, and how far in bus time that reaches.
struct Extent {
  std::uintmax_t bytes = 0;  // of the newest volume
  Nanos to = kLongAgo;
  bool finished = false;  // it closes with the end of a run
  Volume volume = 0;
};

struct Selection {
  bool history = true;
  bool attempts = true;
  // The record is read in whole chunks, so the observer also gets some of what lies just outside these.
  Nanos from = kLongAgo;
  Nanos to = kNever;
  // Classes are numbered as in this vehicle. By default, the record's latest.
  const vehicle::Vehicle* as_of = nullptr;
  // Only what has been added since an earlier Reader gave this.
  Extent after{};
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
  SavedEnds saved_ends{};  // the checker has to fill these in

  // When the power may return, if a disk was last written in that second. A backup of a running vehicle can
  // have disks that were copied long after its record.
  [[nodiscard]] Nanos restart_after(std::chrono::seconds date) const {
    return date > at ? std::max<Nanos>(restart, date + std::chrono::seconds(1)) : restart;
  }
};

// It shows the record as it was when it was opened. To follow a live run, open it again.
class Reader {
 public:
  // Throws vehicle::InputError if there is no record, or it is damaged or of another version.
  explicit Reader(const std::filesystem::path& directory);

  [[nodiscard]] const RunInfo& info() const { return info_; }
  [[nodiscard]] const Outline& outline() const { return outline_; }
  [[nodiscard]] const std::vector<Part>& parts() const { return outline_.parts; }
  // What --keep has dropped. A replay adds what a live run has dropped before it could be read.
  [[nodiscard]] const std::vector<Gap>& gaps() const { return outline_.gaps; }
  [[nodiscard]] std::vector<Gap> gaps_between(Nanos from, Nanos to) const;
  [[nodiscard]] Extent extent() const;
  // False if that was cut short so early that an older volume stands in for it.
  [[nodiscard]] bool ends_in_record_file() const { return newest_.name() == kRecordFile; }
  // The latest time up to `at` from which a replay misses nothing of how things stood.
  [[nodiscard]] Nanos checkpoint_before(Nanos at) const;
  void replay(Observer& observer, const Selection& selection = {}) const;
  [[nodiscard]] ResumePoint resume_point() const;

 private:
  friend class Playback;

  void take_back_volumes();
  void note_uncopied_volumes();
  // That volume or, if it has been dropped, the next that has not.
  [[nodiscard]] std::pair<Volume, ChunkReader> open(Volume volume) const;
  // The one that holds that time, or would if it had not been dropped.
  [[nodiscard]] Volume volume_at(Nanos at) const;

  std::filesystem::path directory_;
  ChunkReader newest_;  // at its start
  mutable Outline outline_;
  RunInfo info_;
  Extent extent_;
  std::exception_ptr damage_;
};

// A replay that goes one chunk at a time, so that its caller can read several records side by side.
class Playback {
 public:
  Playback(const Reader& reader, Observer& observer, const Selection& selection);
  // False once there is nothing more to pass on.
  bool step();
  [[nodiscard]] Volume volume() const { return volume_; }
  // It has begun in a later volume than the first, and has yet to pass on how things stood there.
  [[nodiscard]] bool awaits_checkpoint() const { return volume_ != 0 && !has_checkpoint_; }

 private:
  void enter(Volume volume, bool follows);
  bool enter_next();
  void pass_on(const ChunkHeader& header);
  void pass_on_checkpoint();
  void take_outline();
  [[nodiscard]] bool is_start_of_run(const Lineage& lineage) const;
  void require_own(bool is_own) const;
  void take_vehicle(std::string_view info);

  const Reader& reader_;
  Observer& observer_;
  Selection selection_;
  Extent whole_;
  Volume volume_ = 0;
  std::optional<ChunkReader> chunks_;
  bool follows_ = false;  // the volume before this one has been read
  bool has_checkpoint_ = false;
  Nanos reached_ = kLongAgo;
  std::vector<Attempt> attempts_;
  std::string info_;          // of the part in hand
  vehicle::Vehicle running_;  // likewise
  std::vector<int> classes_;  // of that vehicle, as the selection numbers them
};

}  // namespace kestrel::record
