#include "pool/roster.hpp"

#include <fmt/format.h>

namespace kestrel::pool {

void send_heartbeat(Connection& connection, const Heartbeat& heartbeat) {
  connection.announce("heartbeat", text_of(heartbeat));
}

std::string refusal_of(const Heartbeat& machine, const Posting& posting) {
  if (machine.build != posting.build)
    return fmt::format("it has another build of kestrel ({}, {:.8}, where the job needs {:.8})",
                       machine.version, machine.build, posting.build);
  const auto refusal = machine.refusals.find(posting.queue);
  return !machine.trouble.empty() || refusal == machine.refusals.end() ? machine.trouble : refusal->second;
}

Roster::Roster(Connection& connection) : heard_(connection.listen("heartbeat")) {}

std::vector<Heartbeat> Roster::machines() {
  const Clock::time_point now = Clock::now();
  while (const std::optional<Message> message = heard_.next({})) {
    if (const auto heartbeat = parse_as<Heartbeat>(message->text()))
      latest_[heartbeat->name + heartbeat->id] = {*heartbeat, now};
  }
  std::erase_if(latest_, [&](const auto& entry) { return now - entry.second.second > 5 * kHeartbeatPeriod; });
  std::vector<Heartbeat> all;
  all.reserve(latest_.size());
  for (const auto& [name, heard] : latest_) all.push_back(heard.first);
  return all;
}

}  // namespace kestrel::pool
