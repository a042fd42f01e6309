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

// False once the disk has no more.
bool AgreedLog::Reader::fill() {
  while (taken == ahead.size()) {
    const auto range = log->held_from(position);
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
      found = {reader.position, reader.ahead[reader.taken], 0, std::nullopt};
    }
  }
  if (!found || found->position >= end_) return std::nullopt;
  for (Reader& reader : readers_) {
    if (reader.taken == reader.ahead.size() || reader.position != found->position) continue;
    const Entry& entry = reader.ahead[reader.taken++];
    ++reader.position;
    if (same(entry, found->entry)) {
      ++found->copies;
    } else {
      found->conflict = entry;
    }
  }
  return found;
}

bool AgreedLog::holds_any() const {
  return std::ranges::any_of(readers_,
                             [](const Reader& reader) { return reader.log->held_from(0).has_value(); });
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
