#include "link/token.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>

#include "os/fd.hpp"

namespace kestrel::link {
namespace {

constexpr std::string_view kNodeKeyPrefix = "kestrel-node-key-";

std::string taken_token;

}  // namespace

void take_token_from_environment() {
  char* token = std::getenv("KESTREL_TOKEN");
  if (token == nullptr) return;
  taken_token = token;
  ::unsetenv("KESTREL_TOKEN");
  ::explicit_bzero(token, taken_token.size());
}

const std::string& given_token() { return taken_token; }

std::string make_node_key() {
  std::array<std::uint8_t, 16> bytes{};
  os::checked(::getentropy(bytes.data(), bytes.size()), "getentropy");
  return fmt::format("{}{:02x}", kNodeKeyPrefix, fmt::join(bytes, ""));
}

bool is_node_key(std::string_view secret) { return secret.starts_with(kNodeKeyPrefix); }

}  // namespace kestrel::link
