#include "shard/decoy_copies.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/mman.h>

#include <fstream>

#include "os/file_copy.hpp"

namespace kestrel::shard {
namespace {

bool begins_as_decoy(const std::filesystem::path& file) {
  std::string start(kDecoyText.size(), '\0');
  std::ifstream(file).read(start.data(), std::ssize(start));
  return start == kDecoyText;
}

void await_either(int one, int other) {
  std::array<pollfd, 2> ready{{{one, POLLIN, 0}, {other, POLLIN, 0}}};
  TEMP_FAILURE_RETRY(::poll(ready.data(), ready.size(), -1));
}

bool take_signal(const os::Fd& counter) {
  eventfd_t count = 0;
  return ::eventfd_read(counter.get(), &count) == 0;
}

}  // namespace

DecoyCopies::DecoyCopies()
    : text_(os::checked(::memfd_create("decoy", MFD_CLOEXEC), "memfd_create")),
      events_(os::checked(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "inotify_init")),
      asked_(os::checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
      flushed_(os::checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  os::checked(static_cast<int>(::write(text_.get(), kDecoyText.data(), kDecoyText.size())), "write");
}

void DecoyCopies::add(const std::filesystem::path& decoy, const struct stat& status,
                      const std::filesystem::path& copy) {
  os::copy_file(text_, status, copy);
  added_.push_back({decoy, copy});
}

void DecoyCopies::watch() {
  for (Pair& pair : std::exchange(added_, {})) {
    // A resume may have put the programs' own file in its place.
    if (std::error_code gone;
        !is_regular_file(symlink_status(pair.copy, gone)) || !begins_as_decoy(pair.copy))
      continue;
    const int watch = ::inotify_add_watch(events_.get(), pair.copy.c_str(),
                                          IN_ACCESS | IN_CLOSE_NOWRITE | IN_MODIFY | IN_DONT_FOLLOW);
    watched_[os::checked(watch, "inotify_add_watch")] = std::move(pair);
  }
  process_ = os::Child(
      "decoys",
      [this]() -> int {
        for (;;) {
          await_either(events_.get(), asked_.get());
          const bool was_asked = take_signal(asked_);
          pass_on_reads();
          if (was_asked) ::eventfd_write(flushed_.get(), 1);
        }
      },
      os::Child::Group::own);
}

void DecoyCopies::pass_on_reads() {
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;) {
    const auto found = watched_.find(event.wd);
    if (found == watched_.end()) continue;
    Pair& pair = found->second;
    if (event.mask == IN_MODIFY) {
      pair.was_written = true;
      continue;
    }
    // A program may read back what it has written, but not what it has only appended to.
    const bool is_read = (event.mask & (IN_ACCESS | IN_CLOSE_NOWRITE)) != 0;
    if (is_read && (!pair.was_written || begins_as_decoy(pair.copy))) begins_as_decoy(pair.decoy);
    ::inotify_rm_watch(events_.get(), event.wd);
    watched_.erase(found);
  }
}

void DecoyCopies::flush() const {
  ::eventfd_write(asked_.get(), 1);
  await_either(flushed_.get(), process_.descriptor());
  if (!take_signal(flushed_)) throw std::runtime_error("the watch on a run's decoys was killed");
}

}  // namespace kestrel::shard
