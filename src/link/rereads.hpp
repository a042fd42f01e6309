// When a simulated computer's scrub goes past the page cache, to the host's own medium.
//
// The scrub comes round many times a second while the log is short. But that medium decays by the wall clock,
// and a whole fleet shares it. So a segment is read from it soon after it has been written, and then once a
// minute (journal/the-hosts-disk.md).
#pragma once

#include <chrono>
#include <map>
#include <utility>

#include "disk/medium.hpp"

namespace kestrel::link {

class Rereads {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr std::chrono::minutes kPeriod{1};

  void on_write(disk::SegmentId segment, std::size_t offset, std::size_t size) {
    if (const auto read = recent_.find(segment); read != recent_.end()) {
      read->second.fresh += size;
      read->second.end = offset + size;
    }
  }

  // Asked each time that the scrub comes to it. True if it is to be read from the medium now.
  bool is_due(disk::SegmentId segment, Time now) {
    if (const auto found = recent_.find(segment);
        found != recent_.end() && now < found->second.at + kPeriod) {
      Read& read = found->second;
      const bool grows = std::exchange(read.fresh_when_asked, read.fresh) != read.fresh;
      if (read.fresh == 0 || (grows && kShares * read.fresh < read.end)) return false;
    }
    std::erase_if(recent_, [now](const auto& one) { return now >= one.second.at + kPeriod; });
    recent_[segment] = {now};
    return true;
  }

 private:
  // One that grows waits until one share of it is fresh, and so is read about that many times over in all.
  static constexpr std::size_t kShares = 3;

  struct Read {
    Time at;
    std::size_t fresh = 0;  // bytes written since
    std::size_t fresh_when_asked = 0;
    std::size_t end = 0;  // of the last write
  };

  std::map<disk::SegmentId, Read> recent_;
};

}  // namespace kestrel::link
