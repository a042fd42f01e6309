#include "pool/decoys.hpp"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <deque>
#include <fstream>
#include <thread>

#include "provenance/provenance.hpp"
#include "shard/copy_plan.hpp"
#include "shard/decoy_copies.hpp"

namespace kestrel::pool {

namespace fs = std::filesystem;

namespace {

// It lies outside the copy of the submitter's files. Whatever reads it, such as a backup, is no program of
// the job.
constexpr const char* kStrangersFile = "bait";
constexpr std::string_view kBlank = shard::kDecoyText;
constexpr std::uint32_t kReads = IN_ACCESS | IN_CLOSE_NOWRITE;

// Each worker has its own.
bool is_library(const fs::path& file) {
  const std::string name = file.filename();
  return name.ends_with(".so") || name.find(".so.") != std::string::npos;
}

// Whether it is a file or folder that a program may depend on.
bool may_be_missed(const fs::path& path) {
  std::error_code unreadable;
  if (!fs::is_directory(path, unreadable)) return fs::is_regular_file(path, unreadable) && !is_library(path);
  const fs::path back = fs::relative(path.parent_path(), path, unreadable);
  const bool leads_in_a_circle = back.empty() || *back.begin() != "..";
  // A look at the stand-ins in a run's working copy would count as that run's use of them.
  if (exists(symlink_status(path / shard::kCopiedTree, unreadable))) return false;
  // A repository's objects would crowd out all else, and Python would read its cache unasked.
  return !leads_in_a_circle && path.parent_path().filename() != ".git" && path.filename() != "__pycache__" &&
         ::access(path.c_str(), X_OK) == 0 && !shard::is_claimed(path);
}

// The working directory, and then the folders from which anything travels.
std::deque<fs::path> own_folders(const Job& job) {
  std::deque<fs::path> folders;
  std::set<fs::path> known;
  const auto add = [&](const fs::path& folder) {
    if (known.insert(folder).second) folders.push_back(folder);
  };
  if (!job.folders.empty()) add(job.folders.front());
  for (const File& file : job.files) add(fs::path(file.path).parent_path());
  std::ranges::for_each(job.folders, add);
  return folders;
}

// Adds what the folders hold, and if `deep` what their folders hold, until it has looked at so many entries.
void add_unsent(std::vector<std::string>& unsent, std::deque<fs::path> folders,
                const std::set<fs::path>& known, int most, bool deep) {
  std::error_code unreadable;
  for (int looked_at = 0; !folders.empty(); folders.pop_front()) {
    for (const fs::directory_entry& entry : fs::directory_iterator(folders.front(), unreadable)) {
      if (known.contains(entry)) continue;
      if (++looked_at > most) return;
      if (!may_be_missed(entry)) continue;
      const bool is_folder = entry.is_directory(unreadable);
      unsent.push_back(is_folder ? entry.path() / "" : entry.path());
      if (is_folder && deep) folders.push_back(entry);
    }
  }
}

}  // namespace

std::vector<std::string> unsent_files(const Job& job) {
  constexpr int kMostInAndUnder = 2000;
  constexpr int kMostAbove = 500;
  const std::deque<fs::path> own = own_folders(job);
  std::set<fs::path> known(own.begin(), own.end());
  for (const File& file : job.files) known.insert(file.path);
  std::vector<std::string> unsent;
  add_unsent(unsent, own, known, kMostInAndUnder, true);
  // A worker has the folders above those too, and Python lists each one from which it imports.
  known.insert(unsent.begin(), unsent.end());
  std::deque<fs::path> above;
  for (std::deque<fs::path> below = own; !below.empty(); below.pop_front()) {
    const fs::path parent = below.front().parent_path();
    if (known.contains(parent / "") || !known.insert(parent).second) continue;
    above.push_back(parent);
    below.push_back(parent);
  }
  add_unsent(unsent, above, known, kMostAbove, false);
  return unsent;
}

Decoys::Decoys(const Workplace& place) : place_(place), uses_(kReads | IN_MODIFY), reads_(kReads) {}

void Decoys::lay(const Job& job) {
  for (const auto& [name, file] : job.on_path) folders_on_path_.insert(fs::path(file).parent_path());
  lay_one(kStrangersFile);
  for (const std::string& file : job.surroundings.unsent) lay_one(file);
}

fs::path Decoys::decoy_of(const std::string& file) const {
  return file == kStrangersFile ? place_.root.parent_path() / file : fs::path(place_.copy_of(file));
}

void Decoys::lay_one(const std::string& file) {
  const fs::path decoy = decoy_of(file);
  std::error_code in_the_way;
  fs::create_directories(decoy.parent_path(), in_the_way);
  if (file.ends_with('/')) return;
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
