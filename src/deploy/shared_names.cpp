#include "deploy/shared_names.hpp"

#include <algorithm>
#include <array>

#include "protocol/core/codec/hash.hpp"

namespace kestrel::deploy {

namespace core = protocol::core;

std::size_t shared_names(const core::Plan& plan, core::Names names, std::span<core::Rank> into) {
  struct Decoded {
    core::Digest plan = 0;
    core::Names names;
    std::size_t count = 0;
    std::array<core::Rank, core::kMaxNames> ranks{};
  };
  // A sleeping node is a few rounds behind the others.
  static constinit thread_local std::array<Decoded, 64> latest{};
  Decoded& decoded = latest[core::hash(names.code, names.size) % latest.size()];
  if (decoded.plan != plan.fingerprint || decoded.names != names) {
    decoded.plan = plan.fingerprint;
    decoded.names = names;
    decoded.count = core::decode_names(plan, names, decoded.ranks);
  }
  const std::size_t count = std::min(decoded.count, into.size());
  std::copy_n(decoded.ranks.begin(), count, into.begin());
  return count;
}

}  // namespace kestrel::deploy
