// Everything between the agreed order and a node's application: deliveries, outcomes and fetches.
#pragma once

#include "protocol/core/log/fetcher.hpp"

namespace kestrel::protocol::core {

class Log {
 public:
  Log(Context& context, const Tip& tip, Transmitter& transmitter, Arena& arena);

  // The node is a member, and deliveries start at that position.
  void on_admitted(Position view);
  // A round that the node holds whole, member or not. The tip is already past it.
  void on_ordered(Position first, std::span<const Entry> entries) {
    if (!entries.empty() && !delivery_.pass_on(first, entries)) take_out_of_step(first, entries);
  }
  // The tip has moved without the entries.
  void on_skipped();
  void on_excluded();
  // This own message may be ordered from now on, after the stream's earlier ones. Check has_room() first.
  void on_launched(StreamId stream, Serial serial, Print print = kAnyBytes);
  // It never will be after all, nor will the stream's later ones. False if the log is to settle it all the
  // same.
  bool withdraw(StreamId stream, Serial serial) { return receipts_.withdraw(stream, serial); }
  // An announcement, a request for entries or a parcel, sent or received.
  void on_frame(const Header& header, const can::Event& event);
  void on_timer(Timer timer);
  bool replay(Range range) { return fetcher_.begin(Query::entries, range); }
  bool fetch_latest() { return fetcher_.begin(Query::latest, {0, context_.plan.rank_of_stream.size()}); }
  void wind_down() { fetcher_.wind_down(); }
  void stop() { receipts_.give_up(); }
  void use(PageSource& own_disk) { fetcher_.use(own_disk); }

  [[nodiscard]] bool has_room(StreamId stream) const { return receipts_.has_room(stream); }
  // When the oldest unfilled gap began: kNever if there is none, kLongAgo if deliveries cannot go on.
  [[nodiscard]] Nanos gap_since() const { return delivery_.gap_since(); }
  [[nodiscard]] Nanos gap_shrank() const { return delivery_.gap_shrank(); }
  [[nodiscard]] bool owes_outcomes() const { return !receipts_.empty(); }
  [[nodiscard]] bool fetching() const { return fetcher_.fetching(); }
  [[nodiscard]] bool settled() const { return !owes_outcomes() && !fetching(); }
  void add_interest(Interest& interest, bool callbacks) const;

 private:
  void take_out_of_step(Position first, std::span<const Entry> entries);
  void note_era();

  Context& context_;
  const Tip& tip_;
  Receipts receipts_;
  Delivery delivery_;
  Fetcher fetcher_;
  Era era_ = 0;  // of the receipts
};

}  // namespace kestrel::protocol::core
