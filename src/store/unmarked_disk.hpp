// A disk without a mark can only be held against what the record says was delivered.
#pragma once

#include <map>
#include <set>

#include "disk/agreed_log.hpp"
#include "record/observer.hpp"

namespace kestrel::store {

// Entries of one era, with no wide hole among them.
struct Stretch {
  record::Position first = 0;
  record::Position last = 0;
  bool has_messages = false;
  // Its first message, since every run's first era lies at the same positions.
  record::Position sample_at = 0;
  std::uint64_t sample = 0;

  KESTREL_SAVED(first, last, has_messages, sample_at, sample);
};

std::vector<Stretch> stretches_on(const std::filesystem::path& disk);

// Entries at consecutive positions.
struct Piece {
  record::Position first = 0;
  record::Position end = 0;
  record::EntrySum sum{};

  void append(const record::HistoryEntry& entry) {
    sum.add(end, entry.hash_at(end));
    ++end;
  }
  bool operator==(const Piece&) const = default;
};

// All that can be read of a disk. No piece reaches across a cut.
std::vector<Piece> pieces_on(const std::filesystem::path& disk, const std::set<record::Position>& cuts);

// How far a disk's messages go. Unlike its stretches, that is known without reading it all.
struct Reach {
  std::size_t streams = 0;  // one more than the highest
  record::Position last = 0;
  record::Position retained_from = 0;
  std::int64_t date_s = 0;  // see disk::DiskLog::date
};

Reach reach_of(const std::filesystem::path& disk);

// Where a run's log lies. Later eras start at random positions, so two copies of a run that were resumed
// separately differ in that, and never meet at a position.
class KnownEras final : public record::Observer {
 public:
  void on_part(const record::Part& part) override;
  void on_checkpoint(const record::Checkpoint& checkpoint) override;
  void on_event(const record::Event& event) override;
  void on_holding(const record::Holding& holding) override;
  void on_fault(const record::Fault& fault) override;
  void on_delivery(const record::Delivery& delivery) override;
  void fill(record::Checkpoint& checkpoint) const;

  // The first that was accepted in the last part that accepted anything.
  [[nodiscard]] std::optional<record::Position> first_accept_of_part() const { return part_accept_; }
  // The last that was accepted, unless a disk has been harmed since.
  [[nodiscard]] std::optional<record::Position> last_safe_accept() const { return safe_accept_; }
  [[nodiscard]] Nanos last_delivery() const { return last_delivery_; }
  // Once the whole record has been read.
  [[nodiscard]] bool may_have(const Stretch& stretch) const;
  // It lies past all that was delivered in its era, and no lost tail explains that.
  [[nodiscard]] bool is_past_its_era(record::Position position) const;
  // False if the record has other bytes in its first message.
  [[nodiscard]] bool shares_sample(const Stretch& stretch) const;
  // Once one disk has shown where an era of a lost tail lies, the others must have it there too.
  void learn(const Stretch& stretch);
  // It may have come after the record was copied.
  [[nodiscard]] bool is_beyond(const Stretch& stretch) const;
  // Whether a disk that has served so many of this run's `parts` holds what the record rules out. A backup
  // that is unpacked over a disk brings its mark back, and leaves the newer segments.
  [[nodiscard]] bool rules_out(std::size_t parts, const Reach& reach, const vehicle::Vehicle& vehicle) const;
  // A record that breaks off may be a copy, whose original has flown on with the same marks.
  [[nodiscard]] bool is_of_an_original(std::size_t parts, const Reach& reach) const;
  // Whether a disk has dropped all that the record has, which no lost tail explains. The other computers
  // would take its limit over, and drop the whole log.
  [[nodiscard]] bool is_all_dropped(record::Position retained_from, const vehicle::Vehicle& vehicle) const;

  // A reader tells of all the parts, wherever it begins.
  KESTREL_SAVED_EXCEPT((learnt_, open_ends_, killed_at_, unfinished_), delivered_, samples_, latest_,
                       forgotten_, cut_in_, sequels_, last_delivery_, part_accept_, safe_accept_, new_part_);

 private:
  // How the run went on after its record had broken off.
  struct Sequel {
    record::Position end = 0;  // of what the record had until then
    Nanos began = kNever;      // with its first delivery, after the last write to any disk that it had
    std::uint32_t era = 0;     // of that

    KESTREL_SAVED(end, began, era);
  };

  [[nodiscard]] record::Position end() const {
    return delivered_.empty() ? 0 : delivered_.at(latest_).last + 1;
  }
  [[nodiscard]] Nanos killed_at(std::size_t parts) const {
    return killed_at_.contains(parts) ? killed_at_.at(parts) : kLongAgo;
  }
  [[nodiscard]] bool lost_tail_after(std::uint32_t era) const;

  std::map<std::uint32_t, Stretch> delivered_;  // by era
  std::map<std::uint32_t, Stretch> learnt_;
  std::map<std::uint32_t, std::map<record::Position, std::uint64_t>> samples_;  // each era's first messages
  std::uint32_t latest_ = 0;
  std::uint32_t forgotten_ = 0;             // the eras after the first and up to this one
  std::set<Nanos> open_ends_;               // of parts that were killed, and where a part's info was amended
  std::set<std::uint32_t> cut_in_;          // the latest era wherever a resume followed a kill
  std::map<std::size_t, Nanos> killed_at_;  // by the length of the part's lineage
  std::map<Nanos, Sequel> sequels_;         // by those times
  Nanos last_delivery_ = kLongAgo;
  bool unfinished_ = false;  // the last part
  std::optional<record::Position> part_accept_;
  std::optional<record::Position> safe_accept_;
  bool new_part_ = true;
};

// Its calls throw vehicle::InputError if the disk is not of the record's log.
class UnmarkedDisk {
 public:
  UnmarkedDisk(const std::filesystem::path& disk, const vehicle::Vehicle& vehicle);

  void compare(record::Position position, const record::HistoryEntry& delivered);
  void finish(KnownEras& eras);
  [[nodiscard]] const std::filesystem::path& folder() const { return disk_; }

 private:
  void advance();
  [[noreturn]] void refuse(record::Position position, std::string_view what) const;

  std::filesystem::path disk_;
  const vehicle::Vehicle* vehicle_;
  disk::AgreedLog log_;
  std::optional<record::Position> position_;
  record::HistoryEntry entry_;
  std::vector<Stretch> stretches_;  // so far
};

// Holds some against a record as it is replayed. Its calls throw likewise.
class UnmarkedDisks final : public record::Observer {
 public:
  void add(const std::filesystem::path& disk, const vehicle::Vehicle& vehicle) {
    disks_.emplace_back(disk, vehicle);
  }
  // One whose marks vouch for where its entries lie, but not for what they are.
  void add_for_entries(const std::filesystem::path& disk, const vehicle::Vehicle& vehicle) {
    marked_.emplace_back(disk, vehicle);
  }
  void on_part(const record::Part& part) override { eras.on_part(part); }
  void on_checkpoint(const record::Checkpoint& checkpoint) override { eras.on_checkpoint(checkpoint); }
  void on_event(const record::Event& event) override { eras.on_event(event); }
  void on_holding(const record::Holding& holding) override { eras.on_holding(holding); }
  void on_fault(const record::Fault& fault) override { eras.on_fault(fault); }
  void on_delivery(const record::Delivery& delivery) override;
  void finish();
  [[nodiscard]] bool empty() const { return disks_.empty() && marked_.empty(); }

  KnownEras eras;

 private:
  void compare_with_each_other() const;

  std::vector<UnmarkedDisk> disks_;
  std::vector<UnmarkedDisk> marked_;
};

}  // namespace kestrel::store
