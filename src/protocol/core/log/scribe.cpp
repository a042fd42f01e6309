#include "protocol/core/log/scribe.hpp"

namespace kestrel::protocol::core {

void Scribe::hold_from(Position position) {
  held_from_ = withheld_from_ = position;
  witnessed_ = given_ = 0;
  mender_.begin();
}

void Scribe::on_views(Position first, std::span<const Entry> entries, NodeSet view, NodeSet vouchers) {
  const NodeSet self = only(context_.self);
  if (membership_.belongs()) vouchers |= self;
  for (Position position = first; const Entry& entry : entries) {
    if (entry.is_view()) {
      const NodeSet before = std::exchange(view, entry.members());
      audience_.on_view(position, before & view, (view & (vouchers | ~before)) != 0,
                        context_.now + context_.timing.lull);
    }
    ++position;
  }
}

void Scribe::on_entries(Position first, std::span<const Entry> entries) {
  if (withholds()) return;
  const auto is_out = [&](const Entry& entry) {
    return !membership_.is_member() || (entry.is_view() && !contains(entry.members(), context_.self));
  };
  const std::span delivered(entries.begin(), std::ranges::find_if(entries, is_out));
  context_.ports.store->write(first, delivered);
  if (delivered.size() < entries.size()) withheld_from_ = first + delivered.size();
}

void Scribe::on_sign_of(NodeId node, NodeSet members, Nanos at, bool vouch) {
  // A computer's other frames do not show that it has this log.
  if (contains(members, node) && node != context_.self && (vouch || context_.plan.seats_in(only(node)) == 0))
    audience_.on_sign_of(node, at);
  if (!membership_.leaves()) return;
  witnesses_ &= members;
  if (contains(witnesses_, node) && at >= given_at_ + context_.timing.lull)
    witnessed_ = std::max(witnessed_, given_);
}

can::Frame Scribe::tell_written() const {
  return kWritten.frame(context_.plan.id(Kind::disk, context_.seat), end(), hash(frontier_.first(), end()));
}

void Scribe::on_written(const can::Frame& frame) {
  if (!membership_.has_log()) return;
  const Position end =
      latest_with(chain_.position(chain_.length()), kWritten.value(frame), kWritten.value_bits);
  if (kWritten.fits(frame, hash(frontier_.first(), end))) witnessed_ = std::max(witnessed_, end);
}

void Scribe::write_withheld(bool overdue, bool needed, NodeSet members) {
  audience_.on_stored(frontier_.stored());
  if (given_ <= std::max(witnessed_, withheld_from_)) {
    given_ = chain_.given();
    given_at_ = context_.now;
    witnesses_ = members & ~only(context_.self);
    // Another node's frame does not show that it has heard the round.
    NodeSet computers = 0;
    for (const NodeId node : context_.plan.computers) computers |= only(node);
    if ((witnesses_ & computers) != 0) witnesses_ &= computers;
  }
  if (!overdue && !chain_.forgetful() && mender_.has_hole_below(held_from_)) return;
  const bool member = membership_.is_member();
  if (withheld_from_ < chain_.oldest()) {
    if (!member) return hold_from(chain_.position(chain_.length()));
    // The others may be waiting too, so what it has delivered since would otherwise reach no disk.
    hold_from(std::max(admitted_at_, chain_.oldest()));
  }
  const Position stored = std::max(frontier_.stored(), witnessed_);
  for (; withheld_from_ < chain_.given(); ++withheld_from_) {
    const std::span<const Entry> entry = chain_.given_from(withheld_from_).first(1);
    const bool delivered = withheld_from_ < stored || (member && withheld_from_ >= admitted_at_);
    if (!delivered && (!entry[0].is_view() || withheld_from_ >= audience_.unseen_from())) return;
    context_.ports.store->write(withheld_from_, entry);
    if (needed && (!membership_.leaves() || withheld_from_ < frontier_.stored())) journal_.hurry();
  }
  if (!member || withheld_from_ != chain_.given()) return;
  withheld_from_ = kNoPosition;
  journal_.hurry();
}

bool Scribe::write(Page& page) {
  // Without a log it knows of no frontier.
  const bool trusted = membership_.has_log() && chain_.trusted();
  const bool keeps = (page.query == Query::refill && !trusted) || !mender_.has_hole_below(page.from);
  journal_.keep_commission();
  mender_.write(page, keeps);
  return keeps;
}

void Scribe::on_page(Seat seat, Page page, Refiller& refiller) {
  const bool refills = page.query == Query::refill;
  const bool mends = mender_.busy();
  const Position had = held_until(*context_.ports.store, page.from);
  const bool keeps = write(page);
  // A power cut would take the page with it, and no quiet sync looks so far back.
  if (refills && refiller.may_lack()) journal_.flush();
  refiller.on_page(seat, page, keeps, had);
  if (!mender_.on_page(seat, page)) return;
  journal_.hurry();
  if (mends) journal_.rush();
}

}  // namespace kestrel::protocol::core
