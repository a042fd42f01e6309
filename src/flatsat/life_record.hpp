// Writes what one life of a node leaves behind for `kestrel check`. Times are given on the steady clock.
#pragma once

#include <memory>

#include "flatsat/folder.hpp"
#include "record/json_lines.hpp"

namespace kestrel::flatsat {

class LifeRecord {
 public:
  LifeRecord(NodeFolder folder, const vehicle::Vehicle& vehicle, NodeId node);

  [[nodiscard]] std::uint32_t life() const { return life_; }
  // Vehicle time less the steady clock, if an earlier life knew the time.
  [[nodiscard]] std::optional<Nanos> battery_offset() const;

  // Each line is in the file when these return, so a kill loses nothing that the application was told. They
  // fill in the node and its life, and throw std::system_error.
  void add(record::Event event, ByteSpan data = {});
  void add(record::Fault fault);
  void add_segment_frame(record::SegmentLine line);
  void add(Nanos at, record::Position position, record::HistoryEntry entry, ByteSpan data);

  void note_alive(Nanos at) { times_->alive = at + wall_offset_; }
  void note_vehicle_time(Nanos at, Nanos time) { times_->vehicle_zero = at + wall_offset_ - time; }
  void note_failure(std::string_view cause, std::string_view error) const {
    folder_.note_failure(life_, cause, error);
  }

 private:
  struct Unmap {
    void operator()(LifeTimes* times) const;
  };

  void write(const auto&... parts);

  NodeFolder folder_;
  NodeId node_;
  std::uint32_t life_;
  Nanos wall_offset_;  // fixed, so that lines keep their order if the wall clock is set
  record::LineFormat format_;
  std::unique_ptr<LifeTimes, Unmap> times_;
  os::Fd history_;
  std::string line_;
};

}  // namespace kestrel::flatsat
