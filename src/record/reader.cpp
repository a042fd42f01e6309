#include "record/reader.hpp"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "record/attempt_codec.hpp"
#include "record/history_codec.hpp"
#include "record/life_counter.hpp"
#include "record/run_json.hpp"
#include "record/state.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::record {
namespace {

Nanos start_of(ChunkReader volume) {
  const auto header = volume.next();
  if (!header) throw_damaged("one of its volumes is empty");
  return header->from;
}

Nanos end_of(ChunkReader volume) {
  Nanos end{};
  while (const auto header = volume.next()) end = header->kind == ChunkKind::history ? header->to : end;
  return end;
}

// A fleet's folder has no record of its own. That of a shard need not have the first vehicle.
std::filesystem::path record_in(const std::filesystem::path& directory) {
  std::filesystem::path file = directory / kRecordFile;
  std::error_code unreadable;
  if (exists(file, unreadable)) return file;
  std::set<std::filesystem::path> vehicles;
  for (const auto& entry : std::filesystem::directory_iterator(directory, unreadable)) {
    if (entry.path().filename().string().starts_with("vehicle-") && entry.is_directory(unreadable))
      vehicles.insert(entry.path());
  }
  if (vehicles.empty()) return file;
  throw vehicle::InputError(fmt::format("{}: this is a fleet; each vehicle has a folder in it, such as {}",
                                        directory.string(), vehicles.begin()->string()));
}

// A copy that was cut short may end before the checkpoint does. The record then ends with the volume before.
ChunkReader newest_volume(const std::filesystem::path& directory) {
  ChunkReader newest(record_in(directory));
  ChunkReader chunks = newest;
  if (const auto first = chunks.next(); first && (first->kind != ChunkKind::outline || chunks.next()))
    return newest;
  const std::set<Volume> older = volumes_in(directory);
  return older.empty() ? newest : ChunkReader(volume_file(directory, *older.rbegin()));
}

}  // namespace

Reader::Reader(const std::filesystem::path& directory)
    : directory_(directory), newest_(newest_volume(directory)) {
  ChunkReader chunks = newest_;
  const auto take = [&](const ChunkHeader& header) {
    outline_.add(header.kind, header.to, Outline::needs_text(header.kind) ? chunks.text() : "");
    if (header.kind != ChunkKind::attempts)
      extent_ = {chunks.offset(), header.to, outline_.parts.back().finished, outline_.volume};
  };
  auto header = chunks.next();
  if (header && header->kind == ChunkKind::outline) {
    load_state(chunks.columns()[0], outline_);
    header = chunks.next();
    if (!header || header->kind != ChunkKind::checkpoint) throw_damaged("its checkpoint is cut short");
  }
  if (!header || header->kind == ChunkKind::attempts) throw_damaged("it does not begin with its vehicle");
  take(*header);
  try {
    while ((header = chunks.next())) take(*header);
  } catch (const vehicle::InputError&) {
    damage_ = std::current_exception();  // the names still serve to read the disks
  }
  info_ = parse_run_info(outline_.starts.back().info);
  info_.lineage = outline_.lineage;
  info_.first_nodes = outline_.first_nodes;
  outline_.name_vehicles(info_.vehicle);
  take_back_volumes();
  if (outline_.volume > 0) note_uncopied_volumes();
}

// Those that were missing at a resume may have been put back since.
void Reader::take_back_volumes() {
  if (std::ranges::none_of(outline_.gaps, &Gap::uncopied)) return;
  const std::set<Volume> there = volumes_in(directory_);
  for (Gap gap : std::exchange(outline_.gaps, {})) {
    for (auto volume = there.lower_bound(gap.first);
         gap.uncopied && volume != there.end() && *volume < gap.end; ++volume) {
      try {
        const ChunkReader chunks(volume_file(directory_, *volume));
        const Gap before{gap.first, *volume, gap.from, start_of(chunks), true};
        gap.from = end_of(chunks);
        gap.first = *volume + 1;
        if (before.first < before.end) outline_.gaps.push_back(before);
      } catch (const vehicle::InputError&) {
        continue;  // it stays in the gap
      }
    }
    if (gap.first < gap.end) outline_.gaps.push_back(gap);
  }
}

// A run begins and drops volumes while it is being copied, so a copy may lack some. It breaks off in its
// newest volume. If it is resumed, the next outline has those gaps.
void Reader::note_uncopied_volumes() {
  const Nanos newest_from = start_of(newest_);
  const auto breaks_off = [&](const Start& start) { return start.end.empty() && start.to >= newest_from; };
  if (std::ranges::none_of(outline_.starts, breaks_off)) return;
  std::set<Volume> there = volumes_in(directory_);
  there.insert(outline_.volume);
  const auto chunks_of = [&](Volume volume) {
    return volume == outline_.volume ? newest_ : ChunkReader(volume_file(directory_, volume));
  };
  Volume first = 0;
  for (const Volume end : there) {
    if (end > outline_.volume || outline_.kept_from(end) != end) continue;
    try {
      if (outline_.kept_from(first) != end)
        outline_.drop({first, end, first == 0 ? Nanos{0} : end_of(chunks_of(first - 1)),
                       start_of(chunks_of(end)), true});
    } catch (const vehicle::InputError&) {
      return;  // whoever reads there meets the damage, or finds that a live run has moved on
    }
    first = end + 1;
  }
}

Extent Reader::extent() const {
  if (damage_) std::rethrow_exception(damage_);
  return extent_;
}

std::vector<Gap> Reader::gaps_between(Nanos from, Nanos to) const {
  std::vector<Gap> between = gaps();
  std::erase_if(between, [&](const Gap& gap) { return gap.to <= from || gap.from >= to; });
  return between;
}

std::pair<Volume, ChunkReader> Reader::open(Volume volume) const {
  while ((volume = outline_.kept_from(volume)) < outline_.volume) {
    try {
      return {volume, ChunkReader(volume_file(directory_, volume))};
    } catch (const vehicle::InputError&) {
      std::vector<Gap> gaps = Reader(directory_).gaps();
      std::erase_if(gaps, [this](const Gap& gap) { return gap.first >= outline_.volume; });
      if (!gaps.empty() && gaps.back().end > outline_.volume)
        gaps.back() = {gaps.back().first, outline_.volume, gaps.back().from, start_of(newest_)};
      outline_.gaps = std::move(gaps);
      if (outline_.kept_from(volume) == volume) throw;
    }
  }
  return {outline_.volume, newest_};
}

Volume Reader::volume_at(Nanos at) const {
  if (at >= start_of(newest_)) return outline_.volume;
  if (at <= Nanos{0}) return 0;
  const auto gap = std::ranges::upper_bound(gaps(), at, {}, &Gap::to);
  if (gap != gaps().end() && gap->from <= at) return gap->first;
  Volume first = gap == gaps().begin() ? 0 : std::prev(gap)->end;
  for (Volume end = gap == gaps().end() ? outline_.volume : gap->first; first + 1 < end;) {
    const Volume middle = std::midpoint(first, end);
    (start_of(open(middle).second) <= at ? first : end) = middle;
  }
  return first;
}

Nanos Reader::checkpoint_before(Nanos at) const { return std::min(at, start_of(open(volume_at(at)).second)); }

void Reader::replay(Observer& observer, const Selection& selection) const {
  Playback playback(*this, observer, selection);
  while (playback.step()) {
  }
}

ResumePoint Reader::resume_point() const {
  LifeCounter counter(info_.first_nodes);
  replay(counter, {.attempts = false, .from = checkpoint_before(kNever)});
  ResumePoint point{.at = std::max(extent().to, Nanos{0})};
  point.restart = point.at + outline_.kills * kPastAnyLoss;
  std::ranges::transform(counter.begun, outline_.reserved, point.lives.begin(), std::ranges::max);
  for (const Start& start : outline_.starts | std::views::reverse) {
    const RunEnd end = start.end.empty() ? RunEnd{} : parse_run_end(start.end);
    if (!end.clock) continue;
    point.last_end = end.at;
    point.clock_at_last_end = *end.clock;
    break;
  }
  return point;
}

Playback::Playback(const Reader& reader, Observer& observer, const Selection& selection)
    : reader_(reader), observer_(observer), selection_(selection), whole_(reader.extent()) {
  for (const Part& part : reader.parts()) observer.on_part(part);
  if (!reader.outline().findings.empty()) observer.on_findings(reader.outline().findings);
  enter(std::max(selection.after.volume, reader.volume_at(selection.from)), false);
}

void Playback::enter(Volume volume, bool follows) {
  std::tie(volume_, chunks_) = reader_.open(volume);
  follows_ = follows && volume_ == volume;
}

bool Playback::enter_next() {
  if (volume_ == whole_.volume) return false;
  const Volume left = volume_;
  enter(left + 1, true);
  const auto gap = std::ranges::upper_bound(reader_.gaps(), left + 1, {}, &Gap::end);
  // A live run may meanwhile have dropped the one that was being read, too.
  if (follows_ ? reached_ != start_of(*chunks_) : gap->first > left && reached_ != gap->from)
    throw_damaged(fmt::format("{} is cut short", volume_file({}, left).string()).c_str());
  return true;
}

bool Playback::step() {
  const auto header = chunks_->next();
  if (!header) return enter_next();
  const std::pair place(volume_, chunks_->offset());
  if (place > std::pair(whole_.volume, whole_.bytes)) return false;
  // A frame that starts just before a chunk's end is stored in the next chunk.
  if (header->from > selection_.to + std::chrono::milliseconds(5)) return false;
  if (header->kind == ChunkKind::history) reached_ = header->to;
  if (header->kind == ChunkKind::info) {
    // The first volume has no outline, and that of a copy which was resumed separately may not show it yet.
    require_own(volume_ == whole_.volume || is_start_of_run(parse_run_info(chunks_->text()).lineage));
    take_vehicle(chunks_->text());
  }
  if (header->kind == ChunkKind::outline) take_outline();
  if (header->to >= selection_.from && place > std::pair(selection_.after.volume, selection_.after.bytes))
    pass_on(*header);
  return true;
}

void Playback::take_outline() {
  Outline outline;
  load_state(chunks_->columns()[0], outline);
  require_own(outline.volume == volume_ && is_start_of_run(outline.lineage) && !outline.starts.empty());
  take_vehicle(outline.starts.back().info);
}

bool Playback::is_start_of_run(const Lineage& lineage) const {
  return std::ranges::mismatch(lineage, reader_.info().lineage).in1 == lineage.end();
}

void Playback::require_own(bool is_own) const {
  if (!is_own) throw_damaged(fmt::format("{} is of another run", volume_file({}, volume_).string()).c_str());
}

void Playback::take_vehicle(std::string_view info) {
  if (info == info_) return;
  info_ = info;
  running_ = parse_run_info(info).vehicle;
  const vehicle::Vehicle& latest = selection_.as_of != nullptr ? *selection_.as_of : reader_.info().vehicle;
  classes_.clear();
  for (const vehicle::MessageClass& each : running_.classes)
    classes_.push_back(latest.find_class(each.name).value_or(-1));
}

void Playback::pass_on(const ChunkHeader& header) {
  const vehicle::Vehicle& vehicle = reader_.info().vehicle;
  if ((header.kind == ChunkKind::attempts || header.kind == ChunkKind::boot) && selection_.attempts) {
    ColumnReader columns(chunks_->columns());
    AttemptCodec(vehicle).get_all(columns, attempts_);
    header.kind == ChunkKind::boot ? observer_.on_boot(attempts_) : observer_.on_attempts(attempts_);
  } else if (header.kind == ChunkKind::history) {
    if (selection_.history) {
      ColumnReader columns(chunks_->columns());
      HistoryCodec(vehicle).get_all(columns, observer_, classes_);
    }
    observer_.on_progress(header.to);
  } else if (header.kind == ChunkKind::scarce) {
    for (ColumnReader columns(chunks_->columns()); !columns.empty();) {
      Nanos from{};
      Nanos until{};
      columns.near(Column::tag, from, Nanos{0});
      columns.near(Column::tag, until, from);
      observer_.on_scarce(from, until);
    }
  } else if (header.kind == ChunkKind::end) {
    observer_.on_end(parse_run_end(chunks_->text()));
  } else if (header.kind == ChunkKind::checkpoint && !follows_) {
    pass_on_checkpoint();
  }
}

void Playback::pass_on_checkpoint() {
  const Columns columns = chunks_->columns();
  Checkpoint checkpoint;
  load_state(columns[0], checkpoint);
  checkpoint.checker.assign(columns[1].begin(), columns[1].end());
  checkpoint.eras.assign(columns[2].begin(), columns[2].end());
  checkpoint.vehicle = &running_;
  for (Fault& fault : checkpoint.faults) fault.renumber_class(classes_);
  observer_.on_checkpoint(checkpoint);
  has_checkpoint_ = true;
}

}  // namespace kestrel::record
