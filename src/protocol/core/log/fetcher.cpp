#include "protocol/core/log/fetcher.hpp"

namespace kestrel::protocol::core {

bool Fetcher::fetch(Query query, Range range) {
  if (std::exchange(fetching_, true)) return false;
  replay_.begin(query, range, false);
  return true;
}

void Fetcher::on_part(Seat seat, Nanos at) {
  inquiry_.on_part(seat, at);
  replay_.on_part(seat, at);
}

void Fetcher::on_page(Seat seat, Page page) {
  if (inquiry_.awaits(page)) return read_own(seat, page);
  if (!replay_.awaits(page)) return;
  Position position = 0;
  for (Entry entry; page.read(position, entry);) {
    if (page.query == Query::latest || position < replay_.range().end)
      context_.ports.listener.on_fetched(position, entry);
  }
  replay_.on_page(seat, page);
}

void Fetcher::read_own(Seat seat, Page& page) {
  Position position = 0;
  for (Entry entry; page.read(position, entry);) {
    if (entry.is_view()) {
      receipts_.on_removed(page.from);
    } else {
      receipts_.on_ordered(page.from, entry.stream, position, true);
    }
  }
  if (page.forgotten) receipts_.on_forgotten(page.from);
  if (!page.lacks) receipts_.move_search(page.from, page.next);
  inquiry_.on_page(seat, page);
}

Nanos Fetcher::inquire(SeatSet seats, Position end) {
  const Position search = receipts_.first_search();
  // The computer that holds the entries may be away.
  const bool in_vain = inquiry_.active() && inquiry_.hole_end(seats);
  if (in_vain) inquire_at_ = context_.now + context_.timing.retry;
  if (in_vain || inquiry_.range().first != search) inquiry_.stop();
  if (search == Receipts::kLive) return kNever;
  if (context_.now < inquire_at_) return inquire_at_;
  if (!inquiry_.active()) inquiry_.begin(Query::own, {search, end}, true);
  return inquiry_.poll(seats);
}

Nanos Fetcher::poll(SeatSet seats, Position end, bool may_inquire) {
  const Nanos due = may_inquire ? inquire(seats, end) : kNever;
  if (!fetching_) return due;
  if (const auto next = replay_.hole_end(seats)) replay_.skip_to(*next);
  if (replay_.active()) return std::min(due, replay_.poll(seats));
  fetching_ = false;
  context_.ports.listener.on_fetch_done();
  return due;
}

}  // namespace kestrel::protocol::core
