#include "protocol/core/log/reader.hpp"

#include "protocol/core/codec/data_frames.hpp"

namespace kestrel::protocol::core {

Page Reader::answer(const Request& request) {
  Page page{.query = request.query,
            .client = request.client,
            .from = request.from,
            .next = request.from,
            .synced = {},
            .places_only = request.query == Query::outcomes && request.count == Request::kPlacesOnly};
  if (request.query == Query::entries)
    read_entries(page, std::min<std::size_t>(request.count, Page::kMostEntries));
  if (request.query == Query::outcomes) find_outcomes(page);
  if (request.query == Query::latest) find_latest(page);
  return page;
}

void Reader::read_entries(Page& page, std::size_t count) {
  Store& store = *context_.ports.store;
  const std::size_t read = store.read(page.from, std::span(page.entries).first(count));
  for (std::size_t room = 0; page.count < read; ++page.count) {
    room += can::frames_for(page.entries[page.count].size);
    if (room > Page::kMostEntries) break;
  }
  page.next =
      page.count > 0 ? page.from + page.count : store.held_from(page.from).value_or(Range{kEndOfLog}).first;
  if (count == 0) page.holding = holding_at(page.from);
}

Holding Reader::holding_at(Position position) const {
  const Store& store = *context_.ports.store;
  const Range held = store.held_from(position).value_or(Range{kEndOfLog, kEndOfLog});
  const Range synced = store.synced_below(held.end).value_or(Range{});
  // What retention has dropped was no hole.
  const bool knows = tip_.known() && position >= store.retained_from();
  return {covers(synced, position) ? synced.end : position,
          knows ? std::clamp(era_base(tip_.id.era), position, held.first) : position,
          static_cast<std::uint16_t>(context_.ports.entropy)};
}

void Reader::find_outcomes(Page& page) {
  constexpr Position kMostScanned = 1024;
  Store& store = *context_.ports.store;
  if (const auto held = store.held_from(page.from))
    page.synced = store.synced_below(held->end).value_or(Range{});
  Entry entry;
  while (page.next - page.from < kMostScanned && page.count < Page::kMostScattered &&
         store.read(page.next, {&entry, 1}) == 1) {
    const bool removal = entry.is_view() && !contains(entry.members(), page.client);
    if (removal || (!entry.is_view() && context_.plan.stream(entry.stream).node == page.client))
      page.add(page.next, entry.is_long() ? Entry{bytes_of(print_of(entry.bytes())), entry.stream} : entry);
    ++page.next;
    if (removal) return;
  }
}

// A hole above a stream's last entry might hide a later one, which a fuller disk would have.
void Reader::find_latest(Page& page) {
  Store& store = *context_.ports.store;
  const Position sure_from =
      census_.fullest() ? 0 : store.held_below(kEndOfLog).value_or(Range{kEndOfLog}).first;
  for (bool full = false; page.next < context_.plan.rank_of_stream.size() && !full; ++page.next) {
    const auto position = store.latest(static_cast<StreamId>(page.next));
    if (position.value_or(0) < sure_from) return;
    Entry entry;
    if (!position || store.read(*position, {&entry, 1}) == 0) continue;
    if (page.count > 0 && page.count + can::frames_for(entry.size) > Page::kMostScattered) return;
    page.add(*position, entry);
    // A long message's bytes last only until the next read.
    full = entry.is_long() || page.count == Page::kMostScattered;
  }
}

}  // namespace kestrel::protocol::core
