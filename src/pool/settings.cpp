#include "pool/settings.hpp"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "link/address.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::pool {

using vehicle::InputError;

std::string ServerAddress::at(int some_port) const {
  return fmt::format("{}:{}", host.find(':') == std::string::npos ? host : "[" + host + "]", some_port);
}

ServerAddress parse_server(const std::string& text, std::string_view source) {
  constexpr int kRouteOffset = 100;
  constexpr std::size_t kLongest = 300;
  const std::regex form(R"((?:([\w.-]+)|\[([0-9a-fA-F:.]+)\]):(\d{1,5})(?:/(\d{1,5}))?)");
  std::smatch parts;
  if (text.size() > kLongest || !std::regex_match(text, parts, form))
    throw InputError(fmt::format("{}: {:?} is not HOST:PORT", source, text));
  link::require_unpadded(parts[1]);
  const int port = std::stoi(parts[3]);
  if (port < 1 || port > UINT16_MAX) throw InputError(fmt::format("{}: there is no port {}", source, port));
  return {parts[parts[1].matched ? 1 : 2], port,
          parts[4].matched ? std::stoi(parts[4]) : port + kRouteOffset};
}

Settings settings_from_environment(const std::string& token) {
  // JetStream keeps no more copies than this, so a majority of more servers might have too few of them.
  constexpr std::size_t kMostServers = 5;
  Settings settings{{}, token};
  const char* servers = std::getenv("KESTREL_POOL");
  std::string list = servers == nullptr ? "" : servers;
  std::ranges::replace(list, ',', ' ');
  std::istringstream words(list);
  for (std::string word; words >> word;) settings.servers.push_back(parse_server(word, "KESTREL_POOL"));
  if (settings.servers.empty())
    throw InputError("set KESTREL_POOL to the pool's servers, such as rig-1:7500,rig-2:7500,rig-3:7500");
  if (settings.servers.size() > kMostServers) {
    throw InputError(fmt::format(
        "KESTREL_POOL names {} servers, but only {} can hold the queue; let the others join without --serve",
        settings.servers.size(), kMostServers));
  }
  if (settings.token.empty())
    throw InputError("set KESTREL_TOKEN to the pool's token, one long random secret for all its machines");
  std::ranges::sort(settings.servers, {}, &ServerAddress::name);
  const auto twice = std::ranges::adjacent_find(settings.servers, {}, &ServerAddress::name);
  if (twice != settings.servers.end())
    throw InputError(fmt::format("KESTREL_POOL names {} twice", twice->name()));
  return settings;
}

std::string host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

}  // namespace kestrel::pool
