// Writes what one life of a node leaves behind for `kestrel check`. Times are given on the steady clock.
#pragma once

#include <functional>
#include <thread>

#include "flatsat/folder.hpp"
#include "flatsat/mapped.hpp"
#include "record/json_lines.hpp"

namespace kestrel::flatsat {

class LifeRecord {
 public:
  LifeRecord(NodeFolder folder, const vehicle::Vehicle& vehicle, NodeId node);

  [[nodiscard]] std::uint32_t life() const { return life_; }
  [[nodiscard]] std::uint64_t run() const { return state_->run; }
  // Vehicle time less the steady clock, if an earlier life knew the time since this machine booted.
  [[nodiscard]] std::optional<Nanos> battery_offset() const;
  // The same across a boot, by a wall clock that may be wrong. It is no earlier than that life's time.
  [[nodiscard]] std::optional<Nanos> guessed_offset() const;
  // The last vehicle time that an earlier life knew. The clock has drifted since.
  [[nodiscard]] Nanos last_known_time() const { return state_->vehicle_time; }

  // Each line is in the file when these return, so a kill loses nothing that the application was told. While
  // the disk takes none, lines wait in memory. These fill in the node and its life.
  void add(record::Event event, ByteSpan data = {});
  void add(record::Fault fault);
  void add(record::SegmentLine line);
  void add(Nanos at, record::Position position, record::HistoryEntry entry, ByteSpan data);

  void note_alive(Nanos at);
  void note_empty_disk(Nanos at);
  void note_vehicle_time(Nanos at, Nanos time);
  void note_run(std::uint64_t name) { state_->run = name; }
  void note_orderly_end();
  void note_refusal() { times_->refused = 1; }
  void note_failure(std::string_view cause, std::string_view error) const {
    folder_.note_failure(life_, cause, error);
  }

  // For `kestrel status`. It is asked from note_alive.
  std::function<protocol::Status()> status;

 private:
  void write(const auto&... parts);
  void flush();
  void sync() const;

  NodeFolder folder_;
  NodeId node_;
  std::uint32_t life_;
  Nanos wall_offset_;  // fixed, so that lines keep their order if the wall clock is set
  record::LineFormat format_;
  BootId boot_ = this_boot();
  Mapped<NodeState> state_{folder_.state_file()};
  Mapped<LifeTimes> times_{folder_.times_file(life_)};
  os::Fd history_;
  std::string line_;
  std::string unwritten_;
  std::size_t written_ = 0;  // of that
  Nanos tended_at_ = kLongAgo;
  bool awaits_refill_ = false;
  bool cut_short_ = false;  // too much has waited, so the rest of this life is left out
  std::jthread syncer_;
};

}  // namespace kestrel::flatsat
