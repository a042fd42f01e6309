// What a computer tells the record about its disk. It holds all that it delivers, which the record shows
// anyway, so only the rest is told.
#pragma once

#include "disk/disk_log.hpp"
#include "record/events.hpp"

namespace kestrel::node {

class Holdings {
 public:
  void on_change(Nanos at, disk::Change change, disk::Range range) {
    using enum record::Holding::Kind;
    constexpr std::array kKinds{written, synced, dropped, listed, inventory};
    const bool gained = change == disk::Change::written || change == disk::Change::synced;
    if (change == disk::Change::inventory) delivered_ = {};  // some of that may be what was lost
    if (gained && delivered_.covers(range)) return;
    if (joins_writes && change == disk::Change::written && !news.empty() && news.back().kind == written &&
        news.back().at == at && news.back().end == range.first && range.end == range.first + 1) {
      news.back().end = range.end;
      return;
    }
    news.push_back({at, range.first, range.end, kNoNode, kKinds[static_cast<std::size_t>(change)]});
  }

  // Entries are written just before they are delivered.
  void on_delivered(disk::Range range) {
    delivered_.add(range);
    if (news.empty() || news.back().kind != record::Holding::Kind::written) return;
    if (delivered_.covers({news.back().first, news.back().end})) news.pop_back();
  }

  std::vector<record::Holding> news;
  bool joins_writes = false;  // of one instant. A cross-link brings millions of entries, one by one.

 private:
  disk::RangeSet delivered_;
};

}  // namespace kestrel::node
