// The stack of a computer: a Node that also votes, leads, watches the members and keeps the log.
#pragma once

#include "protocol/core/kernel/eras.hpp"
#include "protocol/core/log/keeper.hpp"
#include "protocol/core/node.hpp"
#include "protocol/core/policy/doubts.hpp"
#include "protocol/core/policy/proposer.hpp"
#include "protocol/core/policy/speaker.hpp"
#include "protocol/core/policy/turns.hpp"
#include "protocol/core/services/founder.hpp"
#include "protocol/core/services/snapshot_server.hpp"
#include "protocol/core/services/time_source.hpp"

namespace kestrel::protocol::core {

class Computer final : public Node {
 public:
  Computer(const Plan& plan, NodeId self, Ports ports, Arena& arena);

  void start(Nanos now) override;
  void on_synced(Nanos now, bool ok) override;
  [[nodiscard]] Interest interest(bool callbacks) const override;
  [[nodiscard]] Status status() const override;

 private:
  // computer.cpp: which part hears of what.
  void on_control(const Header& header, const can::Event& event) override;
  void on_error(const can::Event& event) override;
  void on_stray(const can::Event& event) override;
  void on_own_timer(Timer timer) override;
  void after_message(CellNo cell, Novelty novelty, const can::Event& event) override;
  void after_advance(std::span<const Entry> entries, bool whole) override;
  void after_install(const Snapshot& snapshot) override;
  void after_request() override { eras_.renew(membership_.nonce()); }
  [[nodiscard]] Era recorded_era() const override { return eras_.standing().era; }
  [[nodiscard]] bool on_probation() const override { return keeper_.on_probation(); }
  [[nodiscard]] bool deserted() const;
  void on_ask(const Header& header, const can::Event& event);
  void on_recall(const can::Event& event);
  void disown(NodeId node, Nanos asked, Nanos date);
  void on_admissions(NodeSet newcomers);

  // computer_rounds.cpp: from a round's opening to its decision.
  void enter_round();
  void schedule_round(Nanos at);
  void on_round_due();
  void open_round();
  void on_turn_timer();
  void on_turn(Turn turn);
  void suspect();
  [[nodiscard]] bool may_propose();
  void propose_if_ready();
  void propose();
  void consider_proposal() override;
  void diffuse(const Proposal& proposal);
  [[nodiscard]] bool objects_to(const Proposal& proposal) const;
  [[nodiscard]] bool would_go_unheard(bool commit) const;
  // Both buses have carried the urgent messages that it has, so the owner has them too.
  [[nodiscard]] bool urgent_crossed() const;
  [[nodiscard]] bool recalls(BusId bus) const;
  [[nodiscard]] std::optional<can::Frame> next_offer(BusId bus) const override;
  [[nodiscard]] bool may_offer(BusId bus, bool patient) const override;
  [[nodiscard]] Nanos clear_of_ticks() const;
  [[nodiscard]] Nanos polls_not_before() const;
  // It has missed its turn.
  [[nodiscard]] bool stalled() const {
    return context_.delay > context_.timing.first_turn && context_.plan.seats() > 1;
  }
  // The message may have taken one bus by choice. If a round names it, no member has objected.
  [[nodiscard]] bool thrifty(CellNo cell) const {
    const ChannelPlan& channel = context_.plan.channel_of(cell);
    return channel.role == Role::stream && thrift_.excuses(channel.class_index, pool_[cell].arrived());
  }
  [[nodiscard]] bool leads() const { return voter_.votes() && tip().leader == context_.seat; }

  Voter voter_;
  Eras eras_;
  Keeper keeper_;
  Turns turns_;
  Speaker speaker_;
  Diffuser diffuser_;
  Bridge bridge_;
  Detector detector_;
  Proposer proposer_;
  Founder founder_;
  SnapshotServer snapshot_server_;
  TimeSource time_source_;
  std::array<Doubts, kBusCount> doubts_{};
  std::optional<Proposal> considered_;
  Nanos proposed_at_ = kNever;  // when the open round's first proposal was verified here
  Nanos stood_back_ = kNever;   // when it first left the open round to a computer that is level
  Nanos missed_round_ = kLongAgo;
  std::array<RoundTag, kBusCount> last_commit_tag_{};
  BusSet repeat_on_ = 0;
  int repeats_ = 0;
  bool asked_ = false;       // in vain, since the round last moved
  bool slow_round_ = false;  // the last one outlasted its hold-back
  bool deferred_ = false;    // this round has already waited for a tick
  bool surprising_ = false;
};

}  // namespace kestrel::protocol::core
