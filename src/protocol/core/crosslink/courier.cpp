#include "protocol/core/crosslink/courier.hpp"

namespace kestrel::protocol::core {

constexpr int kTriesOnTheLink = 4;

can::Frame Courier::frame_of(const Ask& ask) const {
  return ask.frame(context_.plan, context_.plan.id(Kind::ask, context_.self));
}

void Courier::deliver() {
  for (Trip& trip : trips_) {
    if (trip.has_news()) deliver(trip);
  }
}

void Courier::deliver(Trip& trip) {
  if (std::exchange(trip.stage, Stage::idle) == Stage::answered) {
    const Page page(context_.plan, trip.room.first(trip.size));
    return trip.errand == Errand::replay ? fetcher_.on_page(trip.ask.server, page)
                                         : heir_.on_page(trip.ask.server, page);
  }
  rests_until_ = context_.now + timing_.idle_gap;
  if (open_ask(trip) == trip.ask) transmitter_.want(trip.tag(), frame_of(trip.ask));
}

bool Courier::divert(SeatSet heard) {
  bool has_asked = false;
  for (Trip& trip : trips_) has_asked |= divert(trip, heard);
  return has_asked;
}

bool Courier::divert(Trip& trip, SeatSet heard) {
  if (!transmitter_.has_yet_to_load(trip.tag())) return false;
  const std::optional<Ask> ask = open_ask(trip);
  if (!ask || (heard & seat_bit(ask->server)) == 0 || context_.now < rests_until_) return false;
  transmitter_.cancel(trip.tag());
  // On a slow link the asker may lose patience first, which must not renew the tries. Any disk's entries
  // will do.
  if (trip.stage == Stage::asking && trip.ask.query == ask->query && trip.ask.from == ask->from &&
      (ask->query == Query::entries || ask->query == Query::chosen || trip.ask.server == ask->server))
    return false;
  trip.ask = *ask;
  trip.serial = serial_ = low_bits(hash(context_.ports.entropy, serial_), kPositionBits);
  trip.stage = Stage::asking;
  trip.tries = 0;
  trip.asks_at = context_.now;
  return true;
}

// The body is an ask's frame without its code. So `chosen` reads as `entries`, and `last` as `own`, which
// never goes over the link.
void Courier::on_ask(const DatagramHead& head, ByteSpan body) {
  Ask ask = Ask::read({.dlc = 8, .data = can::first_eight(body)});
  if (ask.query == Query::own) ask.query = Query::last;
  if (head.server != context_.seat ||
      (ask.query != Query::entries && ask.query != Query::latest && ask.query != Query::last))
    return;
  const Plan& plan = context_.plan;
  const Lister keeper{{.heritage = heir_.heritage(kAllSeats)}};
  port_.send({.body = DatagramHead::Body::page, .sender = context_.seat, .wanted = head.wanted},
             write_page(plan, *context_.ports.store, keeper, plan.computers[head.sender], ask, port_.room()));
}

void Courier::on_page(const DatagramHead& head, ByteSpan body) {
  for (Trip& trip : trips_) {
    if (trip.stage != Stage::asking || head.sender != trip.ask.server || head.wanted.first != trip.serial)
      continue;
    trip.size = body.size();
    std::ranges::copy(body, trip.room.begin());
    trip.stage = Stage::answered;
  }
}

Nanos Courier::poll(Trip& trip) {
  if (trip.stage != Stage::asking) return kNever;
  if (context_.now < trip.asks_at) return trip.asks_at;
  if (trip.tries++ == kTriesOnTheLink) {
    trip.stage = Stage::failed;
    return kNever;
  }
  const can::Bytes body = frame_of(trip.ask).data;
  std::ranges::copy(body, port_.room().begin());
  port_.send({.body = DatagramHead::Body::ask,
              .sender = context_.seat,
              .server = trip.ask.server,
              .wanted = {trip.serial}},
             body.size());
  // A refill's chunks may be ahead of its page.
  return trip.asks_at = context_.now + timing_.answer + trip.tries * context_.plan.seats() * timing_.chunk;
}

}  // namespace kestrel::protocol::core
