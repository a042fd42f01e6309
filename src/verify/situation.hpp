// Who is correct, who is a member, and whether the run is within its bound, as the history unfolds.
#pragma once

#include <optional>

#include "verify/behind.hpp"
#include "verify/bus_window.hpp"
#include "verify/faults_in_force.hpp"
#include "verify/grace.hpp"
#include "verify/link.hpp"
#include "verify/outages.hpp"
#include "verify/spare_capacity.hpp"
#include "verify/timeline.hpp"
#include "verify/verdict.hpp"

namespace kestrel::verify {

// Bus time, less the stretches in which a promise lets it pause.
struct PausingClock {
  Nanos time{};
  bool runs = true;

  KESTREL_SAVED(time, runs);
};

class Situation {
 public:
  Situation(const vehicle::Vehicle& vehicle, BusSet buses_in_use);

  // Time passes only through these, so the caller must stop at every next_change().
  void move_to(Nanos at) { now_ = std::max(now_, at); }
  void refresh();
  [[nodiscard]] Nanos next_change() const { return next_change_; }
  // Nothing is promised about what follows.
  void end();
  // The last instant of a part is judged as if no resume followed.
  void end_part() { timeline_.keep_through(now_); }

  void on_part(const record::Part& part) { spare_.on_part(part); }
  void on_fault(const record::Fault& fault);
  // Before that, for a record up to 0.6.0, which lacks its `driven_off` lines.
  void reckon_bus_off(const record::Fault& omission);
  void on_attempts(std::span<const record::Attempt> attempts);
  // After loading: `classes` has each class's new number, and the vehicle then lacked the nodes `added`.
  void carry_over(std::span<const int> classes, NodeSet added);
  void on_start(NodeId node);
  void on_joined(NodeSet nodes);
  void on_excluded(NodeId node);
  void on_new_view(NodeSet members);
  // These are about to leave the group needlessly, which excuses nothing.
  void on_wronged(NodeSet nodes) { wronged_ |= nodes; }
  // Its time to rejoin has run out, so its absence is no longer put down to its fault.
  void on_overdue(NodeId node) {
    overdue_ |= only(node);
    next_change_ = now_;
  }
  // `timely`: on time, and of the most urgent class.
  void on_delivery(NodeSet nodes, Nanos submitted, bool timely);
  // Only now is it known that what they delivered then was timely, which may have ended their graces.
  void on_past_delivery(Nanos at, NodeSet nodes, Nanos submitted);
  void on_newest_position() { progress_ = now_; }
  // A message that was submitted then has yet to be judged.
  void remember_from(Nanos at) { needed_from_ = at; }
  [[nodiscard]] Nanos remembered_from() const { return std::min(now_ - kRemembered, needed_from_); }

  [[nodiscard]] Nanos now() const { return now_; }
  [[nodiscard]] const Health& health() const { return health_; }
  [[nodiscard]] const std::vector<record::Fault>& lasting_faults() const { return faults_.lasting(); }
  [[nodiscard]] const Timeline& timeline() const { return timeline_; }
  [[nodiscard]] NodeSet needlessly_out() const { return wronged_ | overdue_; }
  // The spare capacity's time so far.
  Nanos spare_time() {
    take_frames();
    return spare_.before(now_);
  }
  [[nodiscard]] double spare_share() const { return spare_.share_left(now_); }
  [[nodiscard]] NodeSet view() const { return view_; }
  // When the node delivered its joining view, unless it has since crashed or reported `excluded`.
  [[nodiscard]] std::optional<Nanos> member_since(NodeId node) const {
    return contains(joined_, node) ? std::optional(joined_at_[node]) : std::nullopt;
  }
  [[nodiscard]] bool has_just_crashed(NodeId node) const {
    return contains(timeline_.at(now_ - Nanos{1}).alive & ~timeline_.now().alive, node);
  }
  // Those to which a delivery could make a difference.
  [[nodiscard]] NodeSet awaiting_deliveries() const {
    return grace_.catching_up() | behind_.nodes() | crosswise().catching_up(now_);
  }
  // These have delivered a message on time, of any class.
  void on_punctual_delivery(NodeSet nodes) {
    if ((nodes & crosswise().catching_up(now_)) == 0) return;
    crosswise().on_punctual_delivery(nodes);
    next_change_ = now_;  // a view may now be overdue at one of them
  }
  [[nodiscard]] const Crosswise& crosswise() const { return faults_.crosswise(); }
  Crosswise& crosswise() { return faults_.crosswise(); }
  FreeRestarts& free_restarts() { return faults_.free_restarts(); }
  [[nodiscard]] bool may_be_restarting_freely() const {
    return faults_.free_restarts().may_be_restarting(now_, progress_);
  }
  // For how long a node of a crosswise segment that was not kept has been in the view.
  [[nodiscard]] Nanos time_passed_over() const { return time_passed_over_; }
  // Those whose grace follows a fault of their own, and not the whole group's loss of its quorum.
  [[nodiscard]] NodeSet recovering_alone() const { return own_grace_.catching_up(); }
  // Whether the bound lets deadlines be promised over all of a stretch.
  [[nodiscard]] bool timely(Nanos from, Nanos to) const {
    return timeline_.last_beyond(to) + vehicle_->hardware.deadline_recovery() < from;
  }
  [[nodiscard]] bool has_had_a_fault() const { return faulted_; }
  // Since when there has been no quorum, if there is none.
  [[nodiscard]] std::optional<Nanos> quorum_lost_at() const { return quorum_lost_at_; }
  // The earlier times without a quorum, since the run's last part began.
  [[nodiscard]] const Outages& outages() const { return outages_; }
  void begin_part(Nanos at) { outages_ = Outages(at); }
  [[nodiscard]] PausingClock removal_clock() const { return read(removal_clock_); }
  [[nodiscard]] PausingClock rejoin_clock() const { return read(rejoin_clock_); }
  // For how long there has been a member that no view may remove.
  [[nodiscard]] Nanos time_guarded() const { return time_guarded_; }
  [[nodiscard]] Nanos time_beyond_bound() const { return time_beyond_; }
  [[nodiscard]] const std::vector<Stretch>& beyond_bound() const { return beyond_; }

  KESTREL_SAVED_EXCEPT((vehicle_, computers_, majority_), faults_, buses_, frames_, frames_taken_,
                       last_frame_, behind_, spare_, health_, timeline_, view_, joined_, restarted_, blank_,
                       put_out_, wronged_, overdue_, grace_, own_grace_, removal_grace_, joined_at_, now_,
                       refreshed_, next_change_, quorum_lost_at_, outages_, removal_clock_, rejoin_clock_,
                       progress_, needed_from_, faulted_, time_passed_over_, time_guarded_, time_beyond_,
                       excess_, beyond_, merge_gap_);

 private:
  // Attempts come ahead of the history, and wait for their time.
  struct Frame {
    Nanos start{};
    Nanos end{};
    NodeSet senders = 0;
    BusId bus = 0;
    bool failed = false;
    bool kept = false;  // by some receiver; only on the first of its lines, if both buses carried it
    SpareCapacity::Use use{};

    KESTREL_SAVED(start, end, senders, bus, failed, kept, use);
  };

  void take_frames();
  // When a frame may next change how things stand.
  [[nodiscard]] Nanos next_telling_frame() const;
  // Their failed attempts are no omissions.
  [[nodiscard]] NodeSet outcasts() const { return ~(health_.connected | health_.crashed | view_); }
  [[nodiscard]] std::string_view excess_other_than_omissions() const;
  [[nodiscard]] PausingClock read(const PausingClock& clock) const;
  [[nodiscard]] BusSet jammed_buses() const;
  // The nodes that reach at least so many of these computers.
  [[nodiscard]] NodeSet reaching(int count, NodeSet computers, BusSet jammed) const;
  [[nodiscard]] bool has_quorum() const;
  // The computers, less those that an injected fault has put out of the view.
  [[nodiscard]] NodeSet counted() const;
  [[nodiscard]] bool group_stands() const;
  void account();

  Link<const vehicle::Vehicle> vehicle_;
  NodeSet computers_;
  int majority_;
  FaultsInForce faults_;
  std::array<BusWindow, kBusCount> buses_;
  std::vector<Frame> frames_;
  std::size_t frames_taken_ = 0;
  Frame last_frame_;
  Behind behind_;
  SpareCapacity spare_;
  Health health_;
  Timeline timeline_;
  NodeSet view_ = 0;
  NodeSet joined_ = 0;
  NodeSet restarted_ = 0;  // and not yet rejoined: a view that names them means their earlier life
  NodeSet blank_ = 0;      // computers that lost their disks and have not rejoined
  NodeSet put_out_ = 0;    // by a view, or as the group lost its quorum, and not yet rejoined
  NodeSet wronged_ = 0;
  NodeSet overdue_ = 0;
  Grace grace_;
  Grace own_grace_;
  Grace removal_grace_;  // also follows a time in reach of no majority that counts
  std::array<Nanos, kMaxNodes> joined_at_{};
  Nanos now_ = kLongAgo;
  Nanos refreshed_ = kLongAgo;
  Nanos next_change_ = kLongAgo;
  std::optional<Nanos> quorum_lost_at_;
  Outages outages_;
  PausingClock removal_clock_;  // as of the last refresh
  PausingClock rejoin_clock_;
  Nanos progress_ = kLongAgo;
  Nanos needed_from_ = kNever;
  bool faulted_ = false;  // anything has been injected yet
  Nanos time_passed_over_{};
  Nanos time_guarded_{};
  Nanos time_beyond_{};
  std::string_view excess_;  // empty while within the bound
  std::vector<Stretch> beyond_;
  Nanos merge_gap_{};
};

}  // namespace kestrel::verify
