// Tells the record what an application has fetched, and what its final replays have passed over.
#pragma once

#include <utility>

#include "node/read_back.hpp"

namespace kestrel::node {

class FetchReport {
 public:
  explicit FetchReport(const TellHolding& tell) : tell_(tell), spans_(record::Holding::Kind::fetched, tell) {}

  // `sifted`: a replay of chosen streams may read all of it and give nothing.
  void on_begun(Nanos now, disk::Range sifted) {
    sifted_ = {std::min(sifted.first, sifted.end), sifted.end};
    tell_moved(now);
  }
  void on_latest_asked() {
    is_latest_ = true;
    tell_({.kind = record::Holding::Kind::latest_asked});
  }
  void on_fetched(Nanos now, record::Position position, const disk::Entry& entry) {
    sifted_.first = std::min(position, sifted_.end);
    if (now >= moved_at_ + kTellsEvery) tell_moved(now);
    if (is_latest_) {
      tell_({.first = position,
             .end = position + 1,
             .kind = record::Holding::Kind::latest_given,
             .sum = {.plain = entry.stream}});
    }
    spans_.add(position, {&entry, 1});
    given_.add({position, position + 1});
  }
  void on_provisional(record::Position from) {
    given_.add({from, ~record::Position{0}});
    is_latest_ = false;
  }
  // `asked` is empty unless it was a replay.
  void on_done(disk::Range asked) {
    flush();
    if (std::exchange(is_latest_, false)) tell_({.kind = record::Holding::Kind::latest_done});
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
    tell_({.kind = record::Holding::Kind::fetch_over});
  }
  // For a fetch that its node does not live to finish.
  void flush() { spans_.flush(); }

 private:
  static constexpr Nanos kTellsEvery = std::chrono::milliseconds(100);

  void tell_moved(Nanos now) {
    moved_at_ = now;
    tell_({.first = sifted_.first, .end = sifted_.end, .kind = record::Holding::Kind::fetch_moved});
  }

  TellHolding tell_;
  Spans spans_;
  disk::RangeSet given_;  // or provisional
  disk::Range sifted_{};
  Nanos moved_at_{};
  bool is_latest_ = false;
};

}  // namespace kestrel::node
