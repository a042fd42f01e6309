#include "link/program_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

namespace kestrel::link {
namespace {

constexpr std::size_t kPipeBytes = 64 << 10;
constexpr std::size_t kMostUnlogged = 1 << 20;
// What the program has started may still be writing.
constexpr int kMostLastReads = 32;

std::string path_to(const Fd& file) { return fmt::format("/proc/{}/fd/{}", ::getpid(), file.get()); }

}  // namespace

std::filesystem::path log_file(const std::filesystem::path& folder, std::string node) {
  std::ranges::replace(node, '/', '_');
  return folder / "logs" / (node + ".log");
}

void make_python_repeat() {
  ::setenv("PYTHONUNBUFFERED", "1", 1);
  ::setenv("PYTHONHASHSEED", "0", 0);  // or a set of names has another order in each run
}

ProgramLog::ProgramLog(const std::filesystem::path& file)
    : page_(checked(::memfd_create("kestrel-stamp", MFD_CLOEXEC), "memfd_create")),
      page_path_(path_to(page_)) {
  checked(::ftruncate(page_.get(), sizeof(Stamp)), "ftruncate");
  stamp_ = map_stamp(page_);
  for (std::size_t i = 0; i < outputs_.size(); ++i) {
    std::array<int, 2> ends{};
    checked(::pipe2(ends.data(), O_CLOEXEC), "pipe2");
    outputs_[i].outlet = Fd(ends[0]);
    outputs_[i].inlet = Fd(ends[1]);
    checked(::fcntl(ends[0], F_SETFL, O_NONBLOCK), "fcntl");
    struct stat status {};
    checked(::fstat(ends[0], &status), "fstat");
    stamp_->pipes[i] = status.st_ino;
  }
  if (file.empty()) return;
  std::filesystem::create_directories(file.parent_path());
  file_.open(file, std::ios::app);
  checked(file_ ? 0 : -1, file.c_str());
}

void ProgramLog::connect() const {
  ::dup2(outputs_[0].inlet.get(), STDOUT_FILENO);
  ::dup2(outputs_[1].inlet.get(), STDERR_FILENO);
  ::setenv(kStampVariable, page_path_.c_str(), 1);
  make_python_repeat();
}

std::array<std::string, 3> ProgramLog::paths() const {
  return {page_path_, path_to(outputs_[0].inlet), path_to(outputs_[1].inlet)};
}

void ProgramLog::follow(os::EventLoop& loop) {
  for (Output& output : outputs_) {
    output.inlet = Fd();
    output.watch = loop.on_readable(output.outlet.get(), [this, &output] { take_from(output); });
  }
}

std::optional<Nanos> ProgramLog::time() const {
  return stamp_->life != 0 ? std::optional(stamp_->at.load()) : std::nullopt;
}

std::string ProgramLog::last_words() const {
  return outputs_[1].written_at == time() ? last_error_line_ : "";
}

void ProgramLog::finish() {
  for (Output& output : outputs_) {
    for (int reads = 0; reads < kMostLastReads && take_from(output);) ++reads;
    log(output, false);
  }
}

bool ProgramLog::take_from(Output& output) {
  // In this order: the time stands still from when there is something to read until it has been read.
  if (!os::is_ready(output.outlet.get(), POLLIN)) return false;
  const std::optional<Nanos> at = time();
  std::array<char, kPipeBytes> bytes;
  const ssize_t count = ::read(output.outlet.get(), bytes.data(), bytes.size());
  if (count == 0) output.watch.reset();
  if (count <= 0) return false;

  echo({bytes.data(), static_cast<std::size_t>(count)}, output.echo);
  if (at != output.written_at) log(output, false);
  output.written_at = at;
  output.unlogged.append(bytes.data(), count);
  const bool has_room = output.unlogged.size() < kMostUnlogged;
  // What comes before the program has started waits, since its life is not yet known.
  if (at || !has_room) log(output, has_room);
  return true;
}

void ProgramLog::echo(std::string_view bytes, std::FILE* to) const {
  constexpr std::chrono::milliseconds kLongestWait{50};
  const int descriptor = to == stderr ? STDERR_FILENO : STDOUT_FILENO;
  while (!bytes.empty()) {
    if (!os::is_ready(descriptor, POLLOUT)) {
      const WallClock::time_point began = WallClock::now();
      os::is_ready(descriptor, POLLOUT, kLongestWait);
      on_held(WallClock::now() - began);
      continue;
    }
    const std::string_view part = bytes.substr(0, PIPE_BUF);  // a pipe with any room takes this much
    std::fwrite(part.data(), 1, part.size(), to);
    std::fflush(to);
    bytes.remove_prefix(part.size());
  }
}

void ProgramLog::log(Output& output, bool whole_lines_only) {
  const std::string stamp =
      stamp_->life == 0
          ? "not attached"
          : fmt::format("{:.6f} life {}", Seconds(output.written_at.value_or(stamp_->started)).count(),
                        stamp_->life.load());
  std::string_view rest = output.unlogged;
  while (!rest.empty() && (!whole_lines_only || rest.find('\n') != std::string_view::npos)) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    file_ << stamp << ' ' << output.name << ": " << line << '\n';
    if (output.echo == stderr && !line.empty()) last_error_line_ = line;
    rest.remove_prefix(std::min(line.size() + 1, rest.size()));
  }
  output.unlogged.erase(0, output.unlogged.size() - rest.size());
  file_.flush();
}

}  // namespace kestrel::link
