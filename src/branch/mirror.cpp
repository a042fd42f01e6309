#include "branch/mirror.hpp"

#include <map>

namespace kestrel::branch {
namespace {

namespace fs = std::filesystem;

// Two writes that are closer than a tick of the kernel's clock may give a file the same time.
constexpr std::chrono::milliseconds kLongestTick{20};

}  // namespace

Mirror::Mirror(fs::path usual)
    : usual_(std::move(usual)), moved_(usual_.string() + "-moved"), spare_(usual_.string() + "-spare") {
  create_directory(spare_);
}

void Mirror::put_up() {
  const fs::file_time_type began = fs::file_time_type::clock::now();
  bring_up_to_date(usual_, spare_);
  settled_ = began - kLongestTick;
  rename(usual_, moved_);
  rename(spare_, usual_);
}

void Mirror::take_down() {
  rename(usual_, spare_);
  rename(moved_, usual_);
}

void Mirror::bring_up_to_date(const fs::path& from, const fs::path& to) const {
  const auto is_unchanged = [this](const fs::path& one, const fs::path& copy) {
    const fs::file_time_type time = last_write_time(one);
    return time < settled_ && time == last_write_time(copy);
  };
  const bool has_same_names = is_unchanged(from, to);
  std::map<fs::path, fs::directory_entry> copies;
  for (const fs::directory_entry& copy : fs::directory_iterator(to)) copies[copy.path().filename()] = copy;
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const auto copy = copies.extract(entry.path().filename());
    if (entry.is_symlink() && copy && has_same_names) continue;
    const fs::path place = to / entry.path().filename();
    const bool is_real = copy && !copy.mapped().is_symlink();
    if (entry.is_symlink()) {
      if (copy && !is_real && read_symlink(entry) == read_symlink(place)) continue;
      remove_all(place);
      copy_symlink(entry, place);
    } else if (entry.is_directory()) {
      if (!is_real || !copy.mapped().is_directory()) remove(place);
      create_directory(place, entry);
      bring_up_to_date(entry, place);
    } else if (!entry.is_regular_file() || entry.hard_link_count() > 1) {
      throw Uncopyable("a program has made a hard link, a socket or a pipe among its files");
    } else if (!is_real || !copy.mapped().is_regular_file() || !is_unchanged(entry, place) ||
               entry.status().permissions() != status(place).permissions()) {
      remove_all(place);
      copy_file(entry, place);
      last_write_time(place, entry.last_write_time());
    }
  }
  for (const auto& [name, copy] : copies) remove_all(copy);
  if (!has_same_names) last_write_time(to, last_write_time(from));
}

}  // namespace kestrel::branch
