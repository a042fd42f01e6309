#include "protocol/core/crosslink/courier.hpp"

namespace kestrel::protocol::core {

constexpr Tag kFetchTag{Kind::ask, static_cast<int>(Errand::replay)};
constexpr int kTriesOnTheLink = 4;

can::Frame Courier::frame() const {
  return ask_.frame(context_.plan, context_.plan.id(Kind::ask, context_.self));
}

void Courier::deliver() {
  if (!has_news()) return;
  if (std::exchange(stage_, Stage::idle) == Stage::answered)
    return fetcher_.on_page(ask_.server, {context_.plan, room_.first(size_)});
  rests_until_ = context_.now + timing_.idle_gap;
  if (fetcher_.replay_walk().open_ask() == ask_) transmitter_.want(kFetchTag, frame());
}

bool Courier::divert(SeatSet heard) {
  if (!transmitter_.has_yet_to_load(kFetchTag)) return false;
  const std::optional<Ask> ask = fetcher_.replay_walk().open_ask();
  if (!ask || (heard & seat_bit(ask->server)) == 0 || context_.now < rests_until_) return false;
  transmitter_.cancel(kFetchTag);
  // On a slow link the Replayer may lose patience first.
  if (stage_ == Stage::asking && ask_.query == ask->query && ask_.from == ask->from &&
      ask->query != Query::latest)
    return false;
  ask_ = *ask;
  serial_ = low_bits(hash(context_.ports.entropy, serial_), kPositionBits);
  stage_ = Stage::asking;
  tries_ = 0;
  // Its own disk is read no faster than another's, which leaves the processor time for the rest.
  asks_at_ = context_.now + (ask_.server == context_.seat ? timing_.chunk : Nanos{0});
  return true;
}

std::size_t Courier::write_answer(Seat asker, const Ask& ask, std::span<std::uint8_t> room) const {
  const Plan& plan = context_.plan;
  return write_page(plan, *context_.ports.store, {}, plan.computers[asker], ask, room, room.size()).size;
}

void Courier::on_ask(const DatagramHead& head, ByteSpan body) {
  const Ask ask = Ask::read({.dlc = 8, .data = can::first_eight(body)});
  if (head.server != context_.seat || (ask.query != Query::entries && ask.query != Query::latest)) return;
  port_.send({.body = DatagramHead::Body::page, .sender = context_.seat, .wanted = head.wanted},
             write_answer(head.sender, ask, port_.room()));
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
  if (ask_.server == context_.seat) {
    size_ = write_answer(context_.seat, ask_, room_);
    stage_ = Stage::answered;
    return kNever;
  }
  if (tries_++ == kTriesOnTheLink) {
    stage_ = Stage::failed;
    return kNever;
  }
  const can::Bytes body = frame().data;
  std::ranges::copy(body, port_.room().begin());
  port_.send(
      {.body = DatagramHead::Body::ask, .sender = context_.seat, .server = ask_.server, .wanted = {serial_}},
      body.size());
  // A refill's chunks may be ahead of its page.
  return asks_at_ = context_.now + timing_.answer + tries_ * context_.plan.seats() * timing_.chunk;
}

}  // namespace kestrel::protocol::core
