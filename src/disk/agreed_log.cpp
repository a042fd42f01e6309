#include "disk/agreed_log.hpp"

#include <algorithm>

namespace kestrel::disk {
namespace {

// A short entry that has been read from a disk has zeros past its size.
bool same(const Entry& one, const Entry& other) {
  if (one.stream != other.stream || one.size != other.size) return false;
  return one.is_long() ? std::ranges::equal(one.bytes(), other.bytes())
                       : std::bit_cast<std::uint64_t>(one.data) == std::bit_cast<std::uint64_t>(other.data);
}

}  // namespace

AgreedLog::AgreedLog(const std::vector<std::shared_ptr<Medium>>& disks, std::optional<Range> part)
    : end_(part ? part->end : ~Position{0}) {
  const LogOptions options{.read_only = true, .trusts_catalogues = part.has_value()};
  for (const auto& medium : disks)
    readers_.push_back({std::make_unique<DiskLog>(medium, options), part ? part->first : 0, {}, 0});
}

void AgreedLog::add_last_messages() {
  for (Reader& reader : readers_) reader.last_messages = reader.log->last_messages();
}

// False once the disk has no more.
bool AgreedLog::Reader::fill() {
  while (taken == ahead.size()) {
    const auto last = std::ranges::lower_bound(last_messages, position);
    const auto range = last != last_messages.end() ? std::optional(Range{*last}) : log->held_from(position);
    if (!range) return false;
    position = range->first;
    ahead.resize(kBlockEntries);
    ahead.resize(log->read(position, ahead));
    taken = 0;
    // A block found damaged just now leaves the held ranges. Move on regardless, in case it reads only
    // sometimes.
    if (ahead.empty()) ++position;
  }
  return true;
}

std::optional<LoggedEntry> AgreedLog::next() {
  std::optional<LoggedEntry> found;
  for (Reader& reader : readers_) {
    if ((reader.taken != reader.ahead.size() || reader.fill()) &&
        (!found || reader.position < found->position)) {
      found = {reader.position, reader.ahead[reader.taken], 0, std::nullopt, true};
    }
  }
  if (!found || found->position >= end_) return std::nullopt;
  for (Reader& reader : readers_) {
    if (reader.taken == reader.ahead.size() || reader.position != found->position) continue;
    const Entry& entry = reader.ahead[reader.taken++];
    found->is_last_message &= reader.position++ < reader.log->retained_from();
    if (same(entry, found->entry)) {
      ++found->copies;
    } else {
      found->conflict = entry;
    }
  }
  return found;
}

void AgreedLog::seek(Range part) {
  end_ = part.end;
  for (Reader& reader : readers_) {
    reader.position = part.first;
    reader.taken = reader.ahead.size();
  }
}

RangeSet AgreedLog::held() const {
  RangeSet all;
  for (const Reader& reader : readers_) {
    for (auto held = reader.log->held_from(0); held; held = reader.log->held_from(held->end)) all.add(*held);
  }
  return all;
}

std::vector<Position> AgreedLog::stream_ends(RangeSet except) {
  for (const Reader& reader : readers_) except.add(reader.log->holes());
  std::vector<Position> ends(kMaxStreams);
  for (const Reader& reader : readers_) {
    std::vector<Position> positions = reader.log->last_messages();
    for (StreamId stream = 0; stream < kMaxStreams; ++stream) {
      if (const auto position = reader.log->latest(stream)) positions.push_back(*position);
    }
    for (Entry entry; const Position position : positions) {
      if (!except.contains(position) && reader.log->read(position, {&entry, 1}) == 1 &&
          entry.stream < kMaxStreams)
        ends[entry.stream] = std::max(ends[entry.stream], position + 1);
    }
  }
  return ends;
}

Position AgreedLog::settled_end() const {
  Position highest = 0;
  for (const Reader& reader : readers_) highest = std::max(highest, reader.log->archive().settled_end());
  Position end = highest;
  for (const Reader& reader : readers_) {
    if (reader.log->held_from(highest)) end = std::min(end, reader.log->archive().settled_end());
  }
  return end;
}

std::optional<std::uint64_t> AgreedLog::version_below(Position end) const {
  std::uint64_t sum = 0;
  for (const Reader& reader : readers_) {
    const auto version = reader.log->archive().version_below(end);
    if (!version) return std::nullopt;
    sum += *version;
  }
  return sum;
}

bool AgreedLog::may_hold_more() const {
  return std::ranges::any_of(readers_, [](const Reader& reader) { return reader.log->may_hold_more(); });
}

Position AgreedLog::retained_from() const {
  Position highest = 0;
  for (const Reader& reader : readers_) highest = std::max(highest, reader.log->retained_from());
  return highest;
}

}  // namespace kestrel::disk
