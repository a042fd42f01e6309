// A connection to NATS and its JetStream, in the engine's own terms. Threads may share one.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "pool/credentials.hpp"

namespace kestrel::pool {

using Clock = std::chrono::steady_clock;

// What a server takes in one message.
inline constexpr std::size_t kLongestMessage = 8 << 20;

inline constexpr std::chrono::milliseconds kLongestAnswer{2000};
// How long a pool that still has its quorum may take to elect leaders, and its clients to change servers.
inline constexpr std::chrono::seconds kLongestElection{15};

// The engine did not do what was asked, or did not say so in time. It is worth asking again.
struct Unavailable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// False if the call threw that.
bool attempt(const auto& call) {
  try {
    call();
    return true;
  } catch (const Unavailable&) {
    return false;
  }
}

// Repeats the call while it throws that, for about `patience`. A stall of this process says nothing about
// the other end, so no try counts for longer than an answer may take.
auto insist(Clock::duration patience, const auto& call) {
  constexpr std::chrono::milliseconds kPause{200};
  for (;; std::this_thread::sleep_for(kPause)) {
    const Clock::time_point began = Clock::now();
    try {
      return call();
    } catch (const Unavailable&) {
      patience -= kPause + std::min<Clock::duration>(Clock::now() - began, kLongestAnswer);
      if (patience <= Clock::duration{}) throw;
    }
  }
}

class Message {
 public:
  explicit Message(void* message);

  [[nodiscard]] std::string_view subject() const;
  [[nodiscard]] std::string_view text() const;
  [[nodiscard]] std::string reply_to() const;
  // Of a consumer's message.
  [[nodiscard]] bool redelivered() const;

 private:
  std::shared_ptr<void> message_;
};

class Subscription {
 public:
  explicit Subscription(void* subscription);

  std::optional<Message> next(std::chrono::milliseconds patience);

 private:
  std::shared_ptr<void> subscription_;
};

// An address that does not answer within this is more likely a mistake than an outage.
inline constexpr std::chrono::seconds kFirstContact{10};

enum class Answer : std::uint8_t { none, accepts, wrong_token };
using Answers = std::map<std::string, Answer>;  // by server
// Throws InputError if more of them turn the token down than accept it, and Unavailable if none answers.
Answers greet_servers(const Settings& settings, const Credentials& credentials);
// Throws Unavailable.
void require_quorum(const Answers& answers);

// The user that may ask the servers about themselves. It reaches no stream.
inline constexpr const char* kMonitor = "monitor";

struct StreamShape {
  const char* name;
  const char* subjects;  // of each of which it keeps the last message
};

// A subject's last message. If there is none, its sequence number is 0.
struct Stored {
  std::string text;
  std::uint64_t sequence = 0;

  bool operator==(const Stored&) const = default;
};

struct Backlog {
  std::uint64_t waiting = 0;
  std::uint64_t handed_out = 0;
};

// Calls throw Unavailable. Once made, it reconnects by itself for ever.
class Connection {
 public:
  // If no server accepts it in time, it throws as greet_servers() does.
  Connection(const Settings& settings, const Credentials& credentials,
             Clock::duration patience = kFirstContact, const char* user = nullptr);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  [[nodiscard]] bool connected() const;
  // Without a receipt.
  void announce(const std::string& subject, std::string_view text);
  void ask(const std::string& subject, std::string_view text, const std::string& reply_to);
  std::string request(const std::string& subject, std::string_view text);
  Subscription listen(const std::string& subjects);

  // Makes it if it is absent. Its messages never expire, even if an earlier release made it.
  void provide_stream(const StreamShape& stream, int replicas);
  // Adds a message that means nothing, and gives its sequence number.
  std::uint64_t mark(const StreamShape& stream);
  // Has the stream's servers take a new snapshot, as they do after every 8 MiB. It is what they give a
  // replica that is far behind.
  void force_snapshot(const StreamShape& stream);
  // Returns once a majority of the stream's servers have it.
  void put(const std::string& subject, std::string_view text);
  // Likewise, but only in place of the message with that sequence number. Gives the new number.
  std::optional<std::uint64_t> replace(const std::string& subject, const Stored& stored);
  Stored get(const StreamShape& stream, const std::string& subject);
  // In one round trip, from any replica. So it may leave some out.
  std::vector<std::string> get_some(const StreamShape& stream, std::span<const std::string> subjects);
  std::vector<std::string> list(const StreamShape& stream, const std::string& subjects);
  void purge(const StreamShape& stream, const std::string& subjects);

  // A message that is not acknowledged or renewed within `lease` is handed out again.
  void add_consumer(const StreamShape& stream, const std::string& name, const std::string& subjects,
                    std::chrono::seconds lease, std::chrono::seconds longest_unused);
  void delete_consumer(const StreamShape& stream, const std::string& name);
  // Empty if there is no such consumer.
  std::optional<Backlog> backlog(const StreamShape& stream, const std::string& consumer);
  // For a consumer's message. None throws or waits: if the word is lost, the message comes again.
  void renew(const Message& message) { answer(message, "+WPI"); }
  void acknowledge(const Message& message) { answer(message, "+ACK"); }
  void give_back(const Message& message) { answer(message, "-NAK"); }

 private:
  void answer(const Message& message, std::string_view word);
  struct Handles;
  [[nodiscard]] const Handles& live() const;

  std::unique_ptr<Handles> handles_;
};

// One thread's way to a consumer. The client's own would wait for a message, and so keep a core from other
// work.
class Puller {
 public:
  Puller(Connection& connection, const StreamShape& stream, const std::string& consumer);

  // Empty if the consumer has nothing just now. Throws Unavailable.
  std::optional<Message> fetch();

 private:
  Connection& connection_;
  std::string subject_;
  std::string inbox_;
  Subscription replies_;
};

// Hexadecimal digits that nothing else in the pool has.
std::string unique_name();

}  // namespace kestrel::pool
