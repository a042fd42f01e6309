#include "pool/elections.hpp"

#include <fmt/format.h>

#include <cstring>

#include "pool/connection.hpp"
#include "pool/files.hpp"

namespace kestrel::pool {
namespace {

using namespace std::chrono_literals;

// With its own shortest wait after this, a server outlasts another's longest.
constexpr auto kHoldBack = 6s;
constexpr auto kReminderPeriod = 500ms;
// A leader sends something every second.
constexpr auto kSilence = 1500ms;

constexpr std::size_t kIdBytes = 8;
// A request for a vote has the candidate's term, the term and index of its last entry, and then its ID.
constexpr std::size_t kBytesBeforeId = 24;

// What a leader sends begins with this, in little-endian order.
struct [[gnu::packed]] AppendEntries {
  std::array<char, kIdBytes> leader;
  std::uint64_t term, commit, previous_term, previous_index;
  std::uint16_t entries;  // which share one index
};
using Position = std::pair<std::uint64_t, std::uint64_t>;  // a term and an index

std::string group_of(const Message& message) {
  return std::string(message.subject().substr(message.subject().rfind('.') + 1));
}

// It only delays one server's timers. A wrong guess can cost time, but the engine still decides who wins.
class ElectionWatch {
 public:
  ElectionWatch(const ServerAddress& server, const Credentials& credentials)
      : monitor_({{server}, ""}, credentials, 0s, kMonitor), id_(raft_id_of(server)) {}

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const Clock::time_point due = Clock::now() + kReminderPeriod; Clock::now() < due;) {
        if (const std::optional<Message> sent = from_leaders_.next(100ms)) hear_leader(*sent);
      }
      while (const std::optional<Message> position = positions_.next({})) compare(*position);
      while (const std::optional<Message> request = requests_.next({})) hear_candidate(*request);
      attempt([&] { remind(); });
    }
  }

 private:
  struct Heard {
    Position position;
    Clock::time_point at;
  };

  void hear_leader(const Message& message) {
    AppendEntries sent{};
    if (message.text().size() < sizeof sent) return;
    std::memcpy(&sent, message.text().data(), sizeof sent);
    const Position position(std::uint64_t{sent.term}, sent.previous_index + (sent.entries == 0 ? 0 : 1));
    heard_[group_of(message)] = {position, Clock::now()};
  }

  void compare(const Message& message) {
    const auto own = heard_.find(group_of(message));
    if (own != heard_.end() && parse_as<Position>(message.text()) > own->second.position)
      held_until_.try_emplace(own->first, Clock::now() + kHoldBack);
  }

  void hear_candidate(const Message& request) {
    if (request.text() == stale_request_) return;
    const std::string group = group_of(request);
    heard_.erase(group);
    held_until_.erase(group);
    if (request.text().ends_with(id_)) held_until_[group] = Clock::now() + kHoldBack;
  }

  void remind() {
    const Clock::time_point now = Clock::now();
    std::erase_if(heard_, [&](const auto& heard) { return now - heard.second.at > kHoldBack; });
    std::erase_if(held_until_, [&](const auto& held) { return held.second < now; });
    for (const auto& [group, last] : heard_) {
      if (now - last.at > kSilence) monitor_.announce("position." + group, text_of(last.position));
    }
    for (const auto& [group, until] : held_until_)
      monitor_.announce(fmt::format("{}.{}", id_, group), stale_request_);
  }

  Connection monitor_;
  const std::string id_;
  // Term 0 is over once anybody has stood. So the server refuses this, and only starts its wait again.
  const std::string stale_request_ = std::string(kBytesBeforeId, '\0') + id_;
  Subscription from_leaders_ = monitor_.listen("$NRG.AE.*");
  Subscription requests_ = monitor_.listen(fmt::format("{}*", kVoteRequests));
  Subscription positions_ = monitor_.listen("position.*");  // at which each server lost a leader
  std::map<std::string, Heard> heard_;                      // by group
  std::map<std::string, Clock::time_point> held_until_;     // likewise
};

}  // namespace

std::string raft_id_of(const ServerAddress& server) {
  constexpr std::string_view kDigits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  const std::string hash = sha256_of(server.name());
  std::string id;
  for (std::size_t byte = 0; byte < kIdBytes; ++byte)
    id += kDigits[std::stoul(hash.substr(2 * byte, 2), nullptr, 16) % kDigits.size()];
  return id;
}

void take_turns_in_elections(const ServerAddress& server, const Credentials& credentials,
                             const std::stop_token& stop) {
  while (!stop.stop_requested() && !attempt([&] { ElectionWatch(server, credentials).run(stop); }))
    std::this_thread::sleep_for(kReminderPeriod);
}

}  // namespace kestrel::pool
