#include "link/channel.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

#include "link/tls.hpp"

namespace kestrel::link {
namespace {

using Length = std::uint64_t;
constexpr std::size_t kFirstRead = 4096;

struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE(2 * sizeof(int))> bytes{};
};

[[noreturn]] void fail() {
  if (errno == EBADF || errno == ENOTSOCK) checked(-1, "this process has closed its own link");
  if (errno == EPIPE || errno == ECONNRESET) throw Closed();
  throw Unreachable(errno == EAGAIN ? "it stopped reading" : std::strerror(errno));
}

std::chrono::milliseconds left_of(std::chrono::milliseconds patience, WallClock::time_point began) {
  if (patience == Channel::kForever) return patience;
  return std::max(std::chrono::ceil<std::chrono::milliseconds>(began + patience - WallClock::now()), {});
}

}  // namespace

Channel::Channel(Fd socket, std::size_t longest_message)
    : socket_(std::move(socket)), longest_(longest_message) {}
Channel::Channel(Channel&& other) noexcept = default;
Channel& Channel::operator=(Channel&& other) noexcept = default;
Channel::~Channel() = default;

void Channel::secure(Side side, const std::string& token) {
  tls_ = std::make_unique<Tls>(side, token);
  // Whatever has come behind the last message belongs to the handshake.
  decrypt(std::exchange(filled_, handed_out_) - handed_out_);
}

bool Channel::await_handshake(std::chrono::milliseconds patience) {
  for (const WallClock::time_point began = WallClock::now(); !tls_->established();) {
    const std::chrono::milliseconds left = left_of(patience, began);
    if (!read_some(left) && left.count() == 0) return false;
  }
  return true;
}

void Channel::queue(Message message) {
  const Length length = message.size();
  for (const Message part : {Message(std::as_bytes(std::span(&length, 1))), message})
    queued_.insert(queued_.end(), part.begin(), part.end());
}

void Channel::send(Message message, std::span<const int> attached) {
  const Length length = message.size();
  if (!tls_) return write(std::as_bytes(std::span(&length, 1)), message, attached);
  queue(message);
  tls_->seal(queued_);
  queued_.clear();
  write(tls_->take_output(), {});
}

void Channel::write(Message head, Message body, std::span<const int> attached) {
  std::array<iovec, 2> parts{{{const_cast<std::byte*>(head.data()), head.size()},
                              {const_cast<std::byte*>(body.data()), body.size()}}};
  msghdr header{};
  header.msg_iov = parts.data();
  header.msg_iovlen = parts.size();
  Control control;
  if (!attached.empty()) {
    header.msg_control = &control;
    header.msg_controllen = sizeof control;
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_len = CMSG_LEN(attached.size_bytes());
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), attached.data(), attached.size_bytes());
  }
  while (parts[0].iov_len + parts[1].iov_len > 0) {
    ssize_t sent = ::sendmsg(fd(), &header, MSG_NOSIGNAL);
    if (sent < 0 && errno == EINTR) continue;
    if (sent < 0) fail();
    header.msg_controllen = 0;
    for (iovec& part : parts) {
      const auto done = std::min<ssize_t>(sent, static_cast<ssize_t>(part.iov_len));
      part = {static_cast<char*>(part.iov_base) + done, part.iov_len - done};
      sent -= done;
    }
  }
}

std::optional<Message> Channel::receive(std::chrono::milliseconds patience) {
  if (handed_out_ > 0) {
    filled_ -= handed_out_;
    std::memmove(inbox_.data(), inbox_.data() + std::exchange(handed_out_, 0), filled_);
  }
  for (const WallClock::time_point began = WallClock::now(); filled_ < wanted();) {
    if (!read_some(left_of(patience, began))) return std::nullopt;
  }
  handed_out_ = wanted();
  return Message(inbox_).subspan(sizeof(Length), handed_out_ - sizeof(Length));
}

bool Channel::hung_up() const { return os::is_ready(fd(), POLLRDHUP); }

bool Channel::timed_out() const {
  if (!os::is_ready(fd(), POLLERR)) return false;
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(fd(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error != 0 && error != EPIPE && error != ECONNRESET;
}

// How many bytes the first message takes, as far as is known.
std::size_t Channel::wanted() const {
  Length length = 0;
  if (filled_ >= sizeof length) std::memcpy(&length, inbox_.data(), sizeof length);
  if (length > longest_) {
    throw LinkError(
        fmt::format("it announced a message of {} bytes, over the limit of {}", length, longest_));
  }
  return sizeof length + length;
}

bool Channel::read_some(std::chrono::milliseconds patience) {
  if (patience.count() > 0 && !os::is_ready(fd(), POLLIN, patience)) return false;
  inbox_.resize(std::max({inbox_.size(), wanted(), filled_ + kFirstRead}));
  iovec room{inbox_.data() + filled_, inbox_.size() - filled_};
  Control control;
  msghdr header{};
  header.msg_iov = &room;
  header.msg_iovlen = 1;
  header.msg_control = &control;
  header.msg_controllen = sizeof control;  // the kernel closes any descriptors that do not fit
  const ssize_t count =
      ::recvmsg(fd(), &header, MSG_CMSG_CLOEXEC | (patience == kForever ? 0 : MSG_DONTWAIT));
  if (count == 0) throw Closed();
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return patience == kForever;
  if (count < 0) fail();
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header); rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    std::vector<int> fds((rights->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(fds.data(), CMSG_DATA(rights), fds.size() * sizeof(int));
    attached_ = std::vector<Fd>(fds.begin(), fds.end());
  }
  if (tls_) {
    decrypt(count);
  } else {
    filled_ += count;
  }
  return true;
}

// Replaces that many bytes, which follow the filled part of the inbox, with what they say.
void Channel::decrypt(std::size_t count) {
  std::vector<std::byte> plain;
  try {
    plain = tls_->open(Message(inbox_).subspan(filled_, count));
  } catch (const LinkError&) {
    const std::vector<std::byte> alert = tls_->take_output();
    ::send(fd(), alert.data(), alert.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    throw;
  }
  write(tls_->take_output(), {});
  inbox_.resize(std::max(inbox_.size(), filled_ + plain.size()));
  std::ranges::copy(plain, inbox_.data() + std::exchange(filled_, filled_ + plain.size()));
}

}  // namespace kestrel::link
