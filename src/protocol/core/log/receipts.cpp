#include "protocol/core/log/receipts.hpp"

namespace kestrel::protocol::core {
namespace {

// What it may have in flight in two spells of membership, and may launch while a few syncs take.
std::size_t most_receipts(const Context& context) {
  const Nanos wait = 3 * (context.timing.sync_period + context.timing.disk_sync);
  std::size_t count = 0;
  for (const ChannelPlan& channel : context.plan.channels) {
    if (channel.role == Role::stream && channel.node == context.self)
      count += channel.backlog + channel.window / channel.parts + channel.admit_depth +
               wait / channel.admit_period;
  }
  return count;
}

}  // namespace

Receipts::Receipts(Context& context, Arena& arena)
    : context_(context),
      frontier_(context.plan, arena),
      ended_frontier_(context.plan, arena),
      receipts_(arena, most_receipts(context)) {}

bool Receipts::has_spare_room(StreamId stream) const {
  return context_.plan.stream(stream).class_index == 0 ? !receipts_.full() : !crowded();
}

// New messages matter more than the outcome of one whose era has ended.
bool Receipts::has_room(StreamId stream) const {
  return has_spare_room(stream) || any_ended() || foldable().has_value();
}

// Nothing past the frontier has been accepted, so there a stream's receipts match its entries one to one.
std::optional<Receipts::Fold> Receipts::foldable() const {
  for (Receipt& first : receipts_) {
    if (!first.delivered() || first.position < frontier_.position() || first.count == UINT16_MAX) continue;
    Receipt* next = std::ranges::find(&first + 1, receipts_.end(), first.stream, &Receipt::stream);
    if (next != receipts_.end() && next->stage == Stage::placed && next->late == first.late &&
        next->serial == first.serial + first.count)
      return Fold{&first, next};
  }
  return std::nullopt;
}

void Receipts::make_room() {
  if (any_ended()) return give_up_at(receipts_.begin()->stage, receipts_.begin()->position);
  const auto fold = foldable();
  if (!fold) return;
  fold->first->stage = Stage::run;
  ++fold->first->count;
  receipts_.erase(fold->next);
}

// `outcome` gives a receipt its outcome, or returns false.
template <class Outcome>
void Receipts::settle(Outcome outcome) {
  receipts_.erase_if([&](Receipt& receipt) {
    if (!outcome(receipt)) return false;
    if (&receipt == receipts_.begin()) waiting_since_ = context_.now;
    return true;
  });
}

template <class Predicate>
void Receipts::give_up_if(Predicate hopeless) {
  settle([&](const Receipt& receipt) {
    if (!hopeless(receipt)) return false;
    for (Serial i = 0; i < receipt.count; ++i)
      context_.ports.listener.on_unknown(receipt.stream, receipt.serial + i);
    return true;
  });
}

// Orphans are matched with the log by counting, so those of one spell of membership all go together.
void Receipts::give_up_at(Stage stage, Position position) {
  give_up_if([&](const Receipt& receipt) { return receipt.stage == stage && receipt.position == position; });
}

void Receipts::add(StreamId stream, Serial serial, Print print) {
  if (!has_spare_room(stream)) make_room();
  if (receipts_.empty()) waiting_since_ = context_.now;
  receipts_.push(Receipt{.serial = serial, .placed_at = print, .stream = stream});
  ++launched_;
}

bool Receipts::withdraw(StreamId stream, Serial serial) {
  const std::size_t before = receipts_.size();
  settle([&](const Receipt& receipt) {
    return receipt.stage == Stage::launched && receipt.stream == stream && receipt.serial == serial;
  });
  launched_ -= before - receipts_.size();
  return receipts_.size() < before;
}

void Receipts::place(Stage stage, Position from, Position position, const Entry& entry) {
  Receipt* receipt = std::ranges::find_if(receipts_, [&](const Receipt& candidate) {
    return candidate.stream == entry.stream && candidate.stage == stage && candidate.position == from;
  });
  if (receipt == receipts_.end()) return;
  if (stage == Stage::launched) --launched_;
  if (receipt->placed_at != kAnyBytes && receipt->placed_at != print_of(context_.plan, entry)) {
    // Other bytes have taken its cell, so no round will order it.
    context_.ports.listener.on_refuse(receipt->stream, receipt->serial, Refusal::corrupted);
    if (receipt == receipts_.begin()) waiting_since_ = context_.now;
    receipts_.erase(receipt);
    return;
  }
  receipt->stage = Stage::placed;
  receipt->position = position;
  receipt->placed_at = ticks();
  receipt->late = entry.late;
}

void Receipts::orphan(Position position) {
  delivering_ = false;
  for (Receipt& receipt : receipts_) {
    if (receipt.stage != Stage::launched) continue;
    receipt.stage = Stage::orphan;
    receipt.position = position;
  }
  launched_ = 0;
}

// The next entry that matters to the orphans at `from`.
void Receipts::examine(Position from, Position position, Entry entry) {
  entry.late = true;
  if (!entry.is_view()) return place(Stage::orphan, from, position, entry);
  if (contains(entry.members(), context_.self)) return;
  settle([&](const Receipt& receipt) {
    if (receipt.stage != Stage::orphan || receipt.position != from) return false;
    context_.ports.listener.on_refuse(receipt.stream, receipt.serial, Refusal::excluded);
    return true;
  });
}

void Receipts::advance(Position from, Position to) {
  for (Receipt& receipt : receipts_) {
    if (receipt.stage == Stage::orphan && receipt.position == from) receipt.position = to;
  }
}

void Receipts::on_passed(Position first, std::span<const Entry> entries) {
  const Range range{first, first + entries.size()};
  const Receipt* orphan = std::ranges::find_if(receipts_, [&](const Receipt& receipt) {
    return receipt.stage == Stage::orphan && covers(range, receipt.position);
  });
  if (orphan == receipts_.end()) return;
  const Position from = orphan->position;
  for (Position position = from; position < range.end; ++position)
    examine(from, position, entries[position - first]);
  advance(from, range.end);
}

void Receipts::on_outcomes(Seat server, const Page& page) {
  if (!page.places_only) {
    for (std::size_t i = 0; i < page.count; ++i) examine(page.from, page.positions[i], page.entries[i]);
    advance(page.from, page.next);
  }
  on_synced(server, page.synced);
  settle([&](Receipt& receipt) { return receipt.stage == Stage::run && unfold(receipt, page); });
}

// Accepts as much of the run as the page shows and the disks hold. Returns whether that was all.
bool Receipts::unfold(Receipt& run, const Page& page) {
  if (!covers({page.from, page.next}, run.position)) return false;
  for (std::size_t i = 0; i < page.count; ++i) {
    if (page.entries[i].stream != run.stream || page.positions[i] < run.position) continue;
    run.position = page.positions[i];
    if (!frontier_.safe(run.position) || (ended(run) && run.position >= ended_frontier_.position()))
      return false;
    if (waits_for_a_hole(run)) return false;
    frontier_.raise(run.position + 1);
    context_.ports.listener.on_accept(run.stream, run.serial++, run.position, run.late);
    if (--run.count == 0) return true;
  }
  run.position = page.next;
  return false;
}

// A mender is forgotten only while others are heard, since the silence may be this node's own. One that is
// not mending vouches for all below its range, but a computer that has just started knows only of new holes.
void Receipts::on_announcement(Seat seat, const Announcement& announcement) {
  const Nanos stands_until = context_.now + context_.timing.sync_period * 9 / 8;
  if (context_.now >= std::exchange(heard_until_, stands_until)) heard_ = 0;
  heard_ |= seat_bit(seat);
  if (context_.now >= mending_until_) menders_ = 0;
  menders_ = announcement.mending ? menders_ | seat_bit(seat) : menders_ & ~seat_bit(seat);
  if (announcement.mending) mending_until_ = stands_until;
  if (menders_ == 0 && std::popcount(heard_) > context_.plan.crashes && (delivering_ || receipts_.empty()))
    frontier_.raise(announcement.range.first);
  on_synced(seat, announcement.range);
}

void Receipts::on_synced(Seat seat, Range range) {
  frontier_.on_synced(seat, range);
  if (range.end <= era_base_) ended_frontier_.on_synced(seat, range);
  for (Receipt& receipt : receipts_) {
    if (!receipt.delivered()) continue;
    if (receipt.position < range.first) receipt.beyond |= seat_bit(seat);
    if (covers(range, receipt.position)) receipt.holders |= seat_bit(seat);
  }
  accept();
}

// How much longer it would wait for a hole below it. Beyond a cut, a computer may never hear that its entry
// has been copied, so there is a limit.
Nanos Receipts::patience(const Receipt& receipt) const {
  const Nanos longest = 9 * context_.timing.sync_period + 8 * context_.timing.disk_sync;
  return menders_ != 0 ? longest - (ticks() - receipt.placed_at) * kTick : Nanos{0};
}

// A message also waits for those before it, so that losing f disks leaves no hole below an accepted message.
// But a member may never hear of some of those, so it waits only while a disk says that it is mending. One
// that announces entries above a hole always does. In an era that has ended a hole may be there for good, and
// nothing above it is accepted.
void Receipts::accept() {
  const auto safe = [&](const Receipt& receipt) {
    return receipt.stage == Stage::placed && std::popcount(receipt.holders) > context_.plan.crashes &&
           (!ended(receipt) || receipt.position < ended_frontier_.position());
  };
  for (const Receipt& receipt : receipts_) {
    if (delivering_ && safe(receipt) && patience(receipt) <= Nanos{0}) frontier_.raise(receipt.position + 1);
  }
  Nanos next = kNever;
  settle([&](const Receipt& receipt) {
    if (!safe(receipt)) return false;
    if (receipt.position > frontier_.position()) {
      if (delivering_) next = std::min(next, context_.now + patience(receipt));
      return false;
    }
    context_.ports.listener.on_accept(receipt.stream, receipt.serial, receipt.position, receipt.late);
    return true;
  });
  if (any_ended() && context_.now < inquest_.closes) {
    next = std::min(next, inquest_.closes);
  } else if (any_ended() && std::popcount(inquest_.witnesses) > context_.plan.crashes) {
    give_up_if([&](const Receipt& open) {
      const bool above_a_hole = std::popcount(open.holders) > context_.plan.crashes;
      return ended(open) && (open.position >= inquest_.logged_to || above_a_hole);
    });
  }
  context_.timers.set(Timer::accept, next);
}

void Receipts::begin_era(Era era) {
  give_up_if([&](const Receipt& open) { return ended(open); });  // the disks tell only of the last one
  era_base_ = era_base(era);
  inquest_ = {.closes = context_.now + inquest_time(context_.timing)};
  ended_frontier_.raise(frontier_.position());
  frontier_.raise(era_base_);
  waiting_since_ = context_.now;
  accept();
}

void Receipts::on_last_words(Seat seat, const can::Frame& frame) {
  Tip last{.id = {.era = 1}};
  for (const Receipt& receipt : receipts_) {
    if (ended(receipt)) last.position = std::max(last.position, receipt.position);
  }
  const auto announcement = Announcement::read(context_.plan, seat, last, frame);
  if (!announcement) return;
  inquest_.witnesses |= seat_bit(seat);
  inquest_.logged_to = std::max(inquest_.logged_to, announcement->range.end);
  on_synced(seat, announcement->range);
}

void Receipts::give_up_orphans() {
  give_up_if([this, from = search_from()](const Receipt& receipt) {
    return receipt.position == from && (receipt.stage == Stage::orphan || ended(receipt));
  });
}

void Receipts::give_up_doubt() {
  give_up_if([this, doubt = doubt()](const Receipt& receipt) {
    return doubt && ended(receipt) && receipt.stage == Stage::placed && receipt.position >= doubt->position;
  });
}

void Receipts::give_up() {
  give_up_if([](const Receipt& /*receipt*/) { return true; });
  launched_ = 0;
}

// The present era's orphans come first, since the search for an ended era's may be long and in vain. The
// inquest spares the bus most of those. One search from the lowest run serves all runs.
std::optional<Position> Receipts::search_from() const {
  std::optional<Position> oldest;
  std::optional<Position> lowest;
  for (const Receipt& receipt : receipts_) {
    if (ended(receipt) && context_.now < inquest_.closes) continue;
    if (receipt.stage == Stage::orphan && !ended(receipt)) return receipt.position;
    if (receipt.stage == Stage::orphan && !oldest) oldest = receipt.position;
    const bool written = std::popcount<SeatSet>(receipt.holders | receipt.beyond) > context_.plan.crashes;
    if (receipt.stage == Stage::run && written && !waits_for_a_hole(receipt))
      lowest = std::min(lowest.value_or(kEndOfLog), receipt.position);
  }
  return oldest ? oldest : lowest;
}

bool Receipts::may_search() const {
  return any_ended() ||
         std::ranges::any_of(receipts_, [](const Receipt& receipt) { return receipt.stage == Stage::run; });
}

std::optional<Receipts::Doubt> Receipts::doubt() const {
  for (const Receipt& receipt : receipts_) {
    const auto seats = static_cast<SeatSet>(receipt.beyond & ~receipt.holders);
    if (receipt.stage == Stage::placed && seats != 0)
      return Doubt{receipt.position, seats, context_.now - (ticks() - receipt.placed_at) * kTick};
  }
  return std::nullopt;
}

}  // namespace kestrel::protocol::core
