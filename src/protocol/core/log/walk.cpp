#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {

// The lowest priority can wait long for the bus.
constexpr int kPatienceInRetries = 4;
constexpr int kLargestScale = 31;

void Walk::begin(Query query, Range range, bool pressing) {
  stop();
  query_ = query;
  range_ = range;
  pressing_ = pressing;
}

void Walk::stop() {
  range_ = {};
  skip_to(0);
}

void Walk::skip_to(Position position) {
  transmitter_.cancel(tag());
  range_.first = position;
  asked_ = false;
  lacking_ = 0;
  least_next_ = kNoPosition;
}

void Walk::on_part(Seat seat, Nanos at) {
  if (seat == server_) heard_at_ = at;
}

bool Walk::awaits(const Page& page) const {
  return active() && page.query == query_ && page.from == range_.first &&
         (query_ != Query::own || page.asker == context_.self);
}

void Walk::on_page(Seat seat, const Page& page) {
  if (!page.lacks) return skip_to(page.next);
  lacking_ |= seat_bit(seat);
  least_next_ = std::min(least_next_, page.next);
  asked_ &= seat != server_;
}

Nanos Walk::poll(SeatSet seats) {
  const SeatSet hopeful = seats & ~lacking_;
  if (!active() || hopeful == 0) return kNever;
  const Plan& plan = context_.plan;
  const Nanos patience = context_.timing.retry * (pressing_ ? 1 : kPatienceInRetries);
  if (transmitter_.has(tag())) heard_at_ = context_.now;
  const bool silent = asked_ && context_.now >= heard_at_ + patience;
  if (asked_ && !silent && (hopeful & seat_bit(server_)) != 0) return heard_at_ + patience;
  if (silent) ++server_;
  while ((hopeful & seat_bit(server_ %= plan.seats())) == 0) ++server_;
  const int scale = std::min(static_cast<int>(std::bit_width(range_.end - range_.first - 1)), kLargestScale);
  const Ask ask{query_, server_, range_.first, scale};
  transmitter_.want(tag(), ask.frame(plan.id(pressing_ ? Kind::pressing_ask : Kind::ask, context_.self)));
  asked_ = true;
  heard_at_ = context_.now;
  return heard_at_ + patience;
}

PageReaders::PageReaders(const Plan& plan, Arena& arena) {
  for (int i = 0; i < 2 * plan.seats(); ++i) readers_[i].emplace(plan, kPageBytes, arena);
}

std::optional<ByteSpan> PageReaders::on_frame(IdUse use, const can::Frame& frame) {
  ParcelReader& reader = *readers_[2 * use.owner + (use.kind == Kind::reply ? 1 : 0)];
  if (!is_head(frame)) return reader.on_part(frame);
  reader.on_head();
  return std::nullopt;
}

}  // namespace kestrel::protocol::core
