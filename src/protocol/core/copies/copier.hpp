// Decides who sends which chunks on the buses. No two computers need agree on anything for that, and any may
// forget all of it at any time.
//
// A holder *offers* once, and then sends the scarcest entries that its table shows others to lack, for as
// long as there are any. The last offer has the bus. Another holder takes over if it alone has something
// scarcer, or if the chunks stop. So nobody waits for a holder that is away, and one that is back goes on at
// once.
//
// Every computer paints the chunks that pass into its table, and the Reporters correct that.
#pragma once

#include "protocol/core/copies/chunk_lengths.hpp"
#include "protocol/core/copies/reporter.hpp"

namespace kestrel::protocol::core {

class Copier {
 public:
  struct Heard {
    std::optional<Page> chunk;  // that the frame completes. Call on_chunk once it has been read.
    bool is_news = false;       // to the table
  };

  Copier(Context& context, Transmitter& transmitter, Holdings& table, ChunkSender& sender, Arena& arena)
      : context_(context),
        transmitter_(transmitter),
        table_(table),
        sender_(sender),
        readers_(context.plan, arena) {}

  void start(bool blank);
  // Call after each of the others, and whenever the table has changed.
  void plan(const Standing& standing);
  void on_offer(Seat seat, const Ask& offer);
  void on_report(Seat seat, const Report& report);
  void on_blank(Seat seat);
  void on_heard(SeatSet seats);
  void on_hello(Seat seat) { reporter_.on_hello(seat); }
  void on_plea(Seat seat);
  Heard on_frame(Seat seat, const can::Event& event);
  // `needless`: this disk had all of it.
  void on_chunk(Seat seat, Range range, bool needless);
  // A frame of any page.
  void on_reply(IdUse use, const can::Frame& frame);
  void on_silence(Nanos time) { flow_.on_silence(time); }
  // `alarm`: by the table, of which it may have only a `part`. `lists_come`: a round is open. Returns when to
  // call again.
  Nanos poll(Alarm alarm, bool part, bool lists_come);
  // It may do that even while it must be silent otherwise.
  Nanos poll_reports(bool outside) { return reporter_.poll(outside); }
  void fall_silent();
  void review_alarm() { offered_alarm_ = context_.budget.alarm(context_.now); }

  // The scarcest range that any computer present holds.
  [[nodiscard]] const std::optional<Need>& need() const { return need_; }
  [[nodiscard]] bool is_unanswered() const { return reporter_.is_unanswered(); }
  [[nodiscard]] bool is_roused() const { return reporter_.is_roused(); }
  [[nodiscard]] bool sends() const { return flow_.sends(); }
  // Since it started, it has heard of a refill that had begun before.
  [[nodiscard]] bool is_led() const { return is_led_; }
  // Entries that are sure to be needed yet, if the log reaches `safe`.
  [[nodiscard]] Position least_left(Position safe) const;
  [[nodiscard]] bool flows() const;
  // Chunks have lately passed or been asked for, or else it has just started, and some disk may lack more.
  [[nodiscard]] bool is_at_work() const;
  // However long ago the last passed, the bus has had no time for more.
  [[nodiscard]] bool is_kept_off() const { return need_ && flow_.flows && !flow_.has_paused(); }
  // A holder of what is needed most is sending entries that are not scarce, so it takes none to be.
  [[nodiscard]] bool is_overruled() const;
  [[nodiscard]] bool has_chunks() const { return own_need_.has_value(); }
  // At most f disks have the entries that are passing, or it cannot tell.
  [[nodiscard]] bool may_pass_scarce() const { return !flow_.is_known() || leaves_few(flow_.without); }
  [[nodiscard]] Nanos offered_at() const { return offered_at_; }

 private:
  void take_stock(Range range);
  void on_stray(Seat seat, bool had_stopped);
  void on_head(ChunkHead head);
  void note_lackers(SeatSet without);
  void begin(Seat seat, Range offered = {kNoPosition}, SeatSet without = 0);
  void stop();
  void offer(Alarm alarm, bool goes_on);
  void poll_server(Alarm alarm);
  Nanos poll_offer(Alarm alarm, bool lists_come);
  [[nodiscard]] bool is_first() const;
  [[nodiscard]] bool outbids() const;
  [[nodiscard]] bool leaves_few(SeatSet without) const {
    return context_.plan.seats() - std::popcount(without) <= context_.plan.crashes;
  }
  [[nodiscard]] SeatSet own() const { return seat_bit(context_.seat); }
  [[nodiscard]] Store& store() const { return *context_.ports.store; }

  Context& context_;
  Transmitter& transmitter_;
  Holdings& table_;
  ChunkSender& sender_;
  ChunkReaders readers_;
  Standing standing_;
  std::optional<Need> need_;
  std::optional<Need> own_need_;  // the scarcest that this disk holds
  Flow flow_{context_, transmitter_.line()};
  Reporter reporter_{context_, transmitter_, table_, flow_, standing_, need_};
  ChunkLengths lengths_{context_};
  Range made_{};    // its own last chunk
  Range passed_{};  // anybody's last
  Nanos passed_at_ = kLongAgo;
  Nanos offered_at_ = kLongAgo;
  Nanos insists_until_ = kLongAgo;
  int strays_ = 0;          // frames that are not the server's
  SeatSet supplanted_ = 0;  // by this computer, as their chunks had stopped
  Alarm offered_alarm_ = Alarm::none;
  std::uint8_t salt_ = 0;
  bool more_ = false;         // as in the head of the server's last whole chunk
  bool insists_ = false;      // on its own offer, since another computer has not heard it
  bool has_company_ = false;  // another computer has been heard since the chunks stopped
  bool is_led_ = false;
};

}  // namespace kestrel::protocol::core
