#include "ground/senders.hpp"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <charconv>

#include "vehicle/input_error.hpp"

namespace kestrel::ground {
namespace {

uid_t user_named(const std::string& name) {
  if (const passwd* entry = ::getpwnam(name.c_str())) return entry->pw_uid;
  uid_t number = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
  if (error != std::errc() || end != name.data() + name.size())
    throw vehicle::InputError(fmt::format("--allow-user: there is no user \"{}\"", name));
  return number;
}

}  // namespace

Senders::Senders(const std::vector<std::string>& users) : users_{0, ::geteuid()} {
  for (const std::string& name : users) {
    allows_any_ |= name == "any";
    if (name != "any") users_.insert(user_named(name));
  }
}

// Anyone could send and close at once, so a port that is closed is nobody's.
bool Senders::may_command(const Endpoint& from) {
  if (allows_any_) return true;
  if (!ports_) ports_ = os::users_of_udp_ports();
  const auto [first, end] = ports_->equal_range(from.port());
  const auto is_allowed = [this](const auto& port) { return users_.contains(port.second); };
  if ((first != end && std::all_of(first, end, is_allowed)) || !from.is_this_machine()) return true;
  if (!std::exchange(has_refused_, true)) {
    fmt::print(
        stderr, "kestrel: rejected a command from {}, since {}; --allow-user names who may command\n",
        from.text(),
        first == end ? "its socket was closed before its user could be seen" : "that is another user's");
  }
  return false;
}

}  // namespace kestrel::ground
