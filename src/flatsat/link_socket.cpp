#include "flatsat/link_socket.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gnutls/crypto.h>
#include <gnutls/gnutls.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/socket.h>

#include <charconv>
#include <cstring>
#include <memory>

#include "os/output.hpp"
#include "socketcan/socket.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::flatsat {
namespace {

constexpr Nanos kOpenEvery = std::chrono::milliseconds(200);

// What an address is to this machine's networks at present, the best last.
enum class Standing : std::uint8_t { unknown, of_one_host, down, up };

Standing standing_of(in_addr address) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return Standing::unknown;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  const auto bits = [](const sockaddr* one) {
    return reinterpret_cast<const sockaddr_in*>(one)->sin_addr.s_addr;
  };
  Standing best = Standing::unknown;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != AF_INET) continue;
    const in_addr_t mask = bits(one->ifa_netmask);
    if (((bits(one->ifa_addr) ^ address.s_addr) & mask) != 0) continue;
    const Standing if_broadcast = (one->ifa_flags & IFF_UP) != 0 ? Standing::up : Standing::down;
    best = std::max(best, (address.s_addr | mask) == INADDR_BROADCAST ? if_broadcast : Standing::of_one_host);
  }
  return best;
}

const sockaddr* generic(const sockaddr_in& address) { return reinterpret_cast<const sockaddr*>(&address); }

}  // namespace

std::string LinkSocket::default_address(int interface_index) {
  constexpr int kFirstPort = 7400;
  return fmt::format("127.255.255.255:{}", kFirstPort + interface_index % 1000);
}

LinkSocket::Tag LinkSocket::tag_of(ByteSpan bytes, const std::string& key) {
  Tag tag;
  if (::gnutls_hmac_fast(GNUTLS_MAC_SHA256, key.data(), key.size(), bytes.data(), bytes.size(), tag.data()) <
      0)
    throw std::runtime_error("GnuTLS has no HMAC-SHA256");
  return tag;
}

std::string LinkSocket::key_from(const std::string& token) {
  constexpr auto kPurpose = std::to_array<std::uint8_t>({'l', 'i', 'n', 'k'});
  return fmt::format("{:02x}", fmt::join(tag_of(kPurpose, token), ""));
}

LinkSocket::LinkSocket(std::string address, std::string key)
    : text_(std::move(address)), key_(std::move(key)) {
  const std::size_t colon = std::min(text_.find(':'), text_.size());
  const char* end = text_.data() + text_.size();
  std::uint16_t port = 0;
  const bool has_port = colon < text_.size() && std::from_chars(&text_[colon + 1], end, port).ptr == end;
  address_.sin_family = AF_INET;
  address_.sin_port = htons(port);
  if (!has_port || port == 0 ||
      ::inet_pton(AF_INET, text_.substr(0, colon).c_str(), &address_.sin_addr) != 1 ||
      standing_of(address_.sin_addr) == Standing::of_one_host) {
    throw vehicle::InputError(fmt::format(
        "--cross-link needs the broadcast address of a network of this machine and a port, such as "
        "192.168.7.255:7400, and not {}",
        text_));
  }
}

void LinkSocket::open() {
  const Nanos now = socketcan::steady_now();
  if (socket_ || now < opens_at_) return;
  opens_at_ = now + kOpenEvery;
  if (standing_of(address_.sin_addr) != Standing::up) return tell_once("no such network is up");
  os::Fd socket(os::checked(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  const auto set = [&](int option, int value) {
    os::checked(::setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof value), "setsockopt");
  };
  set(SO_REUSEADDR, 1);
  set(SO_BROADCAST, 1);
  set(SO_RCVBUF, 4 << 20);  // or as much as the kernel allows
  if (::bind(socket.get(), generic(address_), sizeof address_) != 0) return tell_once(std::strerror(errno));
  socket_ = std::move(socket);
}

void LinkSocket::tell_once(const char* what) {
  if (std::exchange(has_told_, true)) return;
  os::remark(fmt::format("kestrel: cross-link {}: {}; the bus does its work meanwhile\n", text_, what));
}

void LinkSocket::broadcast(RunName run, ByteSpan datagram) {
  open();
  if (!socket_ || run == kNoRun) return;
  std::array<std::uint8_t, sizeof received_> whole{};
  std::memcpy(whole.data(), &run, sizeof run);
  std::ranges::copy(datagram, &whole[sizeof run]);
  const std::size_t size = sizeof run + datagram.size();
  std::ranges::copy(tag_of(std::span(whole).first(size), key_), &whole[size]);
  const ssize_t sent =
      ::sendto(socket_.get(), whole.data(), size + sizeof(Tag), 0, generic(address_), sizeof address_);
  if (sent < 0 && errno != EAGAIN && errno != ENOBUFS) tell_once(std::strerror(errno));
}

bool LinkSocket::look(RunName run) {
  if (size_ != 0 || !socket_) return size_ != 0;
  const ssize_t size = ::recv(socket_.get(), received_.data(), received_.size(), 0);
  RunName theirs = kNoRun;
  std::memcpy(&theirs, received_.data(), sizeof theirs);
  if (std::cmp_less_equal(size, sizeof theirs + sizeof(Tag)) || run == kNoRun || !may_be_one_run(run, theirs))
    return false;
  const ByteSpan tagged = std::span(received_).first(size - sizeof(Tag));
  if (::gnutls_memcmp(tag_of(tagged, key_).data(), &received_[tagged.size()], sizeof(Tag)) != 0) {
    tell_once("a sender has another token, so give every computer the same KESTREL_TOKEN");
    return false;
  }
  size_ = tagged.size() - sizeof theirs;
  return true;
}

}  // namespace kestrel::flatsat
