// Takes the asks of a computer's replay or fetch_latest over the cross-link, and answers the others'.
//
// It only changes the way that an ask and its page go. Whom to ask, and what is final, is the asker's
// business as ever. An ask that the link does not answer is put back on the bus.
#pragma once

#include "protocol/core/crosslink/datagram.hpp"
#include "protocol/core/crosslink/link_timing.hpp"
#include "protocol/core/log/fetcher.hpp"

namespace kestrel::protocol::core {

class Courier {
 public:
  Courier(Context& context, const LinkTiming& timing, DatagramPort& port, Transmitter& transmitter,
          Fetcher& fetcher, Arena& arena)
      : context_(context),
        timing_(timing),
        port_(port),
        transmitter_(transmitter),
        fetcher_(fetcher),
        room_(arena.take<std::uint8_t>(DatagramPort::kBodyBytes)) {}

  // As the stack acts, before the Fetcher is polled: gives it the page that has come.
  void deliver();
  // And after that. `heard`: on the link. Returns whether it is to be polled.
  bool divert(SeatSet heard);
  // Or else it has nothing to divert.
  [[nodiscard]] bool has_askers() const { return fetcher_.fetching(); }

  void on_ask(const DatagramHead& head, ByteSpan body);
  void on_page(const DatagramHead& head, ByteSpan body);
  // Returns when to call again.
  Nanos poll();
  // Until then the stack must act.
  [[nodiscard]] bool has_news() const { return stage_ == Stage::answered || stage_ == Stage::failed; }

 private:
  enum class Stage : std::uint8_t { idle, asking, answered, failed };

  [[nodiscard]] can::Frame frame_of(const Ask& ask) const;

  Context& context_;
  const LinkTiming& timing_;
  DatagramPort& port_;
  Transmitter& transmitter_;
  Fetcher& fetcher_;
  std::span<std::uint8_t> room_;
  std::size_t size_ = 0;  // of the page in it
  Ask ask_{};
  Position serial_ = 0;  // of that ask, so that no page passes for the answer to a later one
  Nanos asks_at_ = kNever;
  Nanos rests_until_ = kLongAgo;  // since the link has left an ask unanswered
  int tries_ = 0;
  Stage stage_ = Stage::idle;
};

}  // namespace kestrel::protocol::core
