// What a fleet finds in its folder.
#pragma once

#include "fleet/fleet.hpp"

namespace kestrel::fleet {

// The items that have a folder, rising.
std::set<std::uint64_t> items_in(const std::filesystem::path& folder);

// If a command was killed as it set aside the run, fleet or launcher's disks at that path, this undoes that.
void take_back_moves(const std::filesystem::path& path);

// Throws vehicle::InputError unless every one of these vehicles can start or be resumed. Changes nothing.
void admit_all(const Spec& spec, std::span<const std::uint64_t> items);

// Which resume their next part is, by their records.
shard::Resumes next_resume(const Spec& spec, std::span<const std::uint64_t> items);

// Remembers for next_resume() which of these vehicles begin at a resume.
void note_newcomers(const Spec& spec, std::span<const std::uint64_t> items);

// Moves to DIR/earlier/NNN whatever could pass for a result of the fleet that is to run these vehicles.
// Returns that folder, if one was needed.
std::filesystem::path set_aside(const Spec& spec, std::span<const std::uint64_t> items);
// Undoes that for a new fleet, only if none of its vehicles has begun, and says whether.
[[nodiscard]] bool bring_back(const Spec& spec, const std::filesystem::path& shelf);

// What a resume withdraws before its vehicles start, any of which may yet be refused.
class EarlierVerdicts {
 public:
  EarlierVerdicts(const Spec& spec, std::span<const std::uint64_t> items);
  // Does so only if none of those vehicles has begun a part, and says whether. `shelf` is set_aside()'s.
  [[nodiscard]] bool put_back(const std::filesystem::path& shelf) const;

 private:
  struct Verdicts {
    std::map<std::filesystem::path, std::string> files;
    std::map<std::filesystem::path, std::uintmax_t> records;  // the sizes of those that they judge

    void keep(const std::filesystem::path& file);
    void judge(const std::filesystem::path& run);
    [[nodiscard]] bool still_hold() const;
    void put_back() const;
  };

  std::filesystem::path folder_;
  Verdicts vehicles_;
  Verdicts fleet_;  // which other shards may have outdated
};

}  // namespace kestrel::fleet
