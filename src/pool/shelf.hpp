// Results that are too large for the engine stay on the worker that made them, until they are fetched.
#pragma once

#include "pool/store.hpp"

namespace kestrel::pool {

// In a worker's folder. What a task moves there outlasts its job. Its name must begin with "JOB-".
inline constexpr const char* kShelf = "shelf";

struct RemoteFolder {
  std::string machine;  // as its heartbeat names it
  std::string path;     // from the worker's folder, on its shelf or among a job's files
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RemoteFolder, machine, path)

// Moves a task's folder to its place on the shelf. Returns its files' bytes, once they are on the disk.
std::uint64_t shelve(const std::filesystem::path& folder, const std::filesystem::path& place);

// Answers a question about a folder on the machine that has it, which saves copying it. It may throw.
using Inspect = std::function<std::string(const std::filesystem::path& folder, const std::string& question)>;

// The side of the machine that has the files. It answers only for the folders in `folder` that are `open`.
class ShelfKeeper {
 public:
  ShelfKeeper(Connection& connection, const std::string& machine, std::filesystem::path folder,
              std::set<std::string> open, Inspect inspect = {});
  void answer_one(std::chrono::milliseconds patience);

 private:
  [[nodiscard]] std::string answer(const Json& request) const;

  Connection& connection_;
  Subscription requests_;
  std::filesystem::path folder_;
  std::set<std::string> open_;
  Inspect inspect_;
};

// Deletes what release_shelves() has given up, even if this machine was away at the time. That a job is no
// longer posted would not do, since the engine may only have forgotten it.
class ShelfSweeper {
 public:
  ShelfSweeper(Store store, const std::filesystem::path& folder) : store_(store), shelf_(folder / kShelf) {}
  void sweep();

 private:
  Store store_;
  std::filesystem::path shelf_;
  std::set<std::string> wanted_;
};

// These throw Unavailable. The first gives the files' sizes, by their paths from the folder. An empty folder
// counts as a file whose path ends with a slash.
std::map<std::string, std::uint64_t> list_files(Connection& connection, const RemoteFolder& from);
// Passes on the file's bytes from `offset` to its end, piece by piece.
void read_file(Connection& connection, const RemoteFolder& from, const std::string& file,
               std::uint64_t offset, const std::function<void(std::string_view)>& take);
std::string read_head(Connection& connection, const RemoteFolder& from, const std::string& file,
                      std::size_t bytes);
// Returns once the copy is on the disk. Throws InputError if it cannot be written.
void fetch_file(Connection& connection, const RemoteFolder& from, const std::string& file,
                const std::filesystem::path& to_folder);
std::string inspect(Connection& connection, const RemoteFolder& folder, const std::string& question);
void clear_from_shelf(Connection& connection, const RemoteFolder& folder);
// Gives up all that a finished job has on any machine's shelf, apart from the folders with these paths.
void release_shelves(Connection& connection, const std::string& job, const std::set<std::string>& wanted);

}  // namespace kestrel::pool
