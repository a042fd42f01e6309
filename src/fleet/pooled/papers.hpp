// DIR/pool, on the submitter's machine: all that is known there of a fleet that is on the pool, or whose
// records still are.
#pragma once

#include "fleet/pooled/messages.hpp"
#include "os/file_lock.hpp"
#include "os/held_folder.hpp"

namespace kestrel::fleet::pooled {

inline std::filesystem::path papers_in(const std::filesystem::path& folder) { return folder / "pool"; }
bool is_on_pool(const std::filesystem::path& folder);
// And its command has yet to give a verdict.
bool is_unfinished(const std::filesystem::path& folder);

// By item, for the vehicles that a resume carries on: words that change if the run is changed.
using Stamps = std::map<std::uint64_t, std::string>;

struct Charter {
  std::string job;
  std::string nonce;   // in the job's plan, so that two folders never share a fleet
  std::string folder;  // as the first command named it
  std::uint64_t vehicles = 0;
  bool standby = false;
  Stamps resumed{};
  std::string earlier{};  // from the fleet's folder: where their runs are set aside
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Charter, job, nonce, folder, vehicles, standby, resumed, earlier)

// Throws InputError.
Charter read_charter(const std::filesystem::path& folder);

// The job as it was first submitted, so that its command can follow it, and send it again, after any edit.
struct Submitted {
  pool::Job job;
  std::string command;  // a hash of its words
};
// Empty if 0.6.0 submitted it.
std::optional<Submitted> read_submitted(const std::filesystem::path& folder);
void write_submitted(const std::filesystem::path& folder, const Submitted& submitted);
// See pool::contents_of().
inline std::filesystem::path file_copies_in(const std::filesystem::path& papers) { return papers / "files"; }

// The first copies the job's files, before anything in the folder is set aside. The second makes the papers
// of them in one step.
void draft_papers(const std::filesystem::path& folder, const pool::Job& job);
void write_papers(const std::filesystem::path& folder, const Charter& charter, const Submitted& submitted);

// Likewise, in place of papers that have nothing in their logbooks.
void replace_papers(const std::filesystem::path& folder, const Charter& charter, const Submitted& submitted);

// A new folder beside the papers, which may go while a Mirror is still being read. Any that nobody holds are
// removed, now and with the papers.
std::pair<std::filesystem::path, os::FileLock> claim_mirror_folder(const std::filesystem::path& folder);

void remove_papers(const std::filesystem::path& folder);

// Of the vehicles in flight, by item, for when the pool has forgotten how far they had come.
using Deeds = std::map<std::uint64_t, Deed>;
Deeds read_deeds(const std::filesystem::path& folder);
void write_deeds(const std::filesystem::path& folder, const Deeds& deeds);

struct Logbook {
  Journal journal;
  std::optional<Landing> landing;
  std::string failure{};              // once any command has shown one
  std::optional<Landing> stranded{};  // one whose folder could not be taken, but may still be whole

  // Takes over the pool's, if this folder is from before some of it. False if the two have parted.
  bool reconcile(const Journal& theirs) {
    if (begins_with(theirs, journal)) journal = theirs;
    return begins_with(journal, theirs);
  }
  [[nodiscard]] bool is_stopped() const { return std::ranges::count(journal, kStop, &Injection::fault) != 0; }
};

// Throws InputError if it is damaged.
Logbook read_logbook(const std::filesystem::path& folder, std::uint64_t item);

// No other process changes the logbook meanwhile. So an injection is never added to a vehicle that has
// landed.
class OpenLogbook : public Logbook {
 public:
  OpenLogbook(const std::filesystem::path& folder, std::uint64_t item);
  // Returns once it is on the disk.
  void save() const;

 private:
  os::HeldFolder folder_;
  std::filesystem::path file_;
  os::FileLock lock_;
};

}  // namespace kestrel::fleet::pooled
