// Who is correct, who is a member, and whether the run is within its bound, as the history unfolds.
#pragma once

#include <optional>

#include "verify/bus_window.hpp"
#include "verify/faults_in_force.hpp"
#include "verify/grace.hpp"
#include "verify/timeline.hpp"
#include "verify/verdict.hpp"

namespace kestrel::verify {

// After a return to the bound, or to a stream's declared rate, deadlines need not hold for this long.
inline constexpr Nanos kDeadlineRecovery = std::chrono::milliseconds(500);
inline constexpr Nanos kRejoinTime = std::chrono::milliseconds(200);

class Situation {
 public:
  Situation(const vehicle::Vehicle& vehicle, BusSet buses_in_use);

  // Time passes only through these, so the caller must stop at every next_change().
  void move_to(Nanos at) { now_ = std::max(now_, at); }
  void refresh();
  [[nodiscard]] Nanos next_change() const { return next_change_; }
  // Nothing is promised about what follows.
  void end();

  void on_fault(const record::Fault& fault);
  void on_attempts(std::span<const record::Attempt> attempts);
  void on_start(NodeId node);
  void on_joined(NodeSet nodes);
  void on_excluded(NodeId node);
  void on_new_view(NodeSet members);
  // These are about to leave the group by a breach, which cannot earn it a restart.
  void on_wronged(NodeSet nodes) { wronged_ |= nodes; }
  // These nodes have delivered a message of the most urgent class on time.
  void on_urgent_delivery(NodeSet nodes, Nanos submitted) {
    if ((nodes & grace_.catching_up()) != 0) [[unlikely]]
      end_grace(nodes, submitted);
  }

  [[nodiscard]] Nanos now() const { return now_; }
  [[nodiscard]] const Health& health() const { return health_; }
  [[nodiscard]] const Timeline& timeline() const { return timeline_; }
  [[nodiscard]] NodeSet view() const { return view_; }
  // When the node delivered its joining view, unless it has since crashed or reported `excluded`.
  [[nodiscard]] std::optional<Nanos> member_since(NodeId node) const {
    return contains(joined_, node) ? std::optional(joined_at_[node]) : std::nullopt;
  }
  [[nodiscard]] NodeSet catching_up() const { return grace_.catching_up(); }
  // Those whose grace follows a fault of their own, and not the whole group's loss of its quorum.
  [[nodiscard]] NodeSet recovering_alone() const { return own_grace_.catching_up(); }
  // Whether the bound lets deadlines be promised over all of a stretch.
  [[nodiscard]] bool timely(Nanos from, Nanos to) const {
    return timeline_.last_beyond(to) + kDeadlineRecovery < from;
  }
  // Since when there has been no quorum, if there is none.
  [[nodiscard]] std::optional<Nanos> quorum_lost_at() const { return quorum_lost_at_; }
  // Whether the group has to restart, and its quorum needs a disk that cannot be written.
  [[nodiscard]] bool restart_lacks_disks() const {
    return !timeline_.now().group_stands && !has_quorum(health_.bad_disks);
  }
  // The clock of removals and rejoins, which pauses in an outage and without a quorum.
  [[nodiscard]] Nanos clock() const { return clock_ + (clock_runs_ ? run_time_since_refresh() : Nanos{0}); }
  [[nodiscard]] bool clock_runs() const { return clock_runs_; }
  [[nodiscard]] Nanos time_beyond_bound() const { return time_beyond_; }
  [[nodiscard]] const std::vector<Stretch>& beyond_bound() const { return beyond_; }

 private:
  [[nodiscard]] std::string_view excess_other_than_omissions() const;
  [[nodiscard]] Nanos run_time_since_refresh() const;
  [[nodiscard]] BusSet jammed_buses() const;
  [[nodiscard]] bool has_quorum(NodeSet without = 0) const;
  void account();
  void end_grace(NodeSet nodes, Nanos submitted);

  const vehicle::Vehicle& vehicle_;
  NodeSet computers_;
  FaultsInForce faults_;
  std::array<BusWindow, kBusCount> buses_;
  Health health_;
  Timeline timeline_;
  NodeSet view_ = 0;
  NodeSet joined_ = 0;
  NodeSet restarted_ = 0;  // and not yet rejoined: a view that names them means their earlier life
  NodeSet blank_ = 0;      // computers that lost their disks and have not rejoined
  NodeSet wronged_ = 0;
  Grace grace_;
  Grace own_grace_;
  std::array<Nanos, kMaxNodes> joined_at_{};
  Nanos now_ = kLongAgo;
  Nanos refreshed_ = kLongAgo;
  Nanos next_change_ = kLongAgo;
  std::optional<Nanos> quorum_lost_at_;
  bool clock_runs_ = true;
  Nanos clock_{};
  Nanos time_beyond_{};
  std::string_view excess_;  // empty while within the bound
  std::vector<Stretch> beyond_;
  Nanos merge_gap_{};
};

}  // namespace kestrel::verify
