// Results that are too large for the engine stay on the worker that made them, until they are fetched.
#pragma once

#include <future>
#include <list>

#include "pool/listing.hpp"
#include "pool/store.hpp"

namespace kestrel::pool {

// In a worker's folder. What a task moves there outlasts its job. Its name must begin with "JOB-".
inline constexpr const char* kShelf = "shelf";

// Of a file, in one answer.
inline constexpr std::size_t kPieceBytes = 512 << 10;

struct RemoteFolder {
  std::string machine;  // as its heartbeat names it
  std::string path;     // from the worker's folder, on its shelf or among a job's files
  Clock::duration patience = kLongestElection;  // for each request; it does not travel
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RemoteFolder, machine, path)

// What a folder was when it was shelved.
struct Seal {
  std::uint64_t bytes = 0;  // of all its files
  std::string sha256;       // of the list of their hashes
};
// Moves a task's folder to its place on the shelf. Returns once it is on the disk.
Seal shelve(const std::filesystem::path& folder, const std::filesystem::path& place);
// Keeps the task's Outcome with it. The worker offers that whenever its job is posted and lacks one.
void keep_outcome(const std::filesystem::path& place, std::string_view outcome);

// The machine has answered, but cannot give that folder as it was.
struct NotWhole : Unavailable {
  using Unavailable::Unavailable;
};

// Answers a question about a folder on the machine that has it, which saves copying it. It may throw.
using Inspect = std::function<std::string(const std::filesystem::path& folder, const std::string& question)>;

// The side of the machine that has the files. It answers only for the folders in `folder` that are `open`.
// It says nothing of a folder that it has never had, since another machine may have the same name.
class ShelfKeeper {
 public:
  ShelfKeeper(Connection& connection, const std::string& machine, std::filesystem::path folder,
              std::set<std::string> open, Inspect inspect = {});
  void answer_one(std::chrono::milliseconds patience);

 private:
  bool is_own(const std::filesystem::path& path);
  // Each takes a short while, however large the folder is.
  [[nodiscard]] std::string answer(const Json& request);
  void clear(const std::filesystem::path& folder);

  Connection& connection_;
  Subscription requests_;
  std::filesystem::path folder_;
  std::set<std::string> open_;
  Inspect inspect_;
  std::set<std::filesystem::path> own_;
  Lister lister_;
  std::list<std::future<void>> clearings_;
};

// Deletes what release_shelves() has given up, even if this machine was away at the time. That a job is no
// longer posted would not do, since the engine may only have forgotten it.
class ShelfSweeper {
 public:
  ShelfSweeper(Store store, const std::filesystem::path& folder) : store_(store), shelf_(folder / kShelf) {}
  void sweep();
  // See keep_outcome().
  void offer_outcomes(const std::vector<Posting>& postings);

 private:
  Store store_;
  std::filesystem::path shelf_;
  std::map<std::filesystem::path, std::uint64_t> items_;  // of the outcomes that it has read
};

// Whether a folder's machine answers for it, found out in the background. Its silence counts only while the
// servers answer, since it may be this machine that is cut off.
class Inquiry {
 public:
  Inquiry(Connection& connection, const std::string& job, const RemoteFolder& folder,
          Clock::duration patience);
  // Throws Unavailable until that is known.
  [[nodiscard]] bool is_answered() const;

 private:
  std::shared_future<bool> answered_;
  std::jthread asking_;
};

// These throw Unavailable.
// Of all the folder, or only of what is `within` one of its folders, if there is such a one.
Listing list_files(Connection& connection, const RemoteFolder& from, const std::string& within = "");
// Passes on the file's bytes from `offset` to its end, piece by piece.
void read_file(Connection& connection, const RemoteFolder& from, const std::string& file,
               std::uint64_t offset, const std::function<void(std::string_view)>& take);
std::string read_head(Connection& connection, const RemoteFolder& from, const std::string& file,
                      std::size_t bytes);
// Returns once the copies are on the disk, or between two files if they are no longer `wanted`. Throws
// InputError if one cannot be written.
void fetch_files(Connection& connection, const RemoteFolder& from, const Listing& files,
                 const std::filesystem::path& to_folder, const std::atomic<bool>& wanted = true);
// Copies a folder from the shelf, and throws NotWhole unless the copy is what was shelved.
void fetch_shelved(Connection& connection, const RemoteFolder& from, const Seal& seal,
                   const std::filesystem::path& to_folder);
// Likewise, but it copies nothing, and so judges only by size.
void require_size(Connection& connection, const RemoteFolder& folder, const Seal& seal);
std::string inspect(Connection& connection, const RemoteFolder& folder, const std::string& question);
// The folder stays, but its outcome is offered no more.
void decline_outcome(Connection& connection, const RemoteFolder& folder);
void clear_from_shelf(Connection& connection, const RemoteFolder& folder);
// Gives up all that a finished job has on any machine's shelf, apart from the folders whose paths begin so.
void release_shelves(Connection& connection, const std::string& job, const std::set<std::string>& wanted);
// Later gives up one of those too.
void release_from_shelves(Connection& connection, const std::string& job, const std::string& start);

}  // namespace kestrel::pool
