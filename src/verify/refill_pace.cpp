#include "verify/refill_pace.hpp"

#include <utility>

namespace kestrel::verify {

void RefillPace::on_replaced(NodeSet nodes) {
  // The crash and the restart both name the disk.
  for_each_node(nodes & (~replaced_ | correct_), [&](NodeId node) {
    replaced_at_[node] = context_->situation.now();
    ++context_->verdict.refills.replaced;
  });
  replaced_ |= nodes;
  late_ &= ~nodes;
}

void RefillPace::start_over() {
  since_ = context_->situation.now();
  spare_then_ = context_->situation.spare_time();
  needed_.reset();
  copied_at_ = kNever;
}

NodeSet RefillPace::fit() const {
  const Health& health = context_->situation.health();
  return context_->situation.rejoin_clock().runs ? health.correct & ~health.bad_disks & ~health.leaving : 0;
}

const vehicle::Vehicle& RefillPace::vehicle_now() const {
  // The power may return in the very instant in which the part before ended.
  const Nanos now = context_->situation.now();
  const auto& resumed = context_->verdict.resumed;
  return context_->vehicle_at(resumed ? std::max(now, resumed->at + std::chrono::microseconds(1)) : now);
}

NodeSet RefillPace::judge(const Copies& copies, const LastCopies& last_copies, Nanos time_of_an_entry,
                          double bytes_of_an_entry, double last_messages) {
  running_ = false;
  if (replaced_ == 0) return 0;
  Situation& situation = context_->situation;
  // A fault has ended, or taken effect.
  if (situation.health().correct != correct_ || fit() != fit_) start_over();
  correct_ = situation.health().correct;
  fit_ = fit();

  std::int64_t entries = 0;
  NodeSet lacking = 0;
  NodeSet neglected = 0;  // they lack what a correct computer could have sent
  for (const auto& [holders, alike] : copies.by_holders()) {
    if (!holders.accepted || holders.real == 0) continue;
    entries += static_cast<std::int64_t>(alike.entries);
    lacking |= ~holders.synced;
    if ((holders.real & correct_) != 0) neglected |= ~holders.synced;
  }
  for_each_node(replaced_ & ~neglected, [&](NodeId node) {
    if (last_copies.lacked_by(node, ~NodeSet{0}) != 0) lacking |= only(node);
    if (last_copies.lacked_by(node, correct_) != 0) neglected |= only(node);
  });

  Verdict& verdict = context_->verdict;
  const NodeSet whole = replaced_ & fit_ & ~lacking;
  replaced_ &= ~whole;
  for_each_node(whole, [&](NodeId node) {
    ++verdict.refills.whole;
    verdict.refills.slowest = std::max(verdict.refills.slowest, situation.now() - replaced_at_[node]);
    verdict[Promise::recovery].tested = true;
  });

  if (!needed_)
    needed_ = entries * time_of_an_entry + std::chrono::round<Nanos>(last_messages * time_of_an_entry);
  if (situation.spare_time() - spare_then_ >= *needed_) copied_at_ = std::min(copied_at_, situation.now());
  const NodeSet owed = replaced_ & fit_ & neglected & ~late_;
  running_ = owed != 0;
  const double bytes = (static_cast<double>(entries) + last_messages) * bytes_of_an_entry;
  const std::optional<Nanos> linked_since = link_.overdue(vehicle_now(), since_, situation.now(), bytes);
  if (owed == 0) return whole;
  if (copied_at_ != kNever &&
      situation.now() > since_ + std::chrono::seconds(1) + (copied_at_ - since_) * 5 / 4) {
    report(owed, copies, last_copies, since_,
           fmt::format("the spare capacity needed only {} to copy the log", millis(copied_at_ - since_)));
  } else if (linked_since) {
    report(owed, copies, last_copies, *linked_since,
           fmt::format("the cross-link was faultless, and the log had only {:.0f} bytes", bytes));
  }
  return whole;
}

void RefillPace::report(NodeSet nodes, const Copies& copies, const LastCopies& last_copies, Nanos since,
                        const std::string& although) {
  late_ |= nodes;
  const Nanos now = context_->situation.now();
  for_each_node(nodes, [&](NodeId node) {
    context_->breach(Promise::recovery, "refill-time", now, [&]() -> CheckContext::Description {
      std::uint64_t missing = last_copies.lacked_by(node, ~NodeSet{0});
      for (const auto& [holders, alike] : copies.by_holders())
        missing +=
            holders.accepted && holders.real != 0 && !contains(holders.synced, node) ? alike.entries : 0;
      return {
          fmt::format("the replaced disk of {} could be refilled from {}, and still lacked {} entries {} "
                      "later, although {}",
                      context_->name(node), millis(since), missing, millis(now - since), although)};
    });
  });
}

}  // namespace kestrel::verify
