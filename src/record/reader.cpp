#include "record/reader.hpp"

#include <fmt/format.h>

#include <cstring>
#include <set>

#include "record/attempt_codec.hpp"
#include "record/history_codec.hpp"
#include "record/run_json.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::record {
namespace {

// More than a killed part can have run on past its record, even if its machine lost power.
constexpr Nanos kPastAnyLoss = std::chrono::seconds(1);

std::string_view text_of(ChunkReader& chunks) {
  const ByteSpan bytes = chunks.columns()[0];
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Lives lives_in(ChunkReader& chunks) {
  const ByteSpan bytes = chunks.columns()[0];
  Lives lives;
  if (bytes.size() != sizeof lives) throw_damaged("a list of lives has the wrong size");
  std::memcpy(lives.data(), bytes.data(), sizeof lives);
  return lives;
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

class ResumeFinder final : public Observer {
 public:
  explicit ResumeFinder(NodeSet first_nodes) {
    for_each_node(first_nodes, [&](NodeId node) { point.lives[node] = 1; });
  }
  void on_life(Nanos /*at*/, NodeId node, std::uint32_t life) override {
    point.lives[node] = std::max(point.lives[node], life);
  }
  // A life can end before its first line.
  void on_fault(const Fault& fault) override {
    if (fault.kind == FaultKind::restart && fault.node != kNoNode) ++point.lives[fault.node];
  }
  void on_end(const RunEnd& end) override {
    if (!end.clock) return;
    point.last_end = end.at;
    point.clock_at_last_end = *end.clock;
  }

  ResumePoint point;
};

}  // namespace

Reader::Reader(const std::filesystem::path& directory) : file_(record_in(directory)) {
  ChunkReader chunks(file_);
  const auto header = chunks.next();
  if (!header || header->kind != ChunkKind::info) throw_damaged("it does not begin with its vehicle");
  info_ = parse_run_info(text_of(chunks));
  const NodeSet first_nodes = info_.vehicle.all_nodes();
  parts_.push_back({info_.provenance.version,
                    {},
                    false,
                    info_.program_failures,
                    info_.lineage.size(),
                    info_.vehicle.urgent_deadline()});
  try {
    while (const auto later = chunks.next()) {
      if (later->kind == ChunkKind::info) {
        RunInfo next = parse_run_info(text_of(chunks));
        // Within a part, each has the failures of those before it.
        if (next.lineage == info_.lineage) parts_.back().program_failures.clear();
        if (next.lineage.empty()) next.lineage = info_.lineage;  // 0.4.0 has resumed it
        info_ = std::move(next);
        parts_.push_back({info_.provenance.version, parts_.back().to, false, info_.program_failures,
                          info_.lineage.size(), info_.vehicle.urgent_deadline()});
      } else if (later->kind != ChunkKind::attempts) {
        parts_.back().to = std::max(parts_.back().to, later->to);
        parts_.back().finished = later->kind == ChunkKind::end;
        if (parts_.back().finished) parts_.back().program_failures.clear();
      }
    }
  } catch (const vehicle::InputError&) {
    // The names still serve to read the disks. Reading the history finds the same damage, and reports it.
  }
  info_.first_nodes = first_nodes;
}

Extent Reader::extent() const {
  ChunkReader chunks(file_);
  Extent extent;
  while (const auto header = chunks.next()) {
    // Attempts count only once the history that goes with them is there.
    if (header->kind != ChunkKind::attempts)
      extent = {chunks.offset(), header->to, header->kind == ChunkKind::end};
  }
  return extent;
}

void Reader::replay(Observer& observer, const Selection& selection) const {
  Playback playback(*this, observer, selection);
  while (playback.step()) {
  }
}

ResumePoint Reader::resume_point() const {
  ResumeFinder finder(info_.first_nodes);
  replay(finder, {.attempts = false});
  ResumePoint& point = finder.point;
  point.at = std::max(extent().to, Nanos{0});
  int kills = 0;  // since the record's time last moved on
  std::optional<Lineage> lineage;
  ChunkReader chunks(file_);
  while (const auto header = chunks.next()) {
    if (header->kind == ChunkKind::info) {
      const Lineage next = parse_run_info(text_of(chunks)).lineage;
      if (std::exchange(lineage, next) != next || next.empty()) ++kills;
    } else if (header->kind == ChunkKind::history || header->kind == ChunkKind::end) {
      kills = header->kind == ChunkKind::end ? 0 : 1;
    } else if (header->kind == ChunkKind::lives) {
      std::ranges::transform(point.lives, lives_in(chunks), point.lives.begin(), std::ranges::max);
    }
  }
  point.restart = point.at + kills * kPastAnyLoss;
  return point;
}

Playback::Playback(const Reader& reader, Observer& observer, const Selection& selection)
    : vehicle_(reader.info().vehicle),
      observer_(observer),
      selection_(selection),
      whole_(reader.extent().bytes),
      chunks_(reader.file_) {
  for (const Part& part : reader.parts()) observer.on_part(part);
}

bool Playback::step() {
  const auto header = chunks_.next();
  if (!header || chunks_.offset() > whole_) return false;
  if (header->kind == ChunkKind::info) {
    const vehicle::Vehicle& latest = selection_.as_of != nullptr ? *selection_.as_of : vehicle_;
    classes_.clear();
    for (const vehicle::MessageClass& each : parse_run_info(text_of(chunks_)).vehicle.classes)
      classes_.push_back(latest.find_class(each.name).value_or(-1));
  }
  if (header->to < selection_.from) return true;
  // A frame that starts just before a chunk's end is stored in the next chunk.
  if (header->from > selection_.to + std::chrono::milliseconds(5)) return false;
  if ((header->kind == ChunkKind::attempts || header->kind == ChunkKind::boot) && selection_.attempts) {
    ColumnReader columns(chunks_.columns());
    AttemptCodec codec(vehicle_);
    for (attempts_.clear(); !columns.empty();) attempts_.push_back(codec.get(columns));
    header->kind == ChunkKind::boot ? observer_.on_boot(attempts_) : observer_.on_attempts(attempts_);
  } else if (header->kind == ChunkKind::history) {
    if (selection_.history) {
      ColumnReader columns(chunks_.columns());
      HistoryCodec(vehicle_).get_all(columns, observer_, classes_);
    }
    observer_.on_progress(header->to);
  } else if (header->kind == ChunkKind::end) {
    observer_.on_end(parse_run_end(text_of(chunks_)));
  }
  return true;
}

}  // namespace kestrel::record
