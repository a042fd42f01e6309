// Certificates from the token. Every machine works the same authority out from it, and trusts only what that
// has signed, so each end of a TLS connection proves that it knows the token.
#pragma once

#include "pool/settings.hpp"

namespace kestrel::pool {

// In every certificate. No public authority may sign this name.
inline constexpr const char* kCertifiedName = "pool.kestrel.invalid";

// Each in PEM.
struct Credentials {
  std::string authority;
  std::string certificate;  // good for a client, and for any of the servers' hosts
  std::string key;          // new each time
};

Credentials make_credentials(const Settings& settings);

}  // namespace kestrel::pool
