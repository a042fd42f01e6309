// The bus process's listening sockets. It lets in peers that greet it properly, and never waits for one.
#pragma once

#include <list>

#include "link/address.hpp"
#include "link/messages.hpp"

namespace kestrel::link {

struct Client {
  Channel channel;
  Peer peer;
  WallClock::time_point came;
  bool heard = false;
  Hello hello{};
  bool only_a_node = false;  // it has the node key, and not the token

  // Sends the last message of a connection. The client may have left already.
  void answer(const Welcome& welcome);
  // Tells the client why, and the operator too.
  void turn_away(const std::string& why);
};

class Acceptor {
 public:
  // Throws vehicle::InputError if another run is using the folder.
  explicit Acceptor(const std::filesystem::path& folder);
  // Returns the address as it was bound.
  std::string open_tcp(const std::string& address, std::string token);
  [[nodiscard]] const std::string& node_key() const { return node_key_; }

  // Accepts connections and reads greetings, waiting at most this long for anything to come.
  void attend(std::chrono::milliseconds patience);
  // For a client that stays: attend() then waits for its descriptor too, and makes the callback.
  [[nodiscard]] os::EventLoop& loop() { return loop_; }
  // The next client who has greeted in either of two roles.
  std::optional<Client> next(Role one, Role other);
  // Gives that as an error to each `status` that has waited for some seconds. Most starts are over by then.
  void put_off_status(const std::string& why);

 private:
  // One who has yet to greet.
  struct Stranger {
    Client client;
    os::EventLoop::Watch watch{};
  };

  void accept_from(const Fd& listener);
  void hear(std::list<Stranger>::iterator stranger);

  os::EventLoop loop_;
  Fd folder_;  // held open, so that its inode number cannot pass to another folder
  Fd local_;
  Fd tcp_;
  std::array<os::EventLoop::Watch, 2> listening_;
  std::string token_;
  std::string node_key_;
  std::list<Stranger> silent_;
  std::list<Client> greeted_;
};

// How long a command waits for a bus that has taken its connection and says nothing.
inline constexpr std::chrono::seconds kAnswerPatience{30};

// The peer's side: connects, greets and returns the bus's answer. Over TCP the bus has by then proved that it
// knows the token. Throws LinkError if either turns the other away.
std::pair<Channel, Welcome> greet_bus(const std::string& address, const Hello& hello,
                                      std::chrono::milliseconds patience = Channel::kForever);
// Its last step, which is repeated after each question.
Welcome await_welcome(Channel& channel, std::chrono::milliseconds patience = Channel::kForever);
// For a connection that is one question. Throws vehicle::InputError with the address and the cause.
std::string ask(const std::string& address, const Hello& hello);

}  // namespace kestrel::link
