#include "branch/program.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include "link/board.hpp"
#include "link/launcher.hpp"
#include "link/program_log.hpp"
#include "os/inheritance.hpp"

namespace kestrel::branch {
namespace {

using link::Letter;

constexpr int kProgramSocket = STDERR_FILENO + 1;

// The program that has made the copy then kills it, and closes its own end.
void end_copy(link::Channel& channel) {
  ::shutdown(channel.fd(), SHUT_WR);
  std::array<char, 4096> unread{};
  while (TEMP_FAILURE_RETRY(::read(channel.fd(), unread.data(), unread.size())) > 0) continue;
}

}  // namespace

void offer_folders_in(const std::filesystem::path& run) {
  link::offer_files_in(run);
  create_directories(run / "tmp");
  ::setenv("TMPDIR", (run / "tmp").c_str(), 1);
}

Program::Program(const std::string& name, const std::vector<std::string>& words, link::Layout layout,
                 const std::function<void()>& prepare)
    : Program(link::channel_pair(), name, words, layout, prepare) {}

Program::Program(std::array<link::Channel, 2> ends, const std::string& name,
                 const std::vector<std::string>& words, link::Layout layout,
                 const std::function<void()>& prepare)
    : channel_(std::move(ends[0])), bell_(link::make_bell()) {
  const auto become = [&] {
    os::leave_terminal();
    for (const int output : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(STDIN_FILENO, output);  // /dev/null
    ::dup2(ends[1].fd(), kProgramSocket);
    ::fcntl(kProgramSocket, F_SETFD, 0);
    ::close_range(kProgramSocket + 1, ~0U, 0);
    ::setenv(link::kTreeVariable, std::to_string(kProgramSocket).c_str(), 1);
    link::make_python_repeat();
    prepare();
    return link::become_program(name, words, layout);
  };
  process_ = std::make_unique<os::Child>(name, become, os::Child::Group::own);
}

void Program::await_hello() {
  const std::optional<link::Message> hello = channel_.receive(4 * kPatience);
  if (!hello) throw link::Stalled();
  is_wrapped_ = link::decode_hello(*hello).pid != process_->pid();
}

void Program::ask_for_copy(const std::string& folders, bool is_node) {
  auto [ours, theirs] = link::channel_pair();
  copy_.emplace(Copy{std::move(ours), link::make_bell()});
  const std::array given{theirs.fd(), copy_->bell.get()};
  Letter{Letter::Kind::copy, 0, std::as_bytes(std::span(folders))}.send(
      channel_, std::span(given).first(is_node ? 2 : 1));
}

std::string Program::await_copy() {
  const std::string obstacle(Letter::receive(copy_.value().channel, kPatience).text());
  // What the wrapper does once the program has ended would be missing.
  return is_wrapped_ ? "is started by another, which stays" : obstacle;
}

void Program::turn_to_copy() {
  std::ignore = process_.release();  // it is the trunk's, and must not be killed
  channel_ = std::move(copy_.value().channel);
  bell_ = std::move(copy_.value().bell);
  copy_.reset();
}

void Program::drop_copy() {
  if (copy_) end_copy(copy_->channel);
  copy_.reset();
}

void Program::kill() { process_ ? process_.reset() : end_copy(channel_); }

// A process that it has forked may keep the socket open after its end.
Letter Program::next_letter() {
  constexpr std::chrono::milliseconds kEndLookPeriod{50};
  for (auto looks = kPatience / kEndLookPeriod;; --looks) {
    const bool has_ended = process_ && process_->has_ended();
    try {
      return Letter::receive(channel_, has_ended ? std::chrono::milliseconds{} : kEndLookPeriod);
    } catch (const link::Stalled&) {
      if (has_ended) throw link::Closed();
      if (looks == 0) throw;
    }
  }
}

void Program::await_exit(const std::function<void(const Letter&)>& take) {
  std::optional<std::int64_t> status;
  try {
    while (!status) {
      const Letter letter = next_letter();
      letter.kind == Letter::Kind::ended ? void(status = letter.number) : take(letter);
    }
  } catch (const link::Closed&) {
    if (!process_ || !os::is_ready(process_->descriptor(), POLLIN, kPatience)) throw;
    process_->kill();  // whatever it has started
    status = process_->wait();
  }
  if (status != 0) throw link::LinkError("it exited with a failure");
}

}  // namespace kestrel::branch
