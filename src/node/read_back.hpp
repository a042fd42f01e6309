// The checker reads the disks only when a run ends. So whatever leaves a disk sooner is read back first, and
// the record gets its sums.
#pragma once

#include "disk/disk_log.hpp"
#include "record/events.hpp"

namespace kestrel::node {

// It fills in the time and the node.
using TellHolding = std::function<void(record::Holding)>;

// The checker keeps one sum for each span of positions, whose width is some power of two. So each sum that is
// told is over such a span too.
class Spans {
 public:
  Spans(record::Holding::Kind kind, TellHolding tell) : kind_(kind), tell_(std::move(tell)) {}

  void add(record::Position first, std::span<const disk::Entry> entries);
  void flush();

 private:
  record::Holding::Kind kind_;
  TellHolding tell_;
  std::vector<std::uint64_t> hashes_;  // of the positions up to end_
  record::Position end_ = 0;
};

// Before the retention limit rises to `limit`.
void read_back_before_drop(const disk::DiskLog& log, record::Position limit, const TellHolding& tell);
// Before the disk is replaced by an empty or an old one.
void read_back_whole(const std::shared_ptr<disk::Medium>& medium, const TellHolding& tell);

}  // namespace kestrel::node
