// Answers pleas. One snapshot serves every node that hears its anchor.
#pragma once

#include "protocol/core/bus/parcel.hpp"
#include "protocol/core/log/frontier.hpp"
#include "protocol/core/order/machine.hpp"

namespace kestrel::protocol::core {

inline constexpr int kSnapshotsAtOnce = 3;

class SnapshotServer {
 public:
  SnapshotServer(Context& context, const Machine& machine, const Frontier& frontier, Transmitter& transmitter,
                 Arena& arena)
      : context_(context),
        transmitter_(transmitter),
        machine_(machine),
        frontier_(frontier),
        sender_(context, transmitter, Kind::anchor, Kind::snapshot, context.plan.snapshot_bytes, arena) {}

  void on_frame(Kind kind, const can::Event& event) {
    if (kind == Kind::plea) {
      if (!is_banner(event.frame)) pleaded_at_ = std::min(pleaded_at_, event.at);
      return;
    }
    const bool stale = event.at >= std::exchange(last_part_, event.at) + context_.timing.patience;
    if (kind == Kind::anchor) {
      if (stale && event.kind != can::EventKind::sent) cancel();  // the joiners turn to this one
      pleaded_at_ = kNever;
      const Timing& timing = context_.timing;
      paid_at_ = std::max(paid_at_, event.at) + timing.snapshot_gap;
      // One that came sooner than a retry would get no readings of the clock.
      allowed_at_ =
          std::max(event.at + timing.retry, paid_at_ - (kSnapshotsAtOnce - 1) * timing.snapshot_gap);
    }
    if (event.kind != can::EventKind::sent) return;
    if (kind == Kind::snapshot) return sender_.on_part_sent();
    BitWriter out(sender_.room());
    out.put(frontier_.safe(), kPositionBits);
    machine_.save(out);
    sender_.fill(out.size());
    context_.marks.hit(Mark::snapshot);
  }
  void volunteer() { pleaded_at_ = allowed_at_ = last_part_ = kLongAgo; }
  void cancel() { sender_.cancel(); }
  // Only while it has a vote. Returns when to call again.
  Nanos poll(int rank) {
    show_banner(rank);
    if (pleaded_at_ == kNever || sender_.busy()) return kNever;
    const Timing& timing = context_.timing;
    const Nanos turn = std::max({pleaded_at_, last_part_ + timing.beat, allowed_at_}) + rank * timing.retry;
    if (context_.now < turn) return turn;
    sender_.begin();
    return kNever;
  }

 private:
  // A node that is missing may have another plan, and a guardian that lets none of its pleas out.
  void show_banner(int rank) {
    const Plan& plan = context_.plan;
    const bool wanted = rank == 0 && std::popcount(machine_.roster().view()) < plan.nodes;
    banner_at_ = wanted ? std::min(banner_at_, context_.now + context_.timing.lonely) : kNever;
    if (context_.now < banner_at_) return;
    banner_at_ = kNever;
    const std::uint32_t id = plan.id(Kind::ask, context_.self) << can::kExtensionBits | kFirstGreeting;
    transmitter_.want({Kind::ask, kHead.size}, kHead.frame(id, context_.draw(), plan.fingerprint));
  }

  Context& context_;
  Transmitter& transmitter_;
  const Machine& machine_;
  const Frontier& frontier_;
  ParcelSender sender_;
  Nanos banner_at_ = kNever;
  Nanos pleaded_at_ = kNever;
  Nanos paid_at_ = kLongAgo;  // a leaky bucket, so that nodes that keep restarting leave room for slow data
  Nanos allowed_at_ = kLongAgo;
  Nanos last_part_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
