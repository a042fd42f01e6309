#include "verify/shelf.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <span>
#include <string>
#include <system_error>
#include <utility>

namespace kestrel::verify {

class Shelf::File {
 public:
  // Not in /tmp, which is often memory.
  File() {
    const char* folder = std::getenv("TMPDIR");
    std::string name =
        std::string(folder != nullptr && *folder != 0 ? folder : "/var/tmp") + "/kestrel-XXXXXX";
    fd_ = ::mkostemp(name.data(), O_CLOEXEC);
    if (fd_ >= 0) ::unlink(name.c_str());
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    if (fd_ >= 0) ::close(fd_);
  }

  [[nodiscard]] int fd() const { return fd_; }
  std::int64_t take_room() {
    if (free_.empty()) return std::exchange(end_, end_ + kPageBytes);
    const std::int64_t offset = free_.back();
    free_.pop_back();
    return offset;
  }
  void give_back(std::int64_t offset) { free_.push_back(offset); }

 private:
  static constexpr std::int64_t kPageBytes = kPageWords * sizeof(std::uint64_t);

  int fd_ = -1;
  std::int64_t end_ = 0;
  std::vector<std::int64_t> free_;
};

Shelf::Page::Page(std::shared_ptr<File> file, std::size_t words)
    : file_(std::move(file)), offset_(file_->take_room()), words_(words) {}

Shelf::Page::~Page() { file_->give_back(offset_); }

Shelf::Words Shelf::Page::read() const {
  Words words(words_);
  const auto bytes = std::as_writable_bytes(std::span(words));
  const ssize_t got = ::pread(file_->fd(), bytes.data(), bytes.size(), offset_);
  if (got == std::ssize(bytes)) return words;
  throw std::system_error(got < 0 ? errno : EIO, std::generic_category(),
                          "cannot read the checker's temporary file");
}

std::shared_ptr<const Shelf::Page> Shelf::put(Words& words) {
  if (!file_) file_ = std::make_shared<File>();
  auto page = std::make_shared<const Page>(file_, words.size());
  const auto bytes = std::as_bytes(std::span(words));
  if (::pwrite(file_->fd(), bytes.data(), bytes.size(), page->offset_) != std::ssize(bytes)) return nullptr;
  words = Words{};
  return page;
}

}  // namespace kestrel::verify
