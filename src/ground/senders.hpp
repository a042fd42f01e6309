// Who may command a vehicle. A datagram from this machine is known by the owner of the port that it came
// from.
#pragma once

#include <set>

#include "ground/udp.hpp"
#include "os/socket_users.hpp"

namespace kestrel::ground {

class Senders {
 public:
  // Besides this user and root: names, numbers or "any". Throws vehicle::InputError.
  explicit Senders(const std::vector<std::string>& users);

  // Call after datagrams have been read, and before they are judged.
  void look_again() { ports_.reset(); }
  [[nodiscard]] bool may_command(const Endpoint& from);

 private:
  std::set<uid_t> users_;
  bool allows_any_ = false;
  bool has_refused_ = false;
  std::optional<std::multimap<std::uint16_t, uid_t>> ports_;
};

}  // namespace kestrel::ground
