// Tells the holders what this disk lacks. Their tables can be wrong, since nobody knows who has heard a chunk
// and any computer may restart. But each knows its own disk.
//
// It reports each gap that may be scarcer than what is passing, and every gap if nothing is. For that it
// takes a needy disk to lack whatever that is not known to hold, so no second copy is made for long while a
// last one waits. It reports a gap again if the holders may have missed that: when one restarts, when the
// chunks stop, and ever more seldom while lesser ones pass. It also reports when a chunk is wrong about this
// disk.
#pragma once

#include "protocol/core/copies/chunk.hpp"
#include "protocol/core/copies/flow.hpp"
#include "protocol/core/copies/report.hpp"
#include "protocol/core/log/holdings.hpp"

namespace kestrel::protocol::core {

// What the Refiller knows beside the table.
struct Standing {
  SeatSet present = 0;
  SeatSet steady = 0;
  SeatSet grouped = 0;               // the computers of the group that this one follows
  Position live_from = kNoPosition;  // that brings this disk all from there on
  bool failing = false;              // this disk, so that it reports nothing
  bool lost = false;                 // as in Lister
  bool adrift = false;               // it was lost, and no table says what it lacks
  bool is_young = false;             // it has just started, and follows no group
};

class Reporter {
 public:
  // Of this disk.
  struct Gap {
    Range range{kNoPosition, 0};
    int likely = 0;       // disks lack it, at the most
    int known = 0;        // and at the least
    SeatSet holders = 0;  // may have it

    [[nodiscard]] bool exists() const { return holders != 0; }
    [[nodiscard]] std::pair<int, int> rank() const { return {likely, known}; }
  };

  Reporter(Context& context, Transmitter& transmitter, Holdings& table, Flow& flow, const Standing& standing,
           const std::optional<Need>& need)
      : context_(context),
        transmitter_(transmitter),
        table_(table),
        flow_(flow),
        standing_(standing),
        need_(need) {}

  void start(bool blank);
  // The table or the standing has changed. `turns`: others hold what is needed most.
  void on_change(bool turns);
  void on_blank() { retell(); }
  void on_heard(SeatSet seats) { hopeful_ |= (gap_.holders & seats & ~flow_.servers()) != 0; }
  void on_hello(Seat seat) { shown_at_[seat] = context_.now; }
  void on_plea(Seat seat);
  // After the table has been painted.
  void on_report(Seat seat, const Report& report);
  // Another server has begun. `first`: the entries that it has offered, if it has.
  void on_server(Range first);
  // Of a chunk. `resumes`: in the middle of one, and with some frames missing.
  void on_frame(bool resumes);
  // Each is of the present server.
  void on_head(const ChunkHead& head);
  void on_chunk(Range range, bool more, bool needless);
  // `outside`: of a group that it can hear at work. Returns when to call again.
  Nanos poll(bool outside);

  // The scarcest that another disk may hold.
  const Gap& gap();
  // As stock_from, but it counts as held what this disk needs no more.
  [[nodiscard]] Stock stock(Position from) const;
  // How many disks may lack that, if these `lackers` do.
  [[nodiscard]] int likely_scarcity(const Holdings::Outlook& outlook, SeatSet lackers) const;
  // It may have something to report, although its table shows no need.
  [[nodiscard]] bool is_roused() const { return standing_.adrift || context_.now < roused_until_; }
  // The holders have left the bus idle after each of several reports.
  [[nodiscard]] bool is_unanswered() const;
  [[nodiscard]] Position last_gap() const { return gap_.range.first; }
  [[nodiscard]] Nanos reported_at() const { return reported_at_; }

 private:
  void rouse() { roused_until_ = context_.now + context_.timing.retry; }
  void retell();
  void survey();
  void note_coming(Range range, SeatSet without);
  void give_way(int served);
  void on_miss(Range missed);
  void report(Position from, std::size_t most);
  Nanos poll_repeat(bool stopped);
  [[nodiscard]] Nanos misses_chunks_at(bool outside) const;
  [[nodiscard]] Position first_untold() const;
  [[nodiscard]] Nanos renews_at() const;
  [[nodiscard]] Position gap_below(Position position) const;
  [[nodiscard]] bool is_served() const;
  [[nodiscard]] bool lacks_need() const { return need_ && (need_->lackers & own()) != 0; }
  [[nodiscard]] SeatSet own() const { return seat_bit(context_.seat); }
  [[nodiscard]] Store& store() const { return *context_.ports.store; }

  Context& context_;
  Transmitter& transmitter_;
  Holdings& table_;
  Flow& flow_;
  const Standing& standing_;
  const std::optional<Need>& need_;
  Gap gap_;
  Gap untold_;                                   // likewise, of those that it has yet to report
  Position owed_ = kNoPosition;                  // a report from there
  Position expected_ = kNoPosition;              // of the next chunk that it will read, if it misses none
  Position missed_ = kNoPosition;                // the last gap that it has reported because it missed chunks
  Position focus_ = 0;                           // where the others were last at work
  std::array<Nanos, kMaxComputers> shown_at_{};  // their plan
  Nanos reported_at_ = kLongAgo;
  Nanos silence_then_{};  // see Flow
  Nanos any_reported_at_ = kLongAgo;
  Nanos pleaded_at_ = kLongAgo;  // by a computer that may hold `gap_`
  Nanos roused_until_ = kLongAgo;
  Nanos listens_until_ = kLongAgo;
  int unread_ = 0;     // chunks that have begun since it last read one
  int unserved_ = 0;   // frames of lesser chunks than `gap_` needs
  int retold_ = 0;     // for that reason
  int vain_ = 0;       // and because there were none
  SeatSet needy_ = 0;  // have been named by chunks
  std::uint8_t salt_ = 0;
  bool hopeful_ = false;  // a computer that may hold `gap_` has been heard since its last report
  bool told_in_silence_ = false;
  bool surveyed_ = false;
};

}  // namespace kestrel::protocol::core
