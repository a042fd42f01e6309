#include "pool/decoys.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <deque>

namespace kestrel::pool {

namespace fs = std::filesystem;

namespace {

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

Decoys::Decoys(const Workplace& place, const std::vector<std::string>& unsent)
    : place_(place), events_(os::checked(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "inotify_init")) {
  for (const std::string& file : unsent) {
    const fs::path decoy = place.copy_of(file);
    std::error_code in_the_way;
    for (fs::path above = decoy.parent_path(); !fs::exists(above, in_the_way); above = above.parent_path())
      made_folders_.insert(above);
    fs::create_directories(decoy.parent_path(), in_the_way);
    const os::Fd made(::open(decoy.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!made) continue;
    files_.insert(file);
    // The kernel reports no read of an empty file.
    os::checked(static_cast<int>(::write(made.get(), "\n", 1)), decoy.c_str());
  }
  for (const std::string& file : files_) {
    const fs::path decoy = place.copy_of(file);
    folders_[::inotify_add_watch(events_.get(), decoy.parent_path().c_str(),
                                 IN_ACCESS | IN_CLOSE_NOWRITE | IN_MODIFY | IN_MOVED_TO)] =
        fs::path(file).parent_path();
  }
}

Decoys::~Decoys() {
  std::error_code gone;
  for (const std::string& file : files_) fs::remove(place_.copy_of(file), gone);
  for (const fs::path& folder : made_folders_) fs::remove(folder, gone);
}

void Decoys::require_unread() const {
  std::set<std::string> unwritten = files_;
  alignas(inotify_event) std::array<char, 1 << 16> buffer{};
  for (ssize_t size = 0; (size = ::read(events_.get(), buffer.data(), buffer.size())) > 0;) {
    for (const char* next = buffer.data(); next < buffer.data() + size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(next);
      next += sizeof event + event.len;
      if (event.len == 0) continue;
      const std::string file = folders_.at(event.wd) / static_cast<const char*>(event.name);
      if (unwritten.erase(file) != 0 && (event.mask & (IN_ACCESS | IN_CLOSE_NOWRITE)) != 0)
        throw Refused(fmt::format("a program reads {}, which has not travelled; give it to --send", file));
    }
  }
}

}  // namespace kestrel::pool
