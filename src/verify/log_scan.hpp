// Reads the agreed log on several threads, and gives it to one thread in order.
#pragma once

#include "disk/agreed_log.hpp"
#include "verify/recovered_log.hpp"

namespace kestrel::verify {

// Those `parts` of it. `open` gives another thread a log of its own, or nothing if the disks cannot be
// shared. Returns whether it has met read errors.
bool scan_log(disk::AgreedLog& log, const std::function<std::optional<disk::AgreedLog>()>& open,
              std::size_t threads, const disk::RangeSet& parts, const RecoveredLog::Visit& visit);

}  // namespace kestrel::verify
