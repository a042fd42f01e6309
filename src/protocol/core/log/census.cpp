#include "protocol/core/log/census.hpp"

#include <tuple>

namespace kestrel::protocol::core {

// The buses begin at the two ends, so a debt in the middle makes way. A later inventory brings it back.
void Census::Peer::add(Range range) {
  if (range.first >= range.end) return;
  if (count == kMostDebts) {
    std::move(debts.begin() + kMostDebts / 2 + 1, debts.end(), debts.begin() + kMostDebts / 2);
    --count;
  }
  const auto place = static_cast<std::size_t>(
      std::ranges::count_if(owed(), [&](const Range& debt) { return debt.first > range.first; }));
  ++count;
  std::move_backward(debts.begin() + place, debts.begin() + count - 1, debts.begin() + count);
  debts[place] = range;
}

void Census::Peer::remove(Range range) {
  const auto before = debts;
  for (const Range& debt : std::span(before).first(std::exchange(count, 0))) {
    add({std::max(debt.first, range.end), debt.end});
    add({debt.first, std::min(debt.end, range.first)});
  }
}

Census::Census(Context& context, const Tip& tip, Arena& arena)
    : context_(context),
      tip_(tip),
      peers_(arena.take<Peer>(context.plan.computers.size())),
      frontier_(context.plan, arena),
      recent_(awaited_positions(context.plan)) {}

void Census::on_announcement(Seat seat, BusId bus, const Announcement& announcement) {
  const Timing& timing = context_.timing;
  Peer& peer = peers_[seat];
  peer.heard[bus] = context_.now;
  const Nanos queueing = std::max(timing.sync_period / 8, 24 * timing.frame);
  peer.overdue = context_.now + timing.sync_period / (announcement.hurried ? 2 : 1) + queueing;
  if (announcement.failing) peer.overdue = kLongAgo;
  failing_ = announcement.failing ? failing_ | seat_bit(seat) : failing_ & ~seat_bit(seat);
  if (announcement.range.end >= peer.announced.end) peer.announced = announcement.range;
  frontier_.raise(safe_end_ == 0 ? first_awaited() : oldest_awaited());
  frontier_.on_synced(seat, announcement.range);
  for (const Peer& any : peers_) {
    if (any.announced.end > safe_end_ && frontier_.safe(any.announced.end - 1)) safe_end_ = any.announced.end;
  }
  if (peer.count > 0) peer.remove(announcement.range);
}

void Census::on_inventory(Seat seat, BusId bus, const Inventory& inventory) {
  Peer& peer = peers_[seat];
  peer.heard[bus] = context_.now;
  peer.missing = inventory.missing;
  peer.newcomer = inventory.asks == Inventory::kEverySeat;
  known_ |= seat_bit(seat);
  if (seat == context_.seat) return;
  peer.remove(inventory.window);
  Position end = inventory.window.end;
  for (std::size_t i = 0; i <= inventory.count; ++i) {
    const Range held = i < inventory.count ? inventory.ranges[i] : Range{0, inventory.window.first};
    for (auto own = context_.ports.store->held_below(end); own && own->end > held.end;
         own = context_.ports.store->held_below(own->first))
      peer.add({std::max(own->first, held.end), own->end});
    end = held.first;
  }
}

void Census::on_removed(NodeSet nodes) {
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    if (seat == context_.seat || !contains(nodes, context_.plan.computers[seat])) continue;
    peers_[seat].overdue = kLongAgo;
    failing_ &= ~seat_bit(seat);
  }
}

void Census::on_copied(BusId bus, Range range) {
  const SeatSet takers = heard(bus_bit(bus));
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    if ((takers & seat_bit(seat)) != 0) peers_[seat].remove(range);
  }
}

Inventory Census::inventory(Position limit, std::size_t most) const {
  const Store& store = *context_.ports.store;
  const bool knows_nobody = (known_ & ~seat_bit(context_.seat)) == 0;
  Inventory inventory{.window = {std::min(store.retained_from(), limit), limit},
                      .missing = missing(),
                      .asks = knows_nobody ? Inventory::kEverySeat : unknown()};
  for (auto range = store.held_below(limit); range; range = store.held_below(range->first)) {
    if (inventory.count == most) {
      inventory.cut_short = true;
      inventory.window.first = range->end;
      return inventory;
    }
    inventory.ranges[inventory.count++] = *range;
  }
  return inventory;
}

std::uint64_t Census::missing() const {
  const Store& store = *context_.ports.store;
  std::uint64_t missing = tip_.position - std::min(tip_.position, store.retained_from());
  for (auto range = store.held_below(tip_.position); range; range = store.held_below(range->first))
    missing -= range->end - range->first;
  return missing;
}

Position Census::first_awaited() const {
  return std::max(tip_.position - std::min(tip_.position, recent_), era_base(tip_.id.era));
}

// What goes ahead of slow data must have an end.
Position Census::oldest_awaited() const {
  return std::max(tip_.position - std::min(tip_.position, 4 * recent_), era_base(tip_.id.era));
}

// An entry that has never been on f+1 disks stays awaited for longer.
Position Census::awaited_from() const {
  return std::clamp(frontier_.position(), oldest_awaited(), first_awaited());
}

bool Census::lacks_awaited() const {
  const Range newest = context_.ports.store->held_below(tip_.position).value_or(Range{});
  return newest.end < tip_.position || newest.first > awaited_from();
}

SeatSet Census::heard(BusSet buses) const {
  SeatSet seats = 0;
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    for (BusId bus = 0; bus < kBusCount; ++bus) {
      if (has_bus(buses, bus) && context_.now - peers_[seat].heard[bus] < 3 * context_.timing.sync_period)
        seats |= seat_bit(seat);
    }
  }
  return seats & ~seat_bit(context_.seat);
}

SeatSet Census::present(BusSet buses) const { return (heard(buses) & known_) | seat_bit(context_.seat); }

SeatSet Census::punctual() const {
  SeatSet seats = 0;
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    if (seat != context_.seat && peers_[seat].overdue > context_.now) seats |= seat_bit(seat);
  }
  return seats;
}

Nanos Census::next_overdue() const {
  Nanos first = kNever;
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    if (seat != context_.seat && peers_[seat].overdue > context_.now)
      first = std::min(first, peers_[seat].overdue);
  }
  return first;
}

bool Census::owes() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) { return peer.count > 0; });
}

// Visits, from the top down, every stretch of this disk that a computer that is present lacks.
template <class Visit>
void Census::each_stretch(Visit visit) const {
  const SeatSet here = present(kBothBuses);
  const SeatSet syncing = (punctual() | seat_bit(context_.seat)) & ~failing_;
  const SeatSet strangers = unknown();
  const Position recent = awaited_from();
  const Position retained_from = context_.ports.store->retained_from();
  for (Position end = tip_.position; end > retained_from;) {
    Stretch stretch{{retained_from, end}, here};
    // Whether `range` holds the top of the stretch, which is cut so that the same goes for all of it.
    const auto within = [&](Range range) {
      if (range.first < end)
        stretch.range.first = std::max(stretch.range.first, range.end < end ? range.end : range.first);
      return covers(range, end - 1);
    };
    SeatSet announced = 0;
    for (Seat seat = 0; seat < peers_.size(); ++seat) {
      if (within(peers_[seat].announced)) announced |= seat_bit(seat);
      if (end <= peers_[seat].announced.end) stretch.absent |= seat_bit(seat) & known_ & ~here;
      for (const Range& debt : peers_[seat].owed()) {
        if (!within(debt)) continue;
        stretch.holders &= ~seat_bit(seat);
        stretch.absent &= ~seat_bit(seat);
      }
    }
    std::ranges::for_each(under_way_, within);
    // One that lacked an awaited entry would have made itself known.
    const auto expected = static_cast<SeatSet>(announced | ((stretch.holders | strangers) & syncing));
    stretch.awaited = within({recent, kEndOfLog}) && std::popcount(expected) <= context_.plan.crashes;
    if (stretch.holders != here) visit(stretch);
    end = stretch.range.first;
  }
}

std::optional<Stretch> Census::duty(BusId bus) const {
  if (!owes()) return std::nullopt;
  const SeatSet on_bus = present(bus_bit(bus));
  // An absent disk may come back empty, so its copy only breaks a tie. So does a page on the other bus, which
  // may be stuck there.
  const auto need = [&](const Stretch& stretch) {
    const bool taken = covers(under_way_[other_bus(bus)], stretch.range.first);
    return stretch.awaited ? std::tuple(0, 0, taken)
                           : std::tuple(stretch.copies(), std::popcount(stretch.absent), taken);
  };
  std::optional<Stretch> neediest;
  each_stretch([&](const Stretch& stretch) {
    if ((on_bus & ~stretch.holders) == 0) return;
    const bool tie = neediest && need(stretch) == need(*neediest);
    if (tie && neediest->range.first == stretch.range.end && neediest->holders == stretch.holders) {
      neediest->range.first = stretch.range.first;
    } else if (tie ? !stretch.downwards(bus) : !neediest || need(stretch) < need(*neediest)) {
      neediest = stretch;
    }
  });
  if (!neediest) return std::nullopt;
  // Without every inventory it would take entries for scarcer than they are, and keep scarce ones waiting.
  if (!neediest->awaited && (unknown() & punctual()) != 0) return std::nullopt;
  // The fullest disk sends, since it sees the most of what is needed.
  const SeatSet senders = neediest->holders & on_bus & punctual();
  const auto standing = [&](Seat seat) {
    return std::tuple(peers_[seat].newcomer, peers_[seat].missing, seat);
  };
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    if ((senders & seat_bit(seat)) == 0) continue;
    if (standing(seat) < standing(context_.seat) || peers_[context_.seat].overdue <= context_.now)
      return std::nullopt;
  }
  return neediest;
}

std::optional<int> Census::copies_under_way(BusId bus) const {
  std::optional<int> fewest;
  each_stretch([&](const Stretch& stretch) {
    if (covers(under_way_[bus], stretch.range.first))
      fewest = std::min(fewest.value_or(kMaxSeats), stretch.copies());
  });
  return fewest;
}

bool Census::mending() const {
  const Position hole = frontier_.position();
  // One that has just started knows of no hole until it has heard f+1 disks.
  bool found = safe_end_ != 0 && hole < std::max(safe_end_, first_awaited());
  if (owes())
    each_stretch([&](const Stretch& stretch) { found |= stretch.awaited && stretch.range.end > hole; });
  return found;
}

bool Census::fullest() const {
  const SeatSet others = heard(kBothBuses);
  const std::uint64_t own = missing();
  for (Seat seat = 0; seat < peers_.size(); ++seat) {
    if ((others & seat_bit(seat)) != 0 && peers_[seat].missing < own) return false;
  }
  return tip_.known();
}

Shortfall Census::shortfall() const {
  const Store& store = *context_.ports.store;
  Shortfall shortfall;
  if (!tip_.known()) return shortfall;
  each_stretch([&](const Stretch& stretch) {
    shortfall.to_refill += stretch.range.end - stretch.range.first;
    if (stretch.copies() <= context_.plan.crashes)
      shortfall.short_of_copies += stretch.range.end - stretch.range.first;
  });
  if (std::popcount(present(kBothBuses)) <= context_.plan.crashes)
    shortfall.short_of_copies = tip_.position - std::min(tip_.position, store.retained_from()) - missing();
  return shortfall;
}

}  // namespace kestrel::protocol::core
