#include "record/writer.hpp"

#include <malloc.h>

#include "record/attempt_codec.hpp"
#include "record/history_codec.hpp"
#include "record/history_digest.hpp"
#include "record/life_counter.hpp"
#include "record/reader.hpp"
#include "record/run_json.hpp"
#include "record/volumes.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::record {
namespace {

// The most bus time that killing the bus process can take from the record. Shorter chunks compress worse.
constexpr Nanos kChunkLength = std::chrono::milliseconds(250);

}  // namespace

// What the record itself puts in a checkpoint.
struct Carried final : Observer {
  Carried(const RunInfo& info, const std::optional<Reader>& earlier)
      : lives(earlier ? earlier->info().first_nodes : info.vehicle.all_nodes()), digest(info.vehicle) {
    if (earlier)
      earlier->replay(
          *this, {.attempts = false, .from = earlier->checkpoint_before(kNever), .as_of = &info.vehicle});
  }
  void on_checkpoint(const Checkpoint& checkpoint) override {
    lives.on_checkpoint(checkpoint);
    digest.on_checkpoint(checkpoint);
  }
  void on_life(Nanos at, NodeId node, std::uint32_t life) override { lives.on_life(at, node, life); }
  void on_event(const Event& event) override { digest.on_event(event); }
  void on_delivery(const Delivery& delivery) override { digest.on_delivery(delivery); }
  void on_fault(const Fault& fault) override {
    lives.on_fault(fault);
    digest.on_fault(fault);
  }
  void on_segment(const SegmentLine& line) override { digest.on_segment(line); }

  LifeCounter lives;
  HistoryDigest digest;
};

Nanos volume_length(Nanos kept_span) {
  // A checkpoint is as large as about a second of the record. A resume reads the newest volume through.
  constexpr Nanos kShortest = std::chrono::seconds(1);
  constexpr Nanos kLongest = std::chrono::seconds(64);
  constexpr int kInASpan = 8;
  return std::clamp(kept_span / kInASpan, kShortest, kLongest);
}

struct Writer::State {
  State(const std::filesystem::path& directory, const RunInfo& info, const std::optional<Reader>& earlier)
      : vehicle(info.vehicle),
        carried(info, earlier),
        file(directory, earlier),
        from(earlier ? earlier->extent().to : kLongAgo) {}

  void write_text(ChunkKind kind, Nanos at, std::string_view text) {
    file.write(kind, at, at, {ByteSpan(reinterpret_cast<const std::uint8_t*>(text.data()), text.size())});
    file.flush();
    file.await_sync();
  }

  void write_columns(ChunkKind kind, Nanos to, ColumnWriter& source) {
    Columns columns;
    for (std::size_t index = 0; index < kColumnCount; ++index) columns[index] = source.column(index);
    file.write(kind, from, to, columns);
    source.clear();
  }

  void close_chunks(Nanos to) {
    write_columns(ChunkKind::attempts, to, attempt_columns);
    write_columns(ChunkKind::history, to, history_columns);
    if (!scarce_columns.empty()) write_columns(ChunkKind::scarce, to, scarce_columns);
    file.flush();
    attempts = AttemptCodec(vehicle);
    history = HistoryCodec(vehicle);
    from = to;
  }

  void begin_volume_if_due() {
    if (!keeping || from < file.began() + volume_length(keeping->span)) return;
    file.begin_next(make_checkpoint(), *keeping);
    // That took as much memory as all the rest of the run, and the allocator would keep an uneven part of it.
    ::malloc_trim(0);
  }

  [[nodiscard]] Checkpoint make_checkpoint() const {
    Checkpoint checkpoint;
    checkpoint.at = from;
    checkpoint.lives = carried.lives.named;
    checkpoint.begun = carried.lives.begun;
    carried.digest.fill(checkpoint);
    keeping.value().fill(checkpoint);
    return checkpoint;
  }

  vehicle::Vehicle vehicle;
  Carried carried;  // read before `file` cuts off a torn tail
  Volumes file;
  std::optional<Keeping> keeping;
  Nanos from;
  Nanos passed_on = kLongAgo;
  AttemptCodec attempts{vehicle};
  HistoryCodec history{vehicle};
  ColumnWriter attempt_columns;
  ColumnWriter history_columns;
  ColumnWriter scarce_columns;
};

Writer::Writer(const std::filesystem::path& directory, const RunInfo& info, Mode mode) {
  state_ = std::make_unique<State>(directory, info,
                                   mode == Mode::append ? std::optional(Reader(directory)) : std::nullopt);
  amend(info);
  vehicle::sync_to_disk(directory);
}

void Writer::keep(Keeping keeping) { state_->keeping = std::move(keeping); }

const std::vector<Gap>& Writer::gaps() const { return state_->file.gaps(); }

void Writer::amend(const RunInfo& info) { state_->write_text(ChunkKind::info, state_->from, to_json(info)); }

void Writer::reserve(const Lives& lives) {
  state_->write_text(ChunkKind::lives, state_->from,
                     {reinterpret_cast<const char*>(lives.data()), sizeof lives});
}

void Writer::note_findings(ByteSpan findings) {
  state_->write_text(ChunkKind::findings, state_->from,
                     {reinterpret_cast<const char*>(findings.data()), findings.size()});
}

void Writer::note_scarce(Nanos from, Nanos until) {
  state_->scarce_columns.near(Column::tag, from, Nanos{0});
  state_->scarce_columns.near(Column::tag, until, from);
}

void Writer::flush() {
  if (state_->passed_on > state_->from) state_->close_chunks(state_->passed_on);
}

Writer::~Writer() = default;

void Writer::on_life(Nanos at, NodeId node, std::uint32_t life) {
  state_->carried.on_life(at, node, life);
  state_->history.put_life(state_->history_columns, at, node, life);
}

void Writer::on_body(ByteSpan body) { state_->history.put_body(state_->history_columns, body); }

void Writer::on_event(const Event& event) {
  state_->carried.on_event(event);
  state_->history.put(state_->history_columns, event);
}

void Writer::on_delivery(const Delivery& delivery) {
  state_->carried.on_delivery(delivery);
  state_->history.put(state_->history_columns, delivery);
}

void Writer::on_fault(const Fault& fault) {
  state_->carried.on_fault(fault);
  state_->history.put(state_->history_columns, fault);
}

void Writer::on_holding(const Holding& holding) { state_->history.put(state_->history_columns, holding); }

void Writer::on_segment(const SegmentLine& line) {
  state_->carried.on_segment(line);
  state_->history.put(state_->history_columns, line);
}

void Writer::on_attempts(std::span<const Attempt> attempts) {
  constexpr std::size_t kAhead = 4;
  for (std::size_t i = 0; i < attempts.size(); ++i) {
    if (i + kAhead < attempts.size()) state_->attempts.prefetch(attempts[i + kAhead]);
    state_->attempts.put(state_->attempt_columns, attempts[i]);
  }
}

void Writer::on_boot(std::span<const Attempt> attempts) {
  AttemptCodec codec(state_->vehicle);
  ColumnWriter columns;
  for (const Attempt& attempt : attempts) codec.put(columns, attempt);
  state_->write_columns(ChunkKind::boot, state_->from, columns);
}

void Writer::on_progress(Nanos at) {
  state_->passed_on = at;
  if (at < state_->from + kChunkLength) return;
  state_->close_chunks(at);
  state_->begin_volume_if_due();
}

void Writer::on_end(const RunEnd& end) {
  state_->close_chunks(std::max(end.at, state_->from));
  state_->write_text(ChunkKind::end, state_->from, to_json(end));
}

}  // namespace kestrel::record
