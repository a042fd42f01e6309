#include "bridge/connection.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

namespace kestrel::bridge {
namespace {

// About a minute of a full bus.
constexpr std::size_t kLongestOutbox = std::size_t{16} << 20;
constexpr std::chrono::milliseconds kFenceTime{50};
constexpr int kQuietly = MSG_DONTWAIT | MSG_NOSIGNAL;

void enable(const link::Fd& socket, int option) {
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, option, &on, sizeof on);
}

}  // namespace

Connection::Connection(link::Fd socket) : socket_(std::move(socket)) { enable(socket_, TCP_NODELAY); }

std::vector<Request> Connection::receive() {
  std::array<char, 4096> bytes{};
  const ssize_t size = ::recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (size <= 0) {
    reset_ |= size < 0 && errno == ECONNRESET;
    sending_ &= size == 0 || errno != EAGAIN;
    ended_ |= size == 0 || (errno != EAGAIN && errno != EINTR);
    return {};
  }
  sending_ = true;
  acknowledge_promptly();
  return parser_.feed({bytes.data(), static_cast<std::size_t>(size)});
}

// python-can's socket holds each frame back until the one before is acknowledged, and drops what it holds if
// it is closed with frames unread. Linux goes back to delayed acknowledgements whenever we answer soon after
// a request.
void Connection::acknowledge_promptly() { enable(socket_, TCP_QUICKACK); }

void Connection::reply(std::string_view text) {
  post(text);
  flush();
}

bool Connection::post(std::string_view message) {
  if (outbox_.size() - written_ > kLongestOutbox) return false;
  outbox_ += message;
  return true;
}

void Connection::fence() { fence_until_ = link::WallClock::now() + kFenceTime; }

void Connection::flush() {
  if (outbox_.empty()) return;
  if (fence_until_) {
    // The pause serves clients behind a tunnel. For the rest, a read stops at TCP's urgent mark however late
    // it comes, and the marked byte itself is skipped.
    if (link::WallClock::now() < *fence_until_) return;
    ::send(socket_.get(), " ", 1, kQuietly | MSG_OOB | MSG_MORE);
    fence_until_.reset();
  }
  write_some();
}

void Connection::write_some() {
  const ssize_t size = ::send(socket_.get(), outbox_.data() + written_, outbox_.size() - written_, kQuietly);
  if (size >= 0) {
    written_ += static_cast<std::size_t>(size);
    acknowledge_promptly();
  } else if (errno != EAGAIN && errno != EINTR) {
    reset_ |= errno == ECONNRESET;
    written_ = outbox_.size();  // it has gone, but what it sent before that is still to be read
  }
  if (written_ * 2 < outbox_.size()) return;
  outbox_.erase(0, written_);
  written_ = 0;
}

}  // namespace kestrel::bridge
