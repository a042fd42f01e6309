// Decides who sends which of a refill's pages. No two computers need agree on anything for that.
//
// A holder *offers* the scarcest range that its table shows others to lack, names those, and sends the pages.
// The last offer has the bus. Another holder takes over if it alone has something scarcer, or if the pages
// stop. So nobody waits for a holder that is away, and one that is back goes on at once.
//
// A table can be wrong, since nobody knows who has heard a page. But each computer knows its own disk, and
// *reports* on that if it has missed a page, if an offer is wrong about it, or if nobody sends what it lacks.
// One report is all that a holder needs to go on after a restart.
#pragma once

#include "protocol/core/log/holdings.hpp"
#include "protocol/core/log/page_server.hpp"
#include "protocol/core/log/report.hpp"

namespace kestrel::protocol::core {

class Copier {
 public:
  Copier(Context& context, Transmitter& transmitter, Holdings& table, RefillServer& server)
      : context_(context), transmitter_(transmitter), table_(table), server_(server) {
    sent_.fill({kNoPosition});
  }

  // What the Refiller knows beside the table.
  struct Standing {
    SeatSet present = 0;
    SeatSet steady = 0;
    Position live_from = kNoPosition;  // the group brings this disk all from there on
    bool failing = false;              // this disk, so that it reports nothing
    bool adrift = false;               // it was lost, and no table says what it lacks
  };

  // Call after each of the others, and whenever the table has changed.
  void plan(const Standing& standing);
  void on_offer(Seat seat, const Ask& offer);
  void on_report(Seat seat, const Report& report);
  void on_blank(Seat seat);
  void on_heard(SeatSet seats);
  void on_plea(Seat seat);
  // See Refiller::on_part.
  void on_part(IdUse use, const can::Frame& frame, bool readable, ByteSpan kept);
  // `needless`: this disk had all of it.
  void on_page(Seat seat, const Page& page, bool needless);
  // Time that an offer or a page could have had.
  void on_silence(Nanos time) { silence_ += time; }
  // `alarm`: by the table, of which it may have only a `part`. `lists_come`: a round is open. Returns when to
  // call again.
  Nanos poll(Alarm alarm, bool part, bool lists_come);
  void fall_silent();
  void review_alarm() { offered_alarm_ = context_.budget.alarm(context_.now); }

  // The scarcest range that any computer present holds.
  [[nodiscard]] const std::optional<Need>& need() const { return need_; }
  // Its holders have left the bus idle after each of several reports.
  [[nodiscard]] bool is_unanswered() const;
  [[nodiscard]] bool sends() const { return stream_.flows && stream_.server == context_.seat; }
  // Since it started, it has heard of a refill that had begun before.
  [[nodiscard]] bool is_led() const { return is_led_; }
  // Entries that are sure to be needed yet, if the log reaches `safe`.
  [[nodiscard]] Position least_left(Position safe) const;
  [[nodiscard]] bool flows() const;
  [[nodiscard]] bool has_pages() const { return own_need_.has_value(); }
  // At most f disks have the pages that are passing, or it cannot tell.
  [[nodiscard]] bool may_pass_scarce() const { return !stream_.known || leaves_few(stream_.without); }
  // The page that it is reading is one whose rest it would be sent.
  [[nodiscard]] bool would_resume() const {
    return (stream_.without & standing_.present) == own() && kept_of(stream_.reached) != 0;
  }
  // What it needs most cannot come from the computer that is sending.
  [[nodiscard]] bool awaits_holder() const { return lacks_need() && (need_->holders & server()) == 0; }
  [[nodiscard]] Nanos offered_at() const { return offered_at_; }

 private:
  // The pages that are passing, or that passed last.
  struct Stream {
    Position reached = kNoPosition;  // where the page under way begins
    Seat server = kNoSeat;
    SeatSet without = 0;      // as in Need
    SeatSet complainers = 0;  // have reported that they cannot read that page
    int strays = 0;           // frames in a row from another server
    int unreadable = 0;       // parts
    int complaints = 0;       // its own, of that page
    bool flows = false;
    bool served = false;      // a page has passed
    bool known = false;       // how scarce its entries are
    bool misses_own = false;  // the offer does not name this disk, which lacks its entries
    bool insists = false;     // on its own offer, since another computer has not heard it
    bool closed = false;
    bool reading = false;
  };

  [[nodiscard]] Stock want_from(Position from) const;
  void take_stock(Range range);
  void note_coming(Range range, Seat seat);
  void report_if_held(Position position);
  void report(const Report& report);
  void report_gap(Position from, bool complains);
  void report_need(Position from, const Need& need);
  Nanos poll_correction();
  [[nodiscard]] Nanos stagger(SeatSet seats) const {
    return std::popcount<SeatSet>(seats & (own() - 1)) * context_.timing.lull;
  }
  void serve(const Need& need);
  void stop();
  void offer(Alarm alarm, bool goes_on);
  void poll_server(Alarm alarm);
  Nanos poll_offer(Alarm alarm, bool lists_come);
  Nanos poll_report();
  [[nodiscard]] Nanos turn(int place) const;
  [[nodiscard]] int place() const;
  [[nodiscard]] bool is_first() const;
  [[nodiscard]] bool is_scarcer(const Need& need) const;
  [[nodiscard]] Position likeliest_gap() const;
  [[nodiscard]] std::uint16_t kept_of(Position from) const;
  [[nodiscard]] bool leaves_few(SeatSet without) const {
    return context_.plan.seats() - scarcity_of(without) <= context_.plan.crashes;
  }
  [[nodiscard]] bool lacks_need() const { return need_ && (need_->lackers & own()) != 0; }
  [[nodiscard]] SeatSet own() const { return seat_bit(context_.seat); }
  [[nodiscard]] SeatSet server() const { return stream_.server == kNoSeat ? 0 : seat_bit(stream_.server); }
  [[nodiscard]] Store& store() const { return *context_.ports.store; }

  Context& context_;
  Transmitter& transmitter_;
  Holdings& table_;
  RefillServer& server_;
  Standing standing_;
  std::optional<Need> need_;
  std::optional<Need> own_need_;  // the scarcest that this disk holds
  Stream stream_;
  std::array<ByteSpan, kMaxComputers> kept_{};  // of each server's last page
  std::array<Range, 8> sent_{};                 // its last pages or sections, the newest first
  SeatSet supplanted_ = 0;  // by this computer, as others complained that their pages had stopped
  Position resumes_from_ = kNoPosition;  // a broken page,
  std::uint16_t resumes_after_ = 0;      // and the most bytes that anybody has kept of it
  Nanos silence_{};                      // since the last part, offer or report
  Nanos offered_at_ = kLongAgo;
  Nanos reported_at_ = kLongAgo;
  Alarm offered_alarm_ = Alarm::none;
  int vain_reports_ = 0;
  std::uint8_t salt_ = 0;
  bool hopeful_ = false;      // a holder has been heard, or there has been an offer, since its last report
  bool has_company_ = false;  // another computer has been heard since the last part
  bool is_led_ = false;
  bool prompt_ = false;  // a holder may have restarted
};

}  // namespace kestrel::protocol::core
