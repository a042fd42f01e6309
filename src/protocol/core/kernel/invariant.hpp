// A broken invariant stops the node, which the others treat as a crash.
#pragma once

namespace kestrel::protocol::core {

// The platform defines it. `number` is the invariant's number in docs/protocol.md.
[[noreturn]] void invariant_broken(int number);

constexpr void invariant(int number, bool holds) {
  if (!holds) invariant_broken(number);
}

}  // namespace kestrel::protocol::core
