// The checker reads the disks only when a run ends. So whatever leaves a disk sooner is read back first, and
// the record gets its sums.
#pragma once

#include "disk/disk_log.hpp"
#include "record/events.hpp"

namespace kestrel::node {

// It fills in the time and the node.
using TellHolding = std::function<void(record::Holding)>;

// Before the retention limit rises to `limit`.
void read_back_before_drop(const disk::DiskLog& log, record::Position limit, const TellHolding& tell);
// Before the disk is replaced by an empty or an old one.
void read_back_whole(const std::shared_ptr<disk::Medium>& medium, const TellHolding& tell);

}  // namespace kestrel::node
