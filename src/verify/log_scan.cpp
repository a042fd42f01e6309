#include "verify/log_scan.hpp"

#include <future>
#include <utility>

#include "verify/disk_log.hpp"

namespace kestrel::verify {
namespace {

using disk::Range;
using record::Position;

// A few segments, since those at its edges are read twice.
constexpr Position kSliceEntries = 1U << 18;

// Every position of `parts` is in one, in case the disks hold more than they claim.
std::vector<disk::RangeSet> slices_of(const disk::RangeSet& parts, const disk::RangeSet& held) {
  std::vector<disk::RangeSet> slices(1);
  Position room = kSliceEntries;
  for (Range left : parts.ranges()) {
    for (auto some = held.from(left.first); some && some->first < left.end; some = held.from(left.first)) {
      const Position end = std::min({some->end, left.end, some->first + room});
      slices.back().add({std::exchange(left.first, end), end});
      if ((room -= end - some->first) != 0) continue;
      slices.emplace_back();
      room = kSliceEntries;
    }
    if (left.first < left.end) slices.back().add(left);
  }
  return slices;
}

void read(disk::AgreedLog& log, const disk::RangeSet& parts, const auto& visit) {
  for (const Range& part : parts.ranges()) {
    log.seek(part);
    while (const auto logged = log.next()) {
      visit(logged->position, recorded(logged->entry));
      if (logged->conflict) visit(logged->position, recorded(*logged->conflict));
    }
  }
}

// One thread's.
struct Lane {
  std::optional<disk::AgreedLog> log;
  std::vector<std::pair<Position, record::HistoryEntry>> entries;
  std::future<void> read;  // last, so that its thread ends first
};

}  // namespace

bool scan_log(disk::AgreedLog& log, const std::function<std::optional<disk::AgreedLog>()>& open,
              std::size_t threads, const disk::RangeSet& parts, const RecoveredLog::Visit& visit) {
  const std::vector<disk::RangeSet> slices = slices_of(parts, log.held());
  const std::size_t count = std::min(slices.size(), threads);
  std::optional<disk::AgreedLog> second = slices.size() > 2 && count > 1 ? open() : std::nullopt;
  if (!second) {
    read(log, parts, visit);
    return log.may_hold_more();
  }
  std::vector<Lane> lanes(count);
  lanes.front().log = std::move(second);
  const auto begin = [&](std::size_t slice) {
    Lane& lane = lanes[slice % count];
    lane.read = std::async(std::launch::async, [&lane, &open, &part = slices[slice]] {
      if (!lane.log) lane.log = open();
      lane.entries.reserve(kSliceEntries);
      read(lane.log.value(), part, [&](Position position, const record::HistoryEntry& entry) {
        lane.entries.emplace_back(position, entry);
      });
    });
  };
  for (std::size_t slice = 0; slice < count; ++slice) begin(slice);
  decltype(Lane::entries) entries;
  for (std::size_t slice = 0; slice < slices.size(); ++slice) {
    Lane& lane = lanes[slice % count];
    lane.read.get();
    entries.clear();
    std::swap(entries, lane.entries);
    if (slice + count < slices.size()) begin(slice + count);
    for (const auto& [position, entry] : entries) visit(position, entry);
  }
  return std::ranges::any_of(lanes, [](const Lane& lane) { return lane.log->may_hold_more(); });
}

}  // namespace kestrel::verify
