// The folder that a run writes to. One that holds anything else is never touched.
#pragma once

#include <filesystem>
#include <string_view>

#include "link/supervisor.hpp"
#include "os/file_lock.hpp"

namespace kestrel::store {

inline constexpr const char* kJournalFile = "injections.jsonl";

// Creates the folder or takes an empty one, and marks it as a `kind` ("run", "fleet") of ours. Throws
// vehicle::InputError unless it is that already.
void claim_folder(const std::filesystem::path& folder, std::string_view kind);
// Likewise, but if nothing has been put in the folder by its end, it removes what it made.
class Claim {
 public:
  Claim(const std::filesystem::path& folder, std::string_view kind);
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim();
  void keep() {
    made_mark_.clear();
    made_folders_.clear();
  }

 private:
  Claim() = default;

  std::filesystem::path made_mark_;
  std::vector<std::filesystem::path> made_folders_;  // the innermost first
};
// By its mark, or else by what it holds, since many ways of copying leave hidden files out.
bool is_folder_of(const std::filesystem::path& folder, std::string_view kind);
// The file that says so, and the means to take over a folder that is not empty.
std::filesystem::path mark_of(const std::filesystem::path& folder, std::string_view kind);
void mark_folder(const std::filesystem::path& folder, std::string_view kind);
// Unless it holds more than that file.
void remove_if_vacant(const std::filesystem::path& folder, std::string_view kind);

// Keeps others out of a claimed folder for as long as it is held, by this process or one forked from it.
// Throws vehicle::InputError if another has it.
using os::Sharing;
[[nodiscard]] os::FileLock lock_folder(const std::filesystem::path& folder, std::string_view kind,
                                       Sharing sharing = Sharing::alone);
// Empty if another has it.
[[nodiscard]] os::FileLock try_lock(const std::filesystem::path& folder, std::string_view kind,
                                    Sharing sharing);
[[noreturn]] void refuse_busy(const std::filesystem::path& folder);
// Throws if these computers' disks could not be synced or locked there.
void require_fit_for_disks(const std::filesystem::path& folder, NodeSet computers);
// Throws vehicle::InputError if a resumed run would have no room there to begin.
void require_room(const std::filesystem::path& folder);

std::string random_word();
// DIR/id names the log that the folder is for. Empty if there is none.
std::string read_id(const std::filesystem::path& folder);
void write_id(const std::filesystem::path& folder, const std::string& id);

// DIR/pids.json, replaced in one step.
void write_pids(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle,
                const link::Supervisor::Pids& pids, pid_t plant);
void remove_pids(const std::filesystem::path& folder);

// KESTREL_TOKEN, or else a resumed run's in DIR/token, or else a new one.
std::string token_for(const std::filesystem::path& folder, bool resume);
// Puts a new one in DIR/token.
void keep_token(const std::filesystem::path& folder, const std::string& token);

}  // namespace kestrel::store
