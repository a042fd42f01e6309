#include "protocol/core/log/keeper.hpp"

namespace kestrel::protocol::core {
namespace {

// Sync periods from one inventory to the next. They take from the refill's share of the bus, and its senders
// assume that their pages arrive, so one is needed soon only after a loss, or when the refill has paused.
constexpr int kSoon = 3;
constexpr int kWhileRefilling = 24;
constexpr int kOtherwise = 64;

}  // namespace

Keeper::Keeper(Context& context, const Tip& tip, const Lines& lines, const Thrift& thrift,
               Transmitter& transmitter, Log& log, Arena& arena)
    : context_(context),
      tip_(tip),
      census_(context, tip, arena),
      journal_(context, tip, thrift, transmitter, census_),
      probation_(context, tip, arena),
      escrow_(context, arena),
      reader_(context, tip, census_),
      servers_{Server(context, lines, transmitter, census_, reader_, arena, 0),
               Server(context, lines, transmitter, census_, reader_, arena, 1)},
      receivers_(arena.take<ParcelReceiver>(context.plan.computers.size() * kBusCount * kLanes)),
      gap_capacity_(gap_capacity(context.plan)) {
  asked_by_.fill(kLongAgo);
  log.use(reader_);
}

void Keeper::start() { journal_.start(); }

void Keeper::on_ordered(Position first, std::span<const Entry> entries) {
  if (!entries.empty()) context_.ports.store->write(first, entries);
  escrow_.on_ordered();
  probation_.on_round();
  // A view tells of a crash sooner than a missing announcement does.
  const NodeSet removed = std::exchange(view_, tip_.view) & ~tip_.view;
  if (removed == 0) return;
  census_.on_removed(removed);
  context_.timers.set_by(Timer::sync, context_.now);
}

void Keeper::on_skipped() {
  if (tip_.known()) probation_.on_snapshot();
  escrow_.on_skipped(tip_);
  send_inventory_soon();
}

void Keeper::send_inventory_soon() {
  inventory_wanted_ = true;
  context_.timers.set_by(Timer::refill, std::max(context_.now, next_inventory()));
}

// Not too often, or answers and skipped rounds would add to whatever overload caused them. But senders may be
// waiting for this very disk.
// Inventories outrank the refill and each other. If they came faster than this on a slow bus, they would take
// all its spare time, and the one that the others keep asking for would never get through.
Nanos Keeper::inventory_period() const {
  return std::max(context_.timing.sync_period, 32 * context_.plan.seats() * context_.timing.frame);
}

Nanos Keeper::next_inventory() const {
  if (!inventory_wanted_) return kNever;
  const Nanos turns = context_.plan.seats() * context_.timing.frame;
  const bool awaited = census_.needed() && census_.lacks_awaited();
  return last_inventory_ + (awaited ? 4 * turns : inventory_period());
}

void Keeper::on_frame(const Header& header, const can::Event& event) {
  if (header.kind == Kind::catch_up || header.kind == Kind::fetch) return on_request(header, event);
  if (header.kind != Kind::disk) return on_parcel_frame(header, event);
  const auto announcement = Announcement::read(context_.plan, header.owner, tip_, event.frame);
  // One that has waited in a receive queue does not show that its sender is still there.
  if (!announcement || context_.now - event.at > context_.timing.sync_period) return;
  census_.on_announcement(header.owner, event.bus, *announcement);
  if (announcement->mending) probation_.on_mending();
  probation_.on_synced(header.owner, announcement->range);
  journal_.schedule();
  if (announcement->failing) context_.timers.set_by(Timer::sync, context_.now);
}

void Keeper::on_request(const Header& header, const can::Event& event) {
  const Request request = Request::read(header, event.frame);
  if (request.client >= context_.plan.nodes) return;
  if (request.query == Query::inventory || context_.now - event.at > context_.timing.exclusion) return;
  // Entries go ahead of data only while they could fill a gap, so a replayed request soon costs nothing.
  const bool prompt = header.kind == Kind::catch_up;
  const bool fills_a_gap =
      request.query == Query::entries && request.from + kOldestGap * gap_capacity_ >= tip_.position;
  if (prompt && !fills_a_gap && request.query != Query::outcomes) return;
  servers_[event.bus].on_request(request, prompt);
  serve();
}

// Its own parcels come through here too, which is how it learns that they have gone.
void Keeper::on_parcel_frame(const Header& header, const can::Event& event) {
  ParcelReceiver& receiver =
      receivers_[(header.owner * kBusCount + event.bus) * kLanes + lane_of(header.kind)];
  const bool fitted = receiver.add(context_.plan, header, event.frame);
  const auto parcel = fitted ? receiver.take(context_.plan, header.owner) : std::nullopt;
  if (parcel) {
    if (const auto page = Page::read(context_.plan, *parcel)) on_page(header.kind, event.bus, *page);
    if (const auto inventory = Inventory::read(*parcel)) on_inventory(header.owner, event.bus, *inventory);
  }
  const bool ended = event.kind == can::EventKind::sent && servers_[event.bus].on_sent(header, event.frame);
  if (parcel || ended) serve();
}

void Keeper::on_inventory(Seat seat, BusId bus, const Inventory& inventory) {
  if (escrow_.on_inventory(inventory)) send_inventory_soon();
  census_.on_inventory(seat, bus, inventory);
  if (census_.unknown() != 0 && (census_.unknown() & ~inventory.asks) == 0) last_ask_ = context_.now;
  if ((inventory.asks & seat_bit(context_.seat)) == 0 || seat == context_.seat) return;
  // The other bus's copy of the question needs no second answer.
  if (context_.now - std::exchange(asked_by_[seat], context_.now) < context_.timing.sync_period / 2) return;
  send_inventory_soon();
  // That computer has restarted. Once it is back another may crash, so what it has lost is made safe now.
  if (inventory.asks == Inventory::kEverySeat) journal_.sync_soon();
}

void Keeper::on_page(Kind kind, BusId bus, const Page& page) {
  if (page.query != Query::entries || page.count == 0) return;
  Store& store = *context_.ports.store;
  const Range range{page.from, page.from + page.count};
  census_.on_copied(bus, range);
  if (kind == Kind::recent) probation_.on_copy();
  refill_.copied += page.count;
  const auto held = store.held_from(range.first);
  if (held && held->first == range.first && held->end >= range.end) return;
  store.write(range.first, page.held());
  last_page_ = context_.now;
  context_.marks.hit(Mark::refill);
  if (kind == Kind::recent) journal_.sync_now();
}

void Keeper::on_timer(Timer timer) {
  if (timer == Timer::sync) journal_.on_timer();
  if (timer != Timer::sync && timer != Timer::refill) return;
  take_stock();
  serve();
  const std::uint64_t left = census_.owes() ? census_.shortfall().to_refill : 0;
  if (left == 0) refill_ = {.began = context_.now};
  refill_.is_long |= left > 2 * gap_capacity_;
}

bool Keeper::wants_room() const {
  if (!census_.duty(0) && !census_.duty(1)) return false;
  const Nanos lasted = std::min(context_.now - refill_.began, 64 * context_.timing.sync_period);
  const bool slow = lasted > context_.timing.sync_period * 3 / 2 &&
                    2 * refill_.copied < positions_in(context_.plan, lasted);
  return slow || refill_.is_long;
}

bool Keeper::rescues() const {
  const auto stretch = census_.duty(0);
  return refill_.is_long && stretch && !stretch->awaited &&
         context_.plan.seats() - stretch->copies() - std::popcount(stretch->absent) > context_.plan.crashes;
}

void Keeper::take_stock() {
  if (!tip_.known()) return;
  const std::uint64_t missing = census_.missing();
  const Nanos period = inventory_period();
  const bool changed = missing != declared_missing_;
  // A sender keeps only so many holes in mind, so after a longer list a pause means that it needs the rest.
  const Nanos pause = declared_many_ ? period : 2 * kSoon * period;
  const bool refilling = missing < declared_missing_ && context_.now - last_page_ < pause;
  // One computer's question stands for all, since on a full bus the answer waits behind them.
  const bool asks = census_.unknown() != 0 && context_.now - last_ask_ >= kSoon * period;
  const int wait = asks || repeats_ || escrow_.holds() || (changed && !refilling) ? kSoon
                   : refilling                                                    ? kWhileRefilling
                                                                                  : kOtherwise;
  if (context_.now < std::min(next_inventory(), last_inventory_ + wait * period))
    return context_.timers.set(Timer::refill, next_inventory());
  // A newcomer must make itself known, since the others then sync at once.
  const bool pressing = last_inventory_ == kLongAgo || census_.lacks_awaited();
  repeats_ = missing > declared_missing_;
  declared_missing_ = missing;
  declared_many_ = census_.inventory(tip_.position, Census::kMostDebts).cut_short;
  inventory_wanted_ = escrow_.holds() && census_.mending();
  last_inventory_ = context_.now;
  const Inventory::Digests digests = escrow_.take_digests();
  for (Server& server : servers_) server.send_inventory(tip_.position, pressing, digests);
}

// The journal's timer comes round often enough for whatever else may fall due.
void Keeper::serve() {
  for (Server& server : servers_) server.serve();
}

}  // namespace kestrel::protocol::core
