#include "pool/decoys.hpp"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <deque>
#include <fstream>
#include <thread>
#include "provenance/provenance.hpp"

namespace kestrel::pool {

namespace fs = std::filesystem;

namespace {

// It lies outside the copy of the submitter's files. Whatever reads it, such as a backup, is no program of
// the job.
constexpr const char* kStrangersFile = "bait";
// The kernel reports no read of an empty file. No program is likely to begin one with these.
constexpr std::string_view kBlank = " \t \n";
constexpr std::uint32_t kReads = IN_ACCESS | IN_CLOSE_NOWRITE;

bool may_hold_settings(const fs::path& folder) {
  std::error_code unreadable;
  const fs::path back = fs::relative(folder.parent_path(), folder, unreadable);
  const bool leads_in_a_circle = back.empty() || *back.begin() != "..";
  return !leads_in_a_circle && folder.filename() != ".git" && folder.filename() != "__pycache__" &&
         ::access(folder.c_str(), X_OK) == 0 && !shard::is_claimed(folder);
}

}  // namespace

std::vector<std::string> unsent_files(const Job& job) {
  constexpr int kMostLookedAt = 2000;
  std::deque<fs::path> folders{job.folders.front()};
  std::set<fs::path> known{folders.front()};
  for (const File& file : job.files) {
    known.insert(file.path);
    if (const fs::path folder = fs::path(file.path).parent_path(); known.insert(folder).second)
      folders.push_back(folder);
  }
  std::vector<std::string> unsent;
  std::error_code unreadable;
  for (int looked_at = 0; !folders.empty(); folders.pop_front()) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folders.front(), unreadable)) {
      if (known.contains(entry)) continue;
      if (++looked_at > kMostLookedAt) return unsent;
      const std::string name = entry.path().filename();
      // Each worker has its own.
      const bool is_library = name.ends_with(".so") || name.find(".so.") != std::string::npos;
      if (entry.is_regular_file(unreadable) && !is_library) unsent.push_back(entry.path());
      if (entry.is_directory(unreadable) && may_hold_settings(entry)) folders.push_back(entry);
    }
  }
  return unsent;
}

Decoys::Decoys(const Workplace& place) : place_(place), uses_(kReads | IN_MODIFY), reads_(kReads) {}

void Decoys::lay(const Job& job) {
  for (const auto& [name, file] : job.on_path) folders_on_path_.insert(fs::path(file).parent_path());
  lay_one(kStrangersFile);
  for (const std::string& file : job.unsent) lay_one(file);
}

fs::path Decoys::decoy_of(const std::string& file) const {
  return file == kStrangersFile ? place_.root.parent_path() / file : fs::path(place_.copy_of(file));
}

void Decoys::lay_one(const std::string& file) {
  const fs::path decoy = decoy_of(file);
  std::error_code in_the_way;
  fs::create_directories(decoy.parent_path(), in_the_way);
  // To run one reads it too. On the PATH, it must not hide the worker's own program of that name.
  const std::string name = decoy.filename();
  const bool hides =
      folders_on_path_.contains(fs::path(file).parent_path()) && provenance::on_path(name) != name;
  const mode_t mode = hides ? S_IRUSR | S_IWUSR : S_IRWXU;
  const os::Fd made(::open(decoy.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!made) return;
  os::checked(static_cast<int>(::write(made.get(), kBlank.data(), kBlank.size())), decoy.c_str());
  for (Watch* watch : {&uses_, &reads_}) watch->add(file, decoy);
}

bool Decoys::gather_reads() {
  const std::size_t before = burst_.size();
  burst_.merge(uses_.take_reads());
  for (const std::string& file : reads_.take_reads()) {
    std::string start(kBlank.size(), '\0');
    std::ifstream(decoy_of(file)).read(start.data(), std::ssize(start));
    if (start == kBlank) burst_.insert(file);
  }
  return burst_.size() != before;
}

std::vector<std::string> Decoys::take_reads(const std::function<void()>& meanwhile) {
  // A backup may come to the stranger's file first or last, so the reads are judged once they have ceased.
  while (gather_reads()) {
    meanwhile();
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  std::set<std::string> read = std::exchange(burst_, {});
  // The next try must find them as this one did.
  for (const std::string& file : read) {
    std::error_code gone;
    fs::remove(decoy_of(file), gone);
    lay_one(file);
  }
  if (read.contains(kStrangersFile)) read.clear();
  return {read.begin(), read.end()};
}

Decoys::Watch::Watch(std::uint32_t kinds)
    : kinds_(kinds), events_(os::checked(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "inotify_init")) {}

void Decoys::Watch::add(const std::string& file, const fs::path& decoy) {
  const int watch = ::inotify_add_watch(events_.get(), decoy.c_str(), kinds_ | IN_ONESHOT);
  if (watch >= 0 || errno != ENOENT) files_[os::checked(watch, "inotify_add_watch")] = file;
}

std::set<std::string> Decoys::Watch::take_reads() {
  std::set<std::string> read;
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    const auto watched = files_.extract(event.wd);
    if (watched && (event.mask & kReads) != 0) read.insert(watched.mapped());
  }
  return read;
}

}  // namespace kestrel::pool
