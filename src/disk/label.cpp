#include "disk/label.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <fstream>

#include "disk/block.hpp"
#include "os/file_identity.hpp"

namespace kestrel::disk {

namespace fs = std::filesystem;

Label::Item Label::item_for(std::size_t offset, std::uint32_t print) {
  Item item{static_cast<std::uint32_t>(offset), print};
  item.check = static_cast<std::uint32_t>(XXH3_64bits(&item, offsetof(Item, check)));
  return item;
}

Label::Label(const fs::path& segment) : file_(label_of(segment)) {
  for (int attempt = 0; attempt < kReadAttempts && !was_read_; ++attempt) was_read_ = read();
}

bool Label::read() {
  items_.clear();
  list_at_ = written_ = 0;
  struct stat status {};
  if (::stat(file_.c_str(), &status) != 0) return errno == ENOENT || errno == ENOTDIR;
  if (!S_ISREG(status.st_mode)) return true;
  inode_ = status.st_ino;
  std::ifstream file(file_, std::ios::binary);
  if (!std::getline(file, mark_).good()) return file.eof();
  list_at_ = mark_.size() + 1;
  bool damaged = false;
  for (Item item; file.read(reinterpret_cast<char*>(&item), sizeof item);) {
    const bool intact = item.check == item_for(item.offset, item.print).check &&
                        (items_.empty() || item.offset > items_.back().offset);
    if (intact) items_.push_back(item);
    damaged |= !intact;
    if (!damaged) ++written_;
  }
  return file.eof();
}

[[gnu::flatten]] bool Label::is_belied_by(std::span<const std::uint8_t> bytes, std::size_t offset) const {
  const auto from = [this](std::size_t at) {
    return std::ranges::lower_bound(items_, at, {}, &Item::offset);
  };
  return std::any_of(from(offset), from(offset + bytes.size()), [&](const Item& item) {
    const auto rest = bytes.subspan(item.offset - offset);
    const auto block = rest.first(claimed_size(rest));
    if (block.empty()) return false;
    const std::optional<std::uint32_t> print = print_of(block);
    return print && *print != item.print && sum_of_checksums(block, item.offset);
  });
}

void Label::list(std::span<const std::uint8_t> bytes, std::size_t offset) {
  while (const std::size_t size = list_at_ != 0 ? claimed_size(bytes) : 0) {
    const std::optional<std::uint32_t> print = print_of(bytes);
    if (!print || !sum_of_checksums(bytes.first(size), offset)) return;
    if (items_.empty() || offset > items_.back().offset) items_.push_back(item_for(offset, *print));
    bytes = bytes.subspan(size);
    offset += size;
  }
}

void Label::flush() {
  if (was_read_ && written_ < items_.size()) write(false);
}

bool Label::cut(std::size_t offset) {
  if (!was_read_) return false;
  if (std::erase_if(items_, [offset](const Item& item) { return item.offset >= offset; }) == 0) return true;
  written_ = std::min(written_, items_.size());
  return write(true);
}

// Another disk may have been moved or copied to its place.
bool Label::is_still(int file) const {
  const auto identity = os::identify(file);
  std::string mark(mark_.size(), '\0');
  return identity && identity->inode == inode_ &&
         ::pread(file, mark.data(), mark.size(), 0) == std::ssize(mark) && mark == mark_;
}

bool Label::write(bool cuts) {
  // What is added may go to a file that has been moved, as its segment's bytes do.
  if (cuts || !open_) open_ = os::Fd(::open(file_.c_str(), O_RDWR | O_CLOEXEC));
  const int file = open_.get();
  const auto bytes = std::as_bytes(std::span(items_).subspan(written_));
  const auto at = static_cast<off_t>(list_at_ + written_ * sizeof(Item));
  const bool ok = is_still(file) && (!cuts || ::ftruncate(file, at) == 0) &&
                  (bytes.empty() || ::pwrite(file, bytes.data(), bytes.size(), at) == std::ssize(bytes)) &&
                  (!cuts || ::fsync(file) == 0);
  if (ok) written_ = items_.size();
  if (!ok) open_ = {};
  return ok;
}

bool make_label(const fs::path& segment) {
  const fs::path mark = segment.parent_path() / kMarkFile;
  std::error_code unlabelled;
  fs::remove(label_of(segment), unlabelled);
  return !is_regular_file(mark, unlabelled) || fs::copy_file(mark, label_of(segment), unlabelled);
}

}  // namespace kestrel::disk
