#include "protocol/core/crosslink/courier.hpp"

namespace kestrel::protocol::core {

constexpr int kTriesOnTheLink = 4;
constexpr Tag kDivertedTag{Kind::ask, static_cast<int>(Errand::replay)};

can::Frame Courier::frame_of(const Ask& ask) const {
  return ask.frame(context_.plan, context_.plan.id(Kind::ask, context_.self));
}

void Courier::deliver() {
  if (!has_news()) return;
  if (std::exchange(stage_, Stage::idle) == Stage::answered)
    return fetcher_.on_page(ask_.server, Page(context_.plan, room_.first(size_)));
  rests_until_ = context_.now + timing_.idle_gap;
  if (fetcher_.replay_walk().open_ask() == ask_) transmitter_.want(kDivertedTag, frame_of(ask_));
}

bool Courier::divert(SeatSet heard) {
  if (!transmitter_.has_yet_to_load(kDivertedTag)) return false;
  const std::optional<Ask> ask = fetcher_.replay_walk().open_ask();
  if (!ask || (heard & seat_bit(ask->server)) == 0 || context_.now < rests_until_) return false;
  transmitter_.cancel(kDivertedTag);
  // On a slow link the asker may lose patience first, which must not renew the tries. Any disk's entries
  // will do.
  if (stage_ == Stage::asking && ask_.query == ask->query && ask_.from == ask->from &&
      (ask->query == Query::entries || ask->query == Query::chosen || ask_.server == ask->server))
    return false;
  ask_ = *ask;
  serial_ = low_bits(hash(context_.ports.entropy, serial_), kPositionBits);
  stage_ = Stage::asking;
  tries_ = 0;
  asks_at_ = context_.now;
  return true;
}

// The body is an ask's frame without its code, so `chosen` reads as `entries`.
void Courier::on_ask(const DatagramHead& head, ByteSpan body) {
  const Ask ask = Ask::read({.dlc = 8, .data = can::first_eight(body)});
  if (head.server != context_.seat || (ask.query != Query::entries && ask.query != Query::latest)) return;
  const Plan& plan = context_.plan;
  port_.send({.body = DatagramHead::Body::page, .sender = context_.seat, .wanted = head.wanted},
             write_page(plan, *context_.ports.store, {}, plan.computers[head.sender], ask, port_.room()));
}

void Courier::on_page(const DatagramHead& head, ByteSpan body) {
  if (stage_ != Stage::asking || head.sender != ask_.server || head.wanted.first != serial_) return;
  size_ = body.size();
  std::ranges::copy(body, room_.begin());
  stage_ = Stage::answered;
}

Nanos Courier::poll() {
  if (stage_ != Stage::asking) return kNever;
  if (context_.now < asks_at_) return asks_at_;
  if (tries_++ == kTriesOnTheLink) {
    stage_ = Stage::failed;
    return kNever;
  }
  const can::Bytes body = frame_of(ask_).data;
  std::ranges::copy(body, port_.room().begin());
  port_.send(
      {.body = DatagramHead::Body::ask, .sender = context_.seat, .server = ask_.server, .wanted = {serial_}},
      body.size());
  // A refill's chunks may be ahead of its page.
  return asks_at_ = context_.now + timing_.answer + tries_ * context_.plan.seats() * timing_.chunk;
}

}  // namespace kestrel::protocol::core
