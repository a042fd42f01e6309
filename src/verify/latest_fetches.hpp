// For each stream, `fetch_latest` gives the last message that had been accepted when it was asked, or a later
// one.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "record/events.hpp"

namespace kestrel::verify {

class LatestFetches {
 public:
  struct Stale {
    StreamId stream = 0;
    record::Position accepted = 0;
  };

  void on_accept(const record::Event& accept) {
    if (ends_.size() <= accept.stream) ends_.resize(accept.stream + 1);
    ends_[accept.stream] = std::max(ends_[accept.stream], accept.position + 1);
  }

  // At the end of an answer, returns the first message that it owed.
  std::optional<Stale> on_holding(const record::Holding& holding) {
    using enum record::Holding::Kind;
    if (holding.kind == latest_asked) owed_[holding.node] = ends_;
    if (holding.kind != latest_given && holding.kind != latest_done) return std::nullopt;
    std::vector<record::Position>& owed = owed_[holding.node];
    if (holding.kind == latest_given) {
      if (holding.sum.plain < owed.size() && owed[holding.sum.plain] <= holding.end)
        owed[holding.sum.plain] = 0;
      return std::nullopt;
    }
    const auto first = std::ranges::find_if(owed, [](record::Position end) { return end != 0; });
    if (first == owed.end()) return std::nullopt;
    return Stale{static_cast<StreamId>(first - owed.begin()), *first - 1};
  }

  // Those below there are gone for good.
  void forget_below(record::Position limit) {
    const auto is_gone = [&](record::Position end) { return end <= limit; };
    std::ranges::replace_if(ends_, is_gone, 0);
    for (auto& [node, owed] : owed_) std::ranges::replace_if(owed, is_gone, 0);
  }

  // By stream: just after its last accepted message, or 0.
  [[nodiscard]] const std::vector<record::Position>& ends() const { return ends_; }

  KESTREL_SAVED(ends_, owed_);

 private:
  std::vector<record::Position> ends_;                    // by stream: just after its last accepted message
  std::map<NodeId, std::vector<record::Position>> owed_;  // likewise, or 0 once that node has been given it
};

}  // namespace kestrel::verify
