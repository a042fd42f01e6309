#include "link/acceptor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "vehicle/input_error.hpp"

namespace kestrel::link {
namespace {

constexpr std::size_t kMostSilent = 256;
constexpr std::chrono::seconds kGreetingPatience{10};

// Takes the same time wherever the two differ.
bool same_token(const std::string& given, const std::string& token) {
  unsigned difference = given.size() == token.size() ? 0 : 1;
  for (std::size_t i = 0; i < given.size(); ++i) difference |= given[i] ^ token[i % token.size()];
  return difference == 0;
}

}  // namespace

void Client::answer(const Welcome& welcome) {
  try {
    channel.send(encode(welcome));
  } catch (const LinkError&) {  // NOLINT(bugprone-empty-catch): nobody is left to tell
  }
}

void Client::turn_away(const std::string& why) {
  fmt::print(stderr, "kestrel: dropped {}: {}\n", peer.name, why);
  answer({.error = why});
}

Acceptor::Acceptor(const std::filesystem::path& folder)
    : folder_(::open(folder.c_str(), O_PATH | O_CLOEXEC)), local_(listen_for_folder(folder)) {
  if (!local_)
    throw vehicle::InputError(fmt::format("{}: another run is using this folder", folder.string()));
}

std::string Acceptor::open_tcp(const std::string& address, std::string token) {
  token_ = std::move(token);
  tcp_ = listen_tcp(address);
  return bound_address(tcp_);
}

void Acceptor::attend(std::chrono::milliseconds patience) {
  std::vector<pollfd> sockets{{local_.get(), POLLIN, 0}, {tcp_.get(), POLLIN, 0}};
  for (const Client& client : silent_) sockets.push_back({client.channel.fd(), POLLIN, 0});
  ::poll(sockets.data(), sockets.size(), static_cast<int>(patience.count()));
  auto socket = sockets.begin() + 2;
  for (auto next = silent_.begin(); next != silent_.end(); ++socket) {
    const auto client = next++;
    try {
      if (socket->revents != 0 && read_greeting(*client)) {
        greeted_.splice(greeted_.end(), silent_, client);
      } else if (WallClock::now() - client->came > kGreetingPatience) {
        throw LinkError("it stalled before the end of its greeting");
      }
    } catch (const LinkError& error) {
      client->turn_away(error.what());
      silent_.erase(client);
    }
  }
  if (sockets[0].revents != 0) accept_from(local_);
  if (sockets[1].revents != 0) accept_from(tcp_);
}

void Acceptor::accept_from(const Fd& listener) {
  for (std::size_t i = 0; i < kMaxNodes; ++i) {
    Fd socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket) return;
    try {
      const Peer peer = meet(socket);
      Client client{Channel(std::move(socket), kLongestHello), peer, WallClock::now()};
      if (&listener == &local_ && !peer.same_user) {
        client.turn_away("it belongs to another user");
      } else {
        silent_.push_back(std::move(client));
      }
    } catch (const Closed&) {
      continue;
    }
    if (silent_.size() > kMostSilent) {
      silent_.front().turn_away("too many peers are stalled before their greetings");
      silent_.pop_front();
    }
  }
}

bool Acceptor::read_greeting(Client& client) const {
  const std::optional<Message> message = client.channel.receive({});
  if (!message) return false;
  client.hello = decode_hello(*message);
  if (!client.peer.same_user && !same_token(client.hello.token, token_))
    throw LinkError("its token is wrong");
  return true;
}

std::optional<Client> Acceptor::next(Role one, Role other) {
  const auto found = std::ranges::find_if(
      greeted_, [&](const Client& client) { return client.hello.role == one || client.hello.role == other; });
  if (found == greeted_.end()) return std::nullopt;
  Client client = std::move(*found);
  greeted_.erase(found);
  return client;
}

std::pair<Channel, Welcome> greet_bus(const std::string& address, const Hello& hello) {
  Channel channel(connect_to(address), kLongestWelcome);
  channel.send(encode(hello));
  Welcome welcome = decode_welcome(*channel.receive(Channel::kForever));
  if (!welcome.error.empty()) throw LinkError(welcome.error);
  return {std::move(channel), std::move(welcome)};
}

std::string ask(const std::string& address, const Hello& hello) {
  try {
    return greet_bus(address, hello).second.text;
  } catch (const LinkError& error) {
    throw vehicle::InputError(fmt::format("{}: {}", address, error.what()));
  }
}

}  // namespace kestrel::link
