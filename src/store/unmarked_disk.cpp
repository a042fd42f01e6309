#include "store/unmarked_disk.hpp"

#include <fmt/format.h>

#include <utility>

#include "protocol/core/plan.hpp"
#include "record/state.hpp"
#include "vehicle/input_error.hpp"
#include "verify/disk_log.hpp"

namespace kestrel::store {
namespace {

using protocol::core::era_at;

// Several seconds of a full bus. A record loses at most half a second.
constexpr record::Position kWidestHole = 1 << 16;
// Entries that a disk has, and that nobody lived to deliver.
constexpr record::Position kMostUndelivered = 1 << 12;
constexpr Nanos kLongestLostTail = std::chrono::milliseconds(500);
constexpr std::size_t kSamplesAnEra = 64;
constexpr std::size_t kErasKept = 256;  // with their samples. Older ones go once the limit has passed them.

std::uint64_t sample_of(const record::HistoryEntry& entry) {
  return std::bit_cast<std::uint64_t>(entry.data);
}

bool meet(const Stretch& a, const Stretch& b) {
  return a.first <= b.last + kWidestHole && b.first <= a.last + kWidestHole;
}

void extend(std::vector<Stretch>& stretches, const disk::LoggedEntry& logged) {
  const record::Position position = logged.position;
  if (stretches.empty() || position > stretches.back().last + kWidestHole ||
      era_at(position) != era_at(stretches.back().last))
    stretches.push_back({position});
  Stretch& stretch = stretches.back();
  stretch.last = position;
  if (logged.entry.is_view() || std::exchange(stretch.has_messages, true)) return;
  stretch.sample_at = position;
  stretch.sample = sample_of(verify::recorded(logged.entry));
}

}  // namespace

std::vector<Stretch> stretches_on(const std::filesystem::path& disk) {
  std::vector<Stretch> stretches;
  disk::AgreedLog log({disk::file_medium(disk)});
  while (const std::optional<disk::LoggedEntry> logged = log.next()) extend(stretches, *logged);
  return stretches;
}

std::vector<Piece> pieces_on(const std::filesystem::path& disk, const std::set<record::Position>& cuts) {
  std::vector<Piece> pieces;
  disk::AgreedLog log({disk::file_medium(disk)});
  while (const std::optional<disk::LoggedEntry> logged = log.next()) {
    if (pieces.empty() || pieces.back().end != logged->position || cuts.contains(logged->position))
      pieces.push_back({logged->position, logged->position});
    pieces.back().append(verify::recorded(logged->entry));
  }
  return pieces;
}

Reach reach_of(const std::filesystem::path& disk) {
  const disk::DiskLog log(disk::file_medium(disk), {.read_only = true, .trusts_catalogues = true});
  Reach reach{.retained_from = log.retained_from(), .date_s = log.date().count()};
  for (StreamId stream = 0; stream < kMaxStreams; ++stream) {
    const std::optional<record::Position> latest = log.latest(stream);
    if (!latest) continue;
    reach.streams = stream + 1U;
    reach.last = std::max(reach.last, *latest);
  }
  return reach;
}

void KnownEras::on_part(const record::Part& part) {
  unfinished_ = !part.finished;
  if (unfinished_) open_ends_.insert(part.to);
  killed_at_[part.words] = unfinished_ ? part.to : kLongAgo;
}

void KnownEras::on_checkpoint(const record::Checkpoint& checkpoint) {
  record::load_state(checkpoint.eras, *this);
}

void KnownEras::fill(record::Checkpoint& checkpoint) const { checkpoint.eras = record::save_state(*this); }

void KnownEras::on_event(const record::Event& event) {
  if (event.kind != record::EventKind::accept) return;
  if (std::exchange(new_part_, false)) part_accept_ = event.position;
  safe_accept_ = std::max(safe_accept_.value_or(0), event.position);
}

// The first era's samples stay, since nothing else tells one run's first era from another's.
void KnownEras::on_holding(const record::Holding& holding) {
  if (holding.kind != record::Holding::Kind::dropped) return;
  const auto kept = samples_.lower_bound(era_at(holding.end));
  if (kept != samples_.begin()) samples_.erase(std::next(samples_.begin()), kept);
  while (delivered_.size() > kErasKept && std::next(delivered_.begin())->first < era_at(holding.end))
    forgotten_ = delivered_.extract(std::next(delivered_.begin())).key();
}

void KnownEras::on_fault(const record::Fault& fault) {
  new_part_ |= fault.kind == record::FaultKind::resume && fault.node == kNoNode;
  if (fault.disk != vehicle::DiskFate::kept || fault.kind == record::FaultKind::disk_corrupt)
    safe_accept_.reset();
  if (fault.kind != record::FaultKind::power_cycle || !open_ends_.contains(fault.at)) return;
  cut_in_.insert(latest_);
  sequels_[fault.at] = {end()};
}

bool KnownEras::lost_tail_after(std::uint32_t era) const {
  return cut_in_.contains(era) || (era == latest_ && unfinished_);
}

void KnownEras::on_delivery(const record::Delivery& delivery) {
  const std::uint32_t era = era_at(delivery.first);
  for (auto one = sequels_.rbegin(); era > latest_ && one != sequels_.rend() && one->second.era == 0; ++one)
    one->second = {one->second.end, delivery.at, era};
  latest_ = std::max(latest_, era);
  last_delivery_ = delivery.at;
  Stretch& known = delivered_.try_emplace(era, Stretch{delivery.first}).first->second;
  known.first = std::min(known.first, delivery.first);
  known.last = std::max<record::Position>(known.last, delivery.first + delivery.entries.size() - 1);
  if (samples_.size() > kErasKept) samples_.erase(std::next(samples_.begin()));
  auto& samples = samples_[era];
  for (std::size_t i = 0; i < delivery.entries.size() && samples.size() < kSamplesAnEra; ++i) {
    if (!delivery.entries[i].is_view()) samples.emplace(delivery.first + i, sample_of(delivery.entries[i]));
  }
}

bool KnownEras::may_have(const Stretch& stretch) const {
  const std::uint32_t era = era_at(stretch.first);
  const auto next = delivered_.lower_bound(era);
  if (next != delivered_.end() && next->first == era) {
    return meet(stretch, next->second) &&
           (lost_tail_after(era) || stretch.last <= next->second.last + kMostUndelivered);
  }
  // The retention limit has passed it, so nothing there will be used.
  if (next != delivered_.begin() && era <= forgotten_) return true;
  if (stretch.has_messages && learnt_.contains(era)) return meet(stretch, learnt_.at(era));
  // An era may end before time 0, or begin in a tail that was lost.
  const std::uint32_t before = next == delivered_.begin() ? 0 : std::prev(next)->first;
  return !stretch.has_messages || lost_tail_after(before);
}

bool KnownEras::is_past_its_era(record::Position position) const {
  const auto era = delivered_.find(era_at(position));
  if (era == delivered_.end()) return !may_have({position, position, true});
  return position > era->second.last && !lost_tail_after(era->first);
}

bool KnownEras::shares_sample(const Stretch& stretch) const {
  const auto era = samples_.find(era_at(stretch.first));
  if (!stretch.has_messages || era == samples_.end()) return true;
  const auto known = era->second.find(stretch.sample_at);
  return known == era->second.end() || known->second == stretch.sample;
}

void KnownEras::learn(const Stretch& stretch) {
  if (stretch.has_messages) learnt_.emplace(era_at(stretch.first), stretch);
}

bool KnownEras::is_beyond(const Stretch& stretch) const {
  const std::uint32_t era = era_at(stretch.first);
  return era > latest_ || (era == latest_ && lost_tail_after(era) && stretch.first > delivered_.at(era).last);
}

// A sequel's first era is above all that its own log had used. A disk that was written after it began may be
// a late copy from the same backup, but not if it has restarted, or has a limit that the others would take
// over.
bool KnownEras::is_of_an_original(std::size_t parts, const Reach& reach) const {
  const auto found = sequels_.find(killed_at(parts));
  if (found == sequels_.end() || found->second.began == kNever) return false;
  const Sequel& sequel = found->second;
  const std::uint32_t era = era_at(std::max(reach.last, reach.retained_from));
  return era >= sequel.era || (std::chrono::seconds(reach.date_s + 1) > sequel.began &&
                               (era > era_at(sequel.end) || reach.retained_from > sequel.end));
}

bool KnownEras::rules_out(std::size_t parts, const Reach& reach, const vehicle::Vehicle& vehicle) const {
  if (reach.streams > vehicle.streams.size() || is_of_an_original(parts, reach)) return true;
  // It may have been copied any time after the record.
  if (const Nanos at = killed_at(parts); at != kLongAgo && (at >= last_delivery_ || sequels_.contains(at)))
    return false;
  if (is_all_dropped(reach.retained_from, vehicle)) return true;
  return reach.streams > 0 && era_at(reach.last) > latest_ && !lost_tail_after(latest_);
}

bool KnownEras::is_all_dropped(record::Position retained_from, const vehicle::Vehicle& vehicle) const {
  const auto tails = std::ranges::count_if(killed_at_, [this](const auto& part) {
    return part.second != kLongAgo && part.second >= last_delivery_;
  });
  return retained_from > end() && vehicle.hardware.disk_retention.value_or(kNever) > tails * kLongestLostTail;
}

UnmarkedDisk::UnmarkedDisk(const std::filesystem::path& disk, const vehicle::Vehicle& vehicle)
    : disk_(disk), vehicle_(&vehicle), log_({disk::file_medium(disk)}) {
  advance();
}

void UnmarkedDisk::compare(record::Position position, const record::HistoryEntry& delivered) {
  while (position_ && *position_ < position) advance();
  if (position_ != position) return;
  if (!entry_.same_content(delivered)) refuse(position, "is not what the record has there");
  advance();
}

void UnmarkedDisk::finish(KnownEras& eras) {
  while (position_) advance();
  if (eras.is_all_dropped(log_.retained_from(), *vehicle_))
    refuse(log_.retained_from(), "is the oldest that it keeps, and past the record's end");
  for (const Stretch& stretch : stretches_) {
    if (!eras.may_have(stretch)) refuse(stretch.first, "lies where this run's log has never been");
    eras.learn(stretch);
  }
}

void UnmarkedDisk::advance() {
  const std::optional<disk::LoggedEntry> logged = log_.next();
  position_ = logged ? std::optional(logged->position) : std::nullopt;
  if (!logged) return;
  extend(stretches_, *logged);
  const record::Position position = logged->position;
  entry_ = verify::recorded(logged->entry);
  if (entry_.is_view() ? (entry_.members() & ~vehicle_->all_nodes()) != 0
                       : entry_.stream >= vehicle_->streams.size())
    refuse(position, "names a stream or node that the record does not have");
}

void UnmarkedDisk::refuse(record::Position position, std::string_view what) const {
  throw vehicle::InputError(
      fmt::format("{} is a disk of another run, or the record is older than it: its entry at position {} {}",
                  disk_.string(), position, what));
}

void UnmarkedDisks::on_delivery(const record::Delivery& delivery) {
  eras.on_delivery(delivery);
  const auto compare = [&](UnmarkedDisk& disk) {
    for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries)
      disk.compare(position++, entry);
  };
  std::ranges::for_each(disks_, compare);
  std::ranges::for_each(marked_, compare);
}

// The record may have dropped what they hold, but the disks of one run never differ at a position.
void UnmarkedDisks::compare_with_each_other() const {
  const auto conflict_without = [&](const UnmarkedDisk* left_out) -> std::optional<record::Position> {
    std::vector<std::shared_ptr<disk::Medium>> media;
    for (const UnmarkedDisk& one : marked_) {
      if (&one != left_out) media.push_back(disk::file_medium(one.folder()));
    }
    disk::AgreedLog log(media);
    while (const auto logged = log.next()) {
      if (logged->conflict) return logged->position;
    }
    return std::nullopt;
  };
  const std::optional<record::Position> position = conflict_without(nullptr);
  if (!position) return;
  std::vector<std::string> suspects;
  for (const UnmarkedDisk& one : marked_) {
    if (!conflict_without(&one)) suspects.push_back(one.folder().string());
  }
  if (suspects.empty()) suspects.emplace_back("more than one");
  throw vehicle::InputError(fmt::format(
      "the disks differ at position {}, so {} has a log file of another run; move that disk away, "
      "and its computer is refilled from the others",
      *position, fmt::join(suspects, " or ")));
}

void UnmarkedDisks::finish() {
  compare_with_each_other();
  for (UnmarkedDisk& disk : disks_) disk.finish(eras);
}

}  // namespace kestrel::store
