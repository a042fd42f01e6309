#include "protocol/core/kernel/invariant.hpp"

namespace kestrel::protocol::core {

// Weak, so that firmware can record the number before it resets.
[[gnu::weak]] void invariant_broken(int /*number*/) { __builtin_trap(); }

}  // namespace kestrel::protocol::core
