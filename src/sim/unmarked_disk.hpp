// A disk without a mark can only be held against what the record says was delivered.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "disk/agreed_log.hpp"
#include "record/observer.hpp"

namespace kestrel::sim {

// Entries of one era, with no wide hole among them.
struct Stretch {
  record::Position first = 0;
  record::Position last = 0;
  bool has_messages = false;
  // Its first message, since every run's first era lies at the same positions.
  record::Position sample_at = 0;
  std::uint64_t sample = 0;
};

std::vector<Stretch> stretches_on(const std::filesystem::path& disk);

// Where a run's log lies. Later eras start at random positions, so two copies of a run that were resumed
// separately differ in that, and never meet at a position.
class KnownEras final : public record::Observer {
 public:
  void on_part(const record::Part& part) override;
  void on_delivery(const record::Delivery& delivery) override;
  // Once the whole record has been read.
  [[nodiscard]] bool may_have(const Stretch& stretch) const;
  // False if the record has other bytes in its first message.
  [[nodiscard]] bool shares_sample(const Stretch& stretch) const;
  // Once one disk has shown where an era of a lost tail lies, the others must have it there too.
  void learn(const Stretch& stretch);
  // It may have come after the record was copied.
  [[nodiscard]] bool is_beyond(const Stretch& stretch) const;

 private:
  std::map<std::uint32_t, Stretch> delivered_;  // by era
  std::map<std::uint32_t, Stretch> learnt_;
  std::map<std::uint32_t, std::map<record::Position, std::uint64_t>> samples_;  // each era's first messages
  std::uint32_t latest_ = 0;
  std::deque<Nanos> cuts_;          // still to come: where a part's record may have lost its tail
  std::set<std::uint32_t> cut_in_;  // the latest era at each of those before
};

// Its calls throw vehicle::InputError if the disk is not of the record's log.
class UnmarkedDisk {
 public:
  UnmarkedDisk(const std::filesystem::path& disk, const vehicle::Vehicle& vehicle);

  void compare(record::Position position, const record::HistoryEntry& delivered);
  void finish(KnownEras& eras);

 private:
  void advance();
  [[noreturn]] void refuse(record::Position position, std::string_view what) const;

  std::filesystem::path disk_;
  const vehicle::Vehicle* vehicle_;
  disk::AgreedLog log_;
  std::optional<record::Position> position_;
  record::HistoryEntry entry_;
};

}  // namespace kestrel::sim
