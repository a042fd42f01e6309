// Takes a computer's asks over the cross-link, and answers the others' asks: those of a replay or
// fetch_latest, and the Heir's.
//
// It only changes the way that an ask and its page go. Whom to ask, and what is final, is the asker's
// business as ever. An ask that the link does not answer is put back on the bus.
#pragma once

#include "protocol/core/crosslink/datagram.hpp"
#include "protocol/core/crosslink/link_timing.hpp"
#include "protocol/core/log/fetcher.hpp"
#include "protocol/core/log/heir.hpp"

namespace kestrel::protocol::core {

class Courier {
 public:
  Courier(Context& context, const LinkTiming& timing, DatagramPort& port, Transmitter& transmitter,
          Fetcher& fetcher, Heir& heir, Arena& arena)
      : context_(context),
        timing_(timing),
        port_(port),
        transmitter_(transmitter),
        fetcher_(fetcher),
        heir_(heir),
        trips_{{{Errand::replay, arena.take<std::uint8_t>(DatagramPort::kBodyBytes)},
                {Errand::inheritance, arena.take<std::uint8_t>(DatagramPort::kBodyBytes)}}} {}

  // As the stack acts, before the askers are polled: gives them the pages that have come.
  void deliver();
  // And after that. `heard`: on the link. Returns whether it is to be polled.
  bool divert(SeatSet heard);
  // Or else it has nothing to divert.
  [[nodiscard]] bool has_askers() const { return fetcher_.fetching() || heir_.active(); }

  void on_ask(const DatagramHead& head, ByteSpan body);
  void on_page(const DatagramHead& head, ByteSpan body);
  // Returns when to call again.
  Nanos poll() { return std::min(poll(trips_[0]), poll(trips_[1])); }
  // Until then the stack must act.
  [[nodiscard]] bool has_news() const { return std::ranges::any_of(trips_, &Trip::has_news); }

 private:
  enum class Stage : std::uint8_t { idle, asking, answered, failed };
  // One asker's.
  struct Trip {
    Errand errand;
    std::span<std::uint8_t> room;
    std::size_t size = 0;  // of the page in it
    Ask ask{};
    Position serial = 0;  // of that ask, so that no page passes for the answer to a later one
    Nanos asks_at = kNever;
    int tries = 0;
    Stage stage = Stage::idle;

    [[nodiscard]] Tag tag() const { return {Kind::ask, static_cast<int>(errand)}; }
    [[nodiscard]] bool has_news() const { return stage == Stage::answered || stage == Stage::failed; }
  };

  void deliver(Trip& trip);
  bool divert(Trip& trip, SeatSet heard);
  Nanos poll(Trip& trip);
  [[nodiscard]] std::optional<Ask> open_ask(const Trip& trip) const {
    return trip.errand == Errand::replay ? fetcher_.replay_walk().open_ask() : heir_.open_ask();
  }
  [[nodiscard]] can::Frame frame_of(const Ask& ask) const;

  Context& context_;
  const LinkTiming& timing_;
  DatagramPort& port_;
  Transmitter& transmitter_;
  Fetcher& fetcher_;
  Heir& heir_;
  std::array<Trip, 2> trips_;
  Position serial_ = 0;           // the last
  Nanos rests_until_ = kLongAgo;  // since the link has left an ask unanswered
};

}  // namespace kestrel::protocol::core
