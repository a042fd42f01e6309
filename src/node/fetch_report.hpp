// Tells the record what an application has fetched, and what its final replays have passed over.
#pragma once

#include "node/read_back.hpp"

namespace kestrel::node {

class FetchReport {
 public:
  explicit FetchReport(const TellHolding& tell) : tell_(tell), spans_(record::Holding::Kind::fetched, tell) {}

  void on_fetched(record::Position position, const disk::Entry& entry) {
    spans_.add(position, {&entry, 1});
    given_.add({position, position + 1});
  }
  void on_provisional(record::Position from) { given_.add({from, ~record::Position{0}}); }
  // `asked` is empty unless it was a replay.
  void on_done(disk::Range asked) {
    flush();
    while (asked.first < asked.end) {
      const disk::Range next = given_.from(asked.first).value_or(disk::Range{asked.end, asked.end});
      if (next.first > asked.first) {
        tell_({.first = asked.first,
               .end = std::min(next.first, asked.end),
               .kind = record::Holding::Kind::skipped});
      }
      asked.first = next.end;
    }
    given_ = {};
  }
  // For a fetch that its node does not live to finish.
  void flush() { spans_.flush(); }

 private:
  TellHolding tell_;
  Spans spans_;
  disk::RangeSet given_;  // or provisional
};

}  // namespace kestrel::node
