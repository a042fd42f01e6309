#include "link/acceptor.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>

#include "link/token.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::link {
namespace {

constexpr std::size_t kMostSilent = 256;
constexpr std::chrono::seconds kGreetingPatience{10};
// The text of the Hello that comes before the handshake, unless the peer has only the node key.
constexpr const char* kHasToken = "token";
constexpr const char* kSilent = "the bus does not answer";

bool read_greeting(Client& client, const std::string& token, const std::string& node_key) {
  // Its time runs from when the bus first attends to it, since the handshake needs an answer.
  if (!std::exchange(client.heard, true)) client.came = WallClock::now();
  if (!client.peer.same_user && !client.channel.secured()) {
    const std::optional<Message> opening = client.channel.receive({});
    if (!opening) return false;
    client.only_a_node = decode_hello(*opening).text != kHasToken;
    client.channel.secure(Side::bus, client.only_a_node ? node_key : token);
  }
  const std::optional<Message> message = client.channel.receive({});
  if (!message) return false;
  client.hello = decode_hello(*message);
  if (client.only_a_node && client.hello.role != Role::node && client.hello.role != Role::states)
    throw LinkError("the token is wrong: it is a key that only lets a node attach");
  return true;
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
  listening_[0] = loop_.on_readable(local_.get(), [this] { accept_from(local_); });
}

std::string Acceptor::open_tcp(const std::string& address, std::string token) {
  token_ = std::move(token);
  node_key_ = make_node_key();
  tcp_ = listen_tcp(address);
  listening_[1] = loop_.on_readable(tcp_.get(), [this] { accept_from(tcp_); });
  return bound_address(tcp_);
}

void Acceptor::attend(std::chrono::milliseconds patience) {
  loop_.run_once(patience);
  std::erase_if(silent_, [](Stranger& stranger) {
    if (WallClock::now() - stranger.client.came <= kGreetingPatience) return false;
    stranger.client.turn_away("it stalled before the end of its greeting");
    return true;
  });
}

void Acceptor::hear(std::list<Stranger>::iterator stranger) {
  try {
    if (!read_greeting(stranger->client, token_, node_key_)) return;
    greeted_.push_back(std::move(stranger->client));
  } catch (const LinkError& error) {
    stranger->client.turn_away(error.what());
  }
  silent_.erase(stranger);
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
        const auto stranger = silent_.insert(silent_.end(), {std::move(client)});
        stranger->watch =
            loop_.on_readable(stranger->client.channel.fd(), [this, stranger] { hear(stranger); });
      }
    } catch (const Closed&) {
      continue;
    }
    if (silent_.size() > kMostSilent) {
      silent_.front().client.turn_away("too many peers are stalled before their greetings");
      silent_.pop_front();
    }
  }
}

std::optional<Client> Acceptor::next(Role one, Role other) {
  // One who has given up was told that nothing came of it.
  std::erase_if(greeted_, [](const Client& client) {
    return client.hello.role != Role::status && client.channel.hung_up();
  });
  const auto found = std::ranges::find_if(
      greeted_, [&](const Client& client) { return client.hello.role == one || client.hello.role == other; });
  if (found == greeted_.end()) return std::nullopt;
  Client client = std::move(*found);
  greeted_.erase(found);
  return client;
}

void Acceptor::put_off_status(const std::string& why) {
  attend({});
  std::erase_if(greeted_, [&](Client& client) {
    if (client.hello.role != Role::status || WallClock::now() - client.came < kNetworkPatience) return false;
    client.answer({.error = why});
    return true;
  });
}

Welcome await_welcome(Channel& channel, std::chrono::milliseconds patience) {
  const std::optional<Message> answer = channel.receive(patience);
  if (!answer) throw Unreachable(kSilent);
  Welcome welcome = decode_welcome(*answer);
  if (!welcome.error.empty()) throw LinkError(welcome.error);
  return welcome;
}

std::pair<Channel, Welcome> greet_bus(const std::string& address, const Hello& hello,
                                      std::chrono::milliseconds patience) {
  Channel channel(connect_to(address), kLongestWelcome);
  if (address.starts_with(kTcpScheme)) {
    channel.send(encode(Hello{.text = is_node_key(hello.token) ? "" : kHasToken}));
    channel.secure(Side::peer, hello.token);
    if (!channel.await_handshake(patience)) throw Unreachable(kSilent);
  }
  channel.send(encode(hello));
  Welcome welcome = await_welcome(channel, patience);
  return {std::move(channel), std::move(welcome)};
}

std::string ask(const std::string& address, const Hello& hello) {
  try {
    return greet_bus(address, hello, kAnswerPatience).second.text;
  } catch (const LinkError& error) {
    throw vehicle::InputError(fmt::format("{}: {}", address, error.what()));
  }
}

}  // namespace kestrel::link
