#include "protocol/core/log/server.hpp"

namespace kestrel::protocol::core {

Server::Server(Context& context, const Lines& lines, Transmitter& transmitter, Census& census, Reader& reader,
               Arena& arena, BusId bus)
    : context_(context),
      lines_(lines),
      census_(census),
      reader_(reader),
      senders_{ParcelSender(context, transmitter, bus), ParcelSender(context, transmitter, bus),
               ParcelSender(context, transmitter, bus)},
      waiting_(arena, context.plan.nodes),
      bus_(bus) {}

// A client has one request open, so this one replaces its last, whichever computer it asks.
void Server::on_request(const Request& request, bool prompt) {
  waiting_.erase_if([&](const Waiting& earlier) { return earlier.request.client == request.client; });
  if (request.server == context_.seat) waiting_.push({request, prompt});
}

bool Server::on_sent(const Header& header, const can::Frame& frame) {
  ParcelSender& sender = sender_of(header.kind);
  sender.on_sent(frame);
  return !sender.busy();
}

// A parcel may wait long for its turn on a full bus. If it were given up for that, the last seat's would
// never go.
void Server::serve() {
  for (ParcelSender& sender : senders_) {
    const bool stuck = context_.now - sender.moved() >= 2 * context_.timing.exclusion;
    if (stuck && !(sender.queued() && has_bus(lines_.usable(), bus_))) sender.abandon();
  }
  // Computers that lack each other's inventories all begin the same page, and the first to finish serves.
  if (mends_ && !census_.copies_under_way(bus_)) sender_of(Kind::recent).abandon();
  mends_ &= sender_of(Kind::recent).busy();
  if (!sender_of(Kind::recent).busy() && !answer(true)) send_newest_holes();
  if (!sender_of(Kind::fetched).busy() && !answer(false)) send_older_holes();
  review_refill();
}

// A page under way is finished, unless it is no longer needed, or its own or scarcer entries are in danger.
void Server::review_refill() {
  ParcelSender& sender = sender_of(Kind::refill);
  const auto stretch = has_bus(lines_.usable(), bus_) ? census_.duty(bus_) : std::nullopt;
  if (sender.busy()) {
    const auto copies = census_.copies_under_way(bus_);
    const int safe = context_.plan.crashes + 1;
    const int taken_for = sender.kind() == Kind::refill ? safe : std::min(copies.value_or(0), safe);
    if (!copies || (stretch && stretch->copies() < taken_for)) sender.abandon();
  }
  if (!sender.busy() && !sender_of(Kind::recent).busy()) census_.on_sending(bus_, {});
  if (stretch) copy(*stretch);
}

bool Server::answer(bool prompt) {
  const Waiting* first = std::ranges::find(waiting_, prompt, &Waiting::prompt);
  if (first == waiting_.end()) return false;
  const Request request = first->request;
  const Page page = reader_.answer(request);
  waiting_.erase_if([&](const Waiting& other) {
    const bool shares = prompt && other.prompt && request.query == Query::entries &&
                        other.request.query == Query::entries &&
                        covers({page.from, page.from + page.count}, other.request.from);
    return shares || other.request.client == request.client;
  });
  const Kind kind = prompt ? Kind::recent : Kind::fetched;
  sender_of(kind).send(kind, page.write(context_.plan));
  return true;
}

void Server::send_newest_holes() {
  if (!newest_below_) return;
  Inventory inventory =
      census_.inventory(*std::exchange(newest_below_, std::nullopt), Inventory::kMostRecent);
  inventory.digests = std::exchange(digests_, {}).value_or(Inventory::Digests{});
  sender_of(Kind::recent).send(Kind::recent, inventory.write());
  if (inventory.cut_short) older_start_ = inventory.window.first;
}

// A long list is not sent often, or it would leave the refill no time to shorten it.
void Server::send_older_holes() {
  if (!older_below_ && older_start_ && context_.now >= older_rests_until_) {
    older_below_ = std::exchange(older_start_, std::nullopt);
    older_rests_until_ = context_.now + 8 * context_.timing.sync_period;
  }
  if (!older_below_) return;
  Inventory inventory = census_.inventory(*std::exchange(older_below_, std::nullopt), Inventory::kMostRanges);
  if (digests_ && !newest_below_) {
    inventory.digests = *std::exchange(digests_, {});
  } else {
    inventory.asks = 0;  // the first part does
  }
  sender_of(Kind::fetched).send(Kind::fetched, inventory.write());
  if (inventory.cut_short) older_below_ = inventory.window.first;
}

void Server::copy(const Stretch& stretch) {
  const Kind slow_kind = stretch.copies() <= context_.plan.crashes ? Kind::rescue : Kind::refill;
  const Kind kind = stretch.awaited ? Kind::recent : slow_kind;
  ParcelSender& sender = sender_of(kind);
  if (sender.busy()) return;
  const Range range = stretch.range;
  const std::size_t most = stretch.awaited ? Page::kMostRecent : Page::kMostEntries;
  const auto count = static_cast<std::uint8_t>(std::min<Position>(range.end - range.first, most));
  Position from = stretch.downwards(bus_) ? range.end - count : range.first;
  Page page = reader_.answer({.from = from, .count = count});
  // Long messages fill a page sooner, and bus a must still begin with the newest.
  while (stretch.downwards(bus_) && page.count > 0 && page.next < range.end) {
    from = std::max<Position>(from + 1, range.end - page.count);
    page = reader_.answer({.from = from, .count = static_cast<std::uint8_t>(range.end - from)});
  }
  // Its own disk has turned out to be damaged there.
  if (page.count == 0) return census_.on_copied(bus_, {from, std::min(page.next, range.end)});
  census_.on_sending(bus_, {from, page.next});
  mends_ = stretch.awaited;
  sender.send(kind, page.write(context_.plan));
}

}  // namespace kestrel::protocol::core
