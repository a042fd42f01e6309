// Which positions a disk may drop. Entries bear no time, so the span to keep is a count of messages.
#pragma once

#include "disk/segment.hpp"

namespace kestrel::disk {

// The position that has `messages` of those held at or above it, or 0. Views do not count. For each node that
// one of them admits, `per_start[node]` more are kept, since its streams' allowance may have begun afresh.
Position retention_limit(const RangeSet& held, const Views& views, std::uint64_t messages,
                         std::span<const std::uint64_t> per_start);

}  // namespace kestrel::disk
