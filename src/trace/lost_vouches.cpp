#include "trace/lost_vouches.hpp"

#include <utility>

namespace kestrel::trace {

using deploy::Purpose;

void LostVouches::on_frame(Nanos at, const Captured& seen, const deploy::FrameLabel& label) {
  const can::Frame frame = seen.frame.view().head();
  const int bits =
      (seen.frame.fd() ? framing_ : can::Framing{}).least_bits(seen.frame.size(), frame.extended) +
      framing_.least_bits(protocol::core::kVouch.size);
  const bool room = at - std::exchange(last_at_, at) >= bits * bit_;
  const bool vouch = label.purpose == Purpose::vote;
  if (tap_.confirmed() != round_.after) round_ = {tap_.confirmed()};
  round_.room |= (std::exchange(after_vouch_, vouch) || vouch) && room;
  round_.troubled |= std::exchange(after_error_, seen.before_error);
  const bool proved = presumed_whole_ && shows_a_loss(frame, label);
  presumed_whole_ &= !proved;
  const bool lost = proved || (room && !presumed_whole_);
  // What it appended without a bound is flagged, however soon it is confirmed.
  if (lost || clock_waits_) delayed_end_ = tap_.end();
  clock_waits_ = (lost || clock_waits_) && tap_.vehicle_time(at).error == kNever;
}

bool LostVouches::shows_a_loss(const can::Frame& frame, const deploy::FrameLabel& label) {
  const NodeSet vouchers = tap_.vouchers_for(round_.after + 1);
  round_.urgent |= label.name == "vouch";
  if (vouchers == 0 || label.node == kNoNode) return false;
  round_.troubled |= label.purpose == Purpose::membership && label.name != "time" && label.name != "join";
  round_.troubled |= label.purpose == Purpose::vote && contains(vouchers, label.node);  // it tries again
  const bool routine = label.purpose == Purpose::data || label.name == "reply";
  if (round_.urgent && routine && !tap_.outranks_vouches(frame) && ++round_.sent[label.node] > mailboxes_)
    round_.at_work |= only(label.node) & tap_.view() & tap_.vouchers_for(1);
  // Its sender has had a view that the listener has yet to confirm.
  const bool admitted = label.stream && !contains(tap_.view(), label.node);
  const bool quorate = 2 * std::popcount(vouchers | round_.at_work) > std::popcount(computers_);
  return round_.room && !round_.troubled && (quorate || admitted);
}

}  // namespace kestrel::trace
