// Remembers a node's latest data frames. A babbler replays its most urgent recent frame, so any slow data
// that it replays has come since its last life-sign or urgent message. A computer proposes no frame that it
// has seen in that time, and a healthy sender never sends one: it first sends a life-sign, which empties the
// memory.
//
// An urgent frame is often repeated at once. Its stamp tells a later replay, except when it has wrapped, so
// for these the filter remembers when each was first heard. It also remembers the last few frames that came
// with an old stamp, since a computer that babbles may replay what it once relayed of a stream that goes on.
#pragma once

#include <span>

#include "protocol/core/codec/data_frames.hpp"
#include "protocol/core/memory.hpp"

namespace kestrel::protocol::core {

class ReplayFilter {
 public:
  // For the streams of those senders.
  ReplayFilter(const Plan& plan, NodeSet senders, Arena& arena);

  // A life-sign or urgent message. The second bus's copy comes later, and must not count again.
  void on_outranked(NodeId node, Nanos at) {
    if (contains(senders_, node) && at - outranked_at(node) > plan_.timing.longest_hold)
      outranked_at(node) = at;
  }
  // It may have missed frames until now, so it doubts each sender's short frames until that one's next
  // life-sign.
  void on_deaf(Nanos until) { deaf_until_ = until; }
  // Both of these take a data frame.
  [[nodiscard]] bool seen(CellNo cell, const can::Frame& frame, Nanos now) const;
  void remember(CellNo cell, const can::Frame& frame, Nanos at) {
    Sighting& last = sighting(cell, frame);
    const std::uint32_t print = print_of(frame);
    if (print != last.print || !plan_.urgent(plan_.rank_of_cell[cell])) last = {at.count(), print};
  }
  void remember_stale(const can::Frame& frame) { stale_.add(print_of(frame)); }

  // A message that came in the long form may have gone out short before, unheard here.
  void remember_short_form(Message message, Nanos at);
  // A short frame that is no news may yet be a new frame, if its message has moved on to another band.
  void remember_older_band(CellNo cell, const can::Frame& frame, Nanos at);

  // Takes every ask. A healthy node's alternate, so one that comes three times running is a babbler's. The
  // guardians would refuse its answer as a repeat, and a round's next frame would wait behind that.
  bool keeps_asking(const can::Event& ask);

 private:
  struct Sighting {
    [[gnu::packed, gnu::aligned(4)]] Nanos::rep at = kLongAgo.count();
    std::uint32_t print = 0;
  };
  struct LastAsk {
    Nanos at = kLongAgo;
    std::uint32_t print = 0;
    bool repeated = false;
  };

  static std::uint32_t print_of(const can::Frame& frame) {
    return static_cast<std::uint32_t>(mix(frame.arbitration_key(), word_of(frame.data)));
  }
  [[nodiscard]] Nanos& outranked_at(NodeId sender) const {
    return outranked_[std::popcount(senders_ & (only(sender) - 1))];
  }
  [[nodiscard]] Sighting& sighting(CellNo cell, const can::Frame& frame) const;

  const Plan& plan_;
  NodeSet senders_;
  Nanos deaf_until_ = kLongAgo;
  Latest<std::uint32_t, 8> stale_;
  std::array<LastAsk, kBusCount> asks_{};
  std::span<Nanos> outranked_;
  std::span<std::uint16_t> first_;  // by stream, from the senders' lowest to their highest
  StreamId lowest_ = 0;
  std::span<Sighting> sightings_;  // one for each short identifier, and one for each cell's long frames
};

}  // namespace kestrel::protocol::core
