// How far the refill is behind the pace that Durability counts on, at which each entry takes a plain frame's
// time out of the channel's spare time.
//
// Spare time is measured on the line, and includes what snapshots, replays and lost pages take. While the
// refill presses, the line cannot show what would have been spare, so the share that it showed before stands
// in.
#pragma once

#include "protocol/core/bus/line.hpp"

namespace kestrel::protocol::core {

// A *debt* is in the channel's time.
class Pace {
 public:
  Pace(const Context& context, const Line& line) : timing_(context.timing), line_(line) {}

  void start(Nanos now) { at_ = now; }
  // Any frame at all.
  void count_spare(Kind kind, const can::Frame& frame);
  // Or one that passes while this computer sees no group at work.
  void count_standstill(const can::Frame& frame) {
    if (lacking_) waived_ += std::max(gap_before(frame), Nanos{});
  }
  // Some disk lacks something. `unseen`: it may have since before this computer started.
  void on_lacking(bool unseen);
  void on_caught_up() {
    lacking_ = false;
    waived_ = {};
  }
  // This computer is no member, and so cannot measure.
  void guess_spare(Nanos at) { guessed_at_ = at; }
  // There has been something to copy since unused() was that. Durability takes so many entries for copied.
  void begin(Nanos since, Position missed);
  // An ask, or any part of any page.
  void on_frame(Kind kind, bool head, Nanos at);
  // A page has been read, and so many of its entries were needed.
  void on_copied(Position entries);
  // No pace copies more than there is.
  void on_left(Position entries) { debt_ = std::min(debt_, time_for(entries)); }
  void drop_credit() {
    waived_ = std::max(waived_ + std::min(debt_, Nanos{}), Nanos{});
    debt_ = std::max(debt_, Nanos{});
  }

  // From when the debt is above that, if no more is copied.
  [[nodiscard]] Nanos owes_from(Nanos allowed) const;
  // The debt that it could pay off in copying so many, if it took all the time of the slowest data.
  [[nodiscard]] Nanos can_make_up(Position entries) const;
  // And if it took that of all but urgent data.
  [[nodiscard]] Nanos can_overtake(Position entries) const;
  // How long the first would take.
  [[nodiscard]] Nanos sprint_for(Position entries) const;
  // A stretch that nobody present holds may span eras, and any more would overflow.
  [[nodiscard]] Nanos time_for(Position entries) const {
    constexpr Position kMostEntries = Position{1} << 34;
    constexpr Nanos kLongest = std::chrono::days(20);
    return std::min(static_cast<std::int64_t>(std::min(entries, kMostEntries)) * timing_.plain_entry,
                    kLongest);
  }
  // All the spare time so far that has gone to no refill.
  [[nodiscard]] Nanos unused() const { return unused_; }
  // For so long the bus has been idle, in all, since the last ask or part.
  [[nodiscard]] Nanos silence(Nanos now) const { return silence_ + std::max(now - line_.idle_at(), Nanos{}); }
  void end_silence() { silence_ = {}; }
  // What copying so many pays off by itself, since pages are denser than plain frames.
  [[nodiscard]] Nanos gain_in(Position entries) const;
  // About so many of a page have passed, which has yet to end.
  [[nodiscard]] Position entries_under_way() const { return worth_under_way() / timing_.plain_entry; }
  [[nodiscard]] Nanos paid() const { return paid_; }
  // A debt that only last copies pay: from standstills, and from before the pace began.
  [[nodiscard]] Nanos waived() const { return waived_; }
  // That any page has left.
  [[nodiscard]] Nanos most_debt() const { return most_debt_; }
  [[nodiscard]] bool presses() const;

 private:
  [[nodiscard]] Nanos gap_before(const can::Frame& frame) const;
  [[nodiscard]] Nanos spare_in(Nanos time) const;
  [[nodiscard]] std::int64_t density_permille() const;
  [[nodiscard]] Nanos worth_under_way() const;
  [[nodiscard]] Nanos work_in(Position entries) const;
  [[nodiscard]] std::int64_t spare_permille() const;

  const Timing& timing_;
  const Line& line_;
  Nanos debt_{};
  Nanos borrowed_{};  // of the data that waits for it
  Nanos waived_{};
  Nanos most_debt_{};
  Nanos paid_{};
  Nanos under_way_{};  // of the page that has not been read yet
  Nanos at_{};         // of the last frame
  Nanos spare_{};      // since then
  Nanos unused_{};
  Nanos silence_{};
  Nanos guessed_at_ = kLongAgo;
  Nanos sent_{};   // the time of the last pages
  Nanos worth_{};  // and of their entries as plain frames
  Nanos pressed_at_ = kLongAgo;
  Nanos watched_{};  // from its beginning until it first pressed, with the older time counting for less
  Nanos seen_{};     // spare in that time
  bool has_read_head_ = false;
  bool lacking_ = true;  // as far as it knows
};

}  // namespace kestrel::protocol::core
