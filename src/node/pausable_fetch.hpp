// A program's fetch that can be put off, or paused if it is a replay. It goes on from where it was, and the
// program sees one answer. Freestanding.
#pragma once

#include "node/application.hpp"

namespace kestrel::node {

inline constexpr Position kNowhere = ~Position{0};

// A replay, or without a range a fetch_latest.
struct Fetch {
  std::optional<Range> range;

  bool begin(Host& host, const std::optional<StreamSet>& streams) const {
    if (!range) return host.fetch_latest();
    return streams ? host.replay_streams(*range, *streams) : host.replay(*range);
  }
};

class PausableFetch {
 public:
  explicit PausableFetch(Fetch fetch, const std::optional<StreamSet>& streams = {})
      : left_(fetch), streams_(streams) {}

  [[nodiscard]] bool is_put_off() const { return stage_ == Stage::put_off; }
  // Begins it, or goes on. If the host refuses, it is over.
  bool go_on(Host& host) {
    stage_ = Stage::under_way;
    provisional_ = kNowhere;
    if (left_.begin(host, streams_)) return true;
    give_up();
    return false;
  }
  void give_up() { provisional_ = left_.range.value_or(Range{}).first; }
  // Some more entries may come first.
  void pause(Host& host) {
    if (is_put_off() || !left_.range) return;
    stage_ = Stage::called_off;
    host.call_off_replay();
  }

  void on_fetched(Position position) {
    if (left_.range) left_.range->first = position + 1;
  }
  void on_provisional(Position from) { provisional_ = from; }
  // Returns whether it is over. Otherwise it is now put off.
  bool on_fetch_done() {
    if (stage_ != Stage::called_off || provisional_ == kNowhere) return true;
    // What is in doubt past its last entry is asked for again.
    Position& first = left_.range->first;
    if (provisional_ < first) doubted_ = std::min(doubted_, provisional_);
    first = std::max(first, provisional_);
    stage_ = Stage::put_off;
    return false;
  }
  // Once it is over: from where the answer is not final, or kNowhere.
  [[nodiscard]] Position provisional() const { return std::min(provisional_, doubted_); }

 private:
  enum class Stage : std::uint8_t { put_off, under_way, called_off };

  Fetch left_;
  std::optional<StreamSet> streams_;
  Position doubted_ = kNowhere;      // by the parts that have ended
  Position provisional_ = kNowhere;  // the part under way
  Stage stage_ = Stage::put_off;
};

}  // namespace kestrel::node
