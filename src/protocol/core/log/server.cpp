#include "protocol/core/log/server.hpp"

namespace kestrel::protocol::core {

Server::Server(Context& context, const Lines& lines, Transmitter& transmitter, Census& census, Reader& reader,
               Arena& arena, BusId bus)
    : context_(context),
      lines_(lines),
      census_(census),
      reader_(reader),
      ahead_(context, transmitter, bus),
      behind_(context, transmitter, bus),
      waiting_(arena, context.plan.nodes),
      bus_(bus) {}

// A client has one request open, so this one replaces its last, whichever computer it asks.
void Server::on_request(const Request& request, bool prompt) {
  waiting_.erase_if([&](const Waiting& earlier) { return earlier.request.client == request.client; });
  if (request.server == context_.seat) waiting_.push({request, prompt});
}

bool Server::on_sent(const Header& header, const can::Frame& frame) {
  ParcelSender& sender = header.kind == Kind::recent ? ahead_ : behind_;
  sender.on_sent(frame);
  return !sender.busy();
}

void Server::serve() {
  for (ParcelSender* sender : {&ahead_, &behind_}) {
    if (context_.now - sender->moved() >= 2 * context_.timing.exclusion) sender->abandon();
  }
  if (!ahead_.busy() && !answer(true)) send_newest_holes();
  // A page of the refill might wait behind another computer's for long, so a client does not wait for it.
  if (behind_.kind() != Kind::fetched) answer(false);
  if (!behind_.busy()) send_older_holes();
  if ((ahead_.busy() && behind_.busy()) || !has_bus(lines_.usable(), bus_)) return;
  if (const auto stretch = census_.duty(bus_)) copy(*stretch);
}

bool Server::answer(bool prompt) {
  const Waiting* first = std::ranges::find(waiting_, prompt, &Waiting::prompt);
  if (first == waiting_.end()) return false;
  const Request request = first->request;
  const Page page = reader_.answer(request);
  waiting_.erase_if([&](const Waiting& other) {
    const bool shares =
        prompt && other.prompt && covers({page.from, page.from + page.count}, other.request.from);
    return shares || other.request.client == request.client;
  });
  (prompt ? ahead_ : behind_).send(prompt ? Kind::recent : Kind::fetched, page.write(context_.plan));
  return true;
}

void Server::send_newest_holes() {
  if (!newest_below_) return;
  const Inventory inventory =
      census_.inventory(*std::exchange(newest_below_, std::nullopt), Inventory::kMostRecent);
  ahead_.send(Kind::recent, inventory.write());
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
  inventory.asks = 0;
  behind_.send(Kind::fetched, inventory.write());
  if (inventory.cut_short) older_below_ = inventory.window.first;
}

void Server::copy(const Stretch& stretch) {
  ParcelSender& sender = stretch.awaited ? ahead_ : behind_;
  if (sender.busy()) return;
  const Range range = stretch.range;
  const std::size_t most = stretch.awaited ? Page::kMostRecent : Page::kMostEntries;
  const auto count = static_cast<std::uint8_t>(std::min<Position>(range.end - range.first, most));
  Position from = bus_ == 0 ? range.end - count : range.first;
  Page page = reader_.answer({.from = from, .count = count});
  // Long messages fill a page sooner, and bus a must still begin with the newest.
  while (bus_ == 0 && page.count > 0 && page.next < range.end) {
    from = std::max<Position>(from + 1, range.end - page.count);
    page = reader_.answer({.from = from, .count = static_cast<std::uint8_t>(range.end - from)});
  }
  // Its own disk has turned out to be damaged there.
  if (page.count == 0) return census_.on_copied(bus_, {from, std::min(page.next, range.end)});
  const bool scarce = stretch.copies() <= context_.plan.crashes;
  const Kind slow_kind = scarce ? Kind::rescue : Kind::refill;
  sender.send(stretch.awaited ? Kind::recent : slow_kind, page.write(context_.plan));
}

}  // namespace kestrel::protocol::core
