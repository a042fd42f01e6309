// By when a cross-link must have refilled a replaced disk. Its own faults stop only this clock, so they
// excuse nothing on the buses.
#pragma once

#include "deploy/cross_link.hpp"
#include "record/events.hpp"

namespace kestrel::verify {

class LinkPace {
 public:
  // Any at all.
  void on_fault(const record::Fault& fault) {
    const bool resumes = fault.kind == record::FaultKind::resume && fault.node == kNoNode;
    if (!resumes && !fault.is_on_cross_link()) return;
    std::erase_if(faults_, [&](const record::Fault& one) {
      return resumes || one.until <= fault.at || fault.repairs(one);
    });
    if (vehicle::lasts(fault.kind)) faults_.push_back(fault);
    last_fault_ = fault.at;
  }

  // The disk could be refilled from `since`, and the log now has so many `bytes`. Returns from when the link
  // has had its time, once that is over.
  std::optional<Nanos> overdue(const vehicle::Vehicle& vehicle, Nanos since, Nanos now, double bytes) {
    since = std::max(since, last_fault_);
    for (const record::Fault& fault : faults_) since = std::max(since, fault.until);
    if (now < since) return std::nullopt;
    if (std::exchange(since_, since) != since) {
      const std::optional<Seconds> allowed = deploy::link_refill_time(vehicle, bytes);
      due_ = allowed ? since + std::chrono::ceil<Nanos>(*allowed) : kNever;
    }
    return now > due_ ? std::optional(since) : std::nullopt;
  }

  KESTREL_SAVED(faults_, last_fault_, since_, due_);

 private:
  std::vector<record::Fault> faults_;  // of the link, that may be in force
  Nanos last_fault_ = kLongAgo;        // or repair
  Nanos since_ = kLongAgo;
  Nanos due_ = kNever;
};

}  // namespace kestrel::verify
