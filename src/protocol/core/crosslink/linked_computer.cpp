#include "protocol/core/crosslink/linked_computer.hpp"

namespace kestrel::protocol::core {

// In the time of one sync. The journal has only a few under way at once, and needs one for the live entries.
constexpr int kFlushesOfChunks = 4;

void LinkedComputer::connect(CrossLink& link, std::int64_t bits_a_second) {
  if (bits_a_second <= 0) __builtin_trap();
  timing_ = LinkTiming(context_.plan, bits_a_second);
  port_.connect(link);
  puller_.review();
}

void LinkedComputer::on_datagram(Nanos now, ByteSpan datagram) {
  context_.now = now;
  const std::optional<DatagramHead> head = DatagramPort::head_of(context_.plan, datagram);
  if (!head || head->sender == context_.seat) return;
  const ByteSpan body = DatagramPort::body_of(datagram);
  using enum DatagramHead::Body;
  if (head->body == map) on_map(*head, body);
  if (head->body == chunk) on_chunk(*head, body);
  if (head->body == ask) courier_.on_ask(*head, body);
  if (head->body == page) courier_.on_page(*head, body);
  poll_link();
}

void LinkedComputer::on_link_timer(Nanos now) {
  context_.now = now;
  poll_link();
}

void LinkedComputer::on_synced(Nanos now, bool ok) {
  puller_.on_synced();
  Computer::on_synced(now, ok);
}

void LinkedComputer::on_map(const DatagramHead& head, ByteSpan map) {
  const Seat seat = head.sender;
  peers_[seat] = {context_.now, context_.now + head.served_for, head.hears, head.eager};
  atlas_.on_map(seat, {context_.plan, map});
  for (const Range& range : atlas_.held_by(seat)) alarmed_ |= archivist_.refiller.on_gained(seat, range);
  if (seat == context_.seat) return;
  // A disk with a higher limit can take only last messages there.
  const Position limit = atlas_.retained_from(seat);
  const bool must_follow = head.server == context_.seat && head.wanted.first < limit;
  (must_follow ? raise_limit : take_over_limit)(*context_.ports.store, limit);
  if (head.end != 0) alarmed_ |= archivist_.on_told(head.safe, head.end, context_.now + timing_.lease);
  owes_map_ |= head.first;
  puller_.on_map(seat, head.first);
  if (head.first || head.server != kNoSeat) supplier_.on_want(seat, head.server, head.wanted);
}

void LinkedComputer::on_chunk(const DatagramHead& head, ByteSpan chunk) {
  const Store& store = *context_.ports.store;
  Page page = read_chunk(context_.plan, chunk);
  const Stock had = stock_from(store, page.from);
  // A disk that fails would have to keep it all in memory.
  const bool is_wanted =
      !archivist_.journal.failing() && puller_.lacks() && atlas_.may_take(store, head.sender, page.from);
  const bool is_new =
      is_wanted && archivist_.scribe.write(page) && page.next > (had.held ? had.end : page.from);
  if (is_new) {
    marks_.hit(Mark::refill);
    unflushed_end_ = std::max(unflushed_end_, page.next);
  }
  puller_.on_chunk(head.sender, head.last, is_new ? Range{page.from, page.next} : Range{}, chunk.size());
}

SeatSet LinkedComputer::heard() const {
  SeatSet seats = 0;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat)
    seats |= context_.now < peers_[seat].mapped_at + timing_.idle_gap + timing_.lease ? seat_bit(seat) : 0;
  return seats;
}

Range LinkedComputer::backlog() const {
  if (const auto end = archivist_.told_end()) return {follower_.frontier.safe(), *end};
  return follower_.trusted() ? Range{follower_.frontier.safe(), archivist_.scribe.end()}
                             : Range{kNoPosition, kNoPosition};
}

void LinkedComputer::send_map(const Puller::Want& want) {
  const bool tells = follower_.trusted() && archivist_.journal.some_disk_fails() &&
                     context_.now < follower_.stall.moved_at() + context_.timing.stall;
  const DatagramHead head{
      .sender = context_.seat,
      .first = first_map_at_ == kNever,
      .eager = is_eager(),
      .served_for = duration_cast<std::chrono::microseconds>(is_eager() ? puller_.lead() : Nanos{0}),
      .hears = heard(),
      .server = want.server,
      .wanted = want.range,
      .safe = tells ? follower_.frontier.safe_range() : Range{},
      .end = tells ? backlog().end : 0};
  Lister lister = archivist_.lister();
  lister.live_from = follower_.trusted() ? backlog().end : kNoPosition;
  lister.fresh = puller_.fresh();
  const std::size_t size = write_map(context_.plan, *context_.ports.store, lister,
                                     atlas_.next_window(context_.seat), port_.room());
  port_.send(head, size);
  on_map(head, port_.room().first(size));
  first_map_at_ = std::min(first_map_at_, context_.now);
  owes_map_ = false;
}

Nanos LinkedComputer::poll_maps() {
  const Nanos now = context_.now;
  const auto seats = std::span(peers_).first(context_.plan.seats());
  const Peer& own = peers_[context_.seat];
  // The first answer may be an old disk's.
  const bool listens = first_map_at_ == kNever ||
                       (now < first_map_at_ + timing_.answer && std::popcount(heard()) < std::ssize(seats));
  const auto want = listens ? std::nullopt : puller_.poll({heard(), backlog(), archivist_.journal.failing()});
  const bool hurries = is_eager() || std::ranges::any_of(seats, [&](const Peer& peer) {
                         return peer.eager && now < peer.mapped_at + timing_.lease;
                       });
  const Nanos gap = hurries ? timing_.eager_gap : timing_.idle_gap;
  if (want || owes_map_ || now >= own.mapped_at + gap) send_map(want.value_or(Puller::Want{}));
  return std::min({own.mapped_at + gap, puller_.due(), listens ? first_map_at_ + timing_.answer : kNever});
}

Nanos LinkedComputer::relieve_buses() {
  Relief relief;
  Nanos next = kNever;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) {
    const Nanos lapses_at = peers_[seat].served_until;
    if (context_.now >= lapses_at) continue;
    relief.holders = peers_[seat].hears & (relief.lackers == 0 ? kAllSeats : relief.holders);
    relief.lackers |= seat_bit(seat);
    next = std::min(next, lapses_at);
  }
  alarmed_ |= archivist_.refiller.leave_to_link(relief);
  return next;
}

// A crash would take the chunks with it, and no quiet sync looks so far back.
Nanos LinkedComputer::flush_chunks() {
  if (unflushed_end_ == 0) return kNever;
  const Nanos due = flushed_at_ + context_.timing.disk_sync / kFlushesOfChunks;
  if (context_.now < due) return due;
  flushed_at_ = context_.now;
  alarmed_ = true;
  archivist_.journal.flush_aside();
  if (std::exchange(unflushed_end_, 0) > backlog().first)
    archivist_.is_disk_needed() ? archivist_.journal.rush() : archivist_.journal.hurry();
  return kNever;
}

void LinkedComputer::poll_link() {
  const Nanos next =
      std::min({poll_maps(), courier_.poll(), supplier_.poll(), relieve_buses(), flush_chunks()});
  link_timer_ = std::max(next, context_.now + Nanos{1});
  alarmed_ |= courier_.has_news();
}

Sleep LinkedComputer::act(Nanos now, bool callbacks) {
  context_.now = now;
  courier_.deliver();
  return Computer::act(now, callbacks);
}

void LinkedComputer::before_duties() {
  const bool is_changed = was_trusted_ != follower_.trusted() || was_member_ != follower_.is_member();
  was_trusted_ = follower_.trusted();
  was_member_ = follower_.is_member();
  if (is_changed) puller_.review();
  take_asks();  // before a vouch is hurried, which loads whatever is wanted
}

// The link's own work waits for its timer, so that it holds up no reply on the bus.
void LinkedComputer::take_asks() {
  const bool has_asked = courier_.has_askers() && courier_.divert(heard());
  if (has_asked || puller_.must_be_polled()) link_timer_ = std::min(link_timer_, context_.now + Nanos{1});
}

}  // namespace kestrel::protocol::core
