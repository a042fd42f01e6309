// The history as JSON Lines.
#pragma once

#include <array>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

#include "record/bodies.hpp"
#include "record/observer.hpp"

namespace kestrel::record {

// The name under which a fault's line lists Fault::side.
constexpr std::string_view side_key(FaultKind kind) {
  if (kind == FaultKind::flip) return "seen_by";
  if (kind == FaultKind::last_bit) return "rejected_by";
  return kind == FaultKind::split || kind == FaultKind::repair ? "side" : "nodes";
}

// Each function appends one line, with its newline. Times are whole microseconds, rounded down.
class LineFormat {
 public:
  explicit LineFormat(const vehicle::Vehicle& vehicle);

  void append(std::string& out, const Event& event) const;
  void append(std::string& out, const Fault& fault) const { append_fault(out, fault, nodes_, {}); }
  void append(std::string& out, const SegmentLine& line) const;
  void append(std::string& out, const Batch& by, Position position, const HistoryEntry& entry) const;
  // A line of the agreed log, which has no time, node or late flag.
  void append_logged(std::string& out, Position position, const HistoryEntry& entry) const;

  // A long message that is not among these has its `digest` in place of its `data`.
  Bodies bodies;
  bool gateways_stay = true;     // false for the views of 0.6.0
  bool gateways_report = false;  // true for those of a history, after 0.7.0

 private:
  friend class HistoryPrinter;

  void append_origin(std::string& out, Nanos at, NodeId node, std::uint32_t life) const;
  void append_content(std::string& out, Position position, const HistoryEntry& entry) const;
  void append_payload(std::string& out, const auto& line) const;
  void append_signals(std::string& out, StreamId stream, std::span<const std::uint8_t> data) const;
  // `place` is empty, or the field that names a segment.
  void append_fault(std::string& out, const Fault& fault, std::span<const std::string> names,
                    std::string_view place) const;

  // As JSON strings.
  std::vector<std::string> nodes_;
  std::vector<std::string> streams_;  // a copy has its original's name, and then the field `via`
  std::vector<std::string> classes_;
  std::vector<std::vector<std::string>>
      report_lanes_;  // by stream: if it is of reports, those of its segment

  struct Segment {
    std::string field;
    std::vector<std::string> stations;
  };
  std::vector<Segment> segments_;

  struct Signals {
    std::vector<vehicle::Signal> layouts;
    std::vector<std::string> names;  // as JSON strings
    // A message is printed when it is submitted, and again at each instant that some nodes deliver it.
    mutable std::vector<std::uint8_t> last_data{};
    mutable std::string last_text{};
  };
  std::vector<Signals> signals_;  // of each stream
};

class HistoryPrinter final : public Observer {
 public:
  HistoryPrinter(const vehicle::Vehicle& vehicle, std::FILE* out);

  void on_part(const Part& part) override;
  void on_life(Nanos at, NodeId node, std::uint32_t life) override;
  void on_body(ByteSpan body) override { format_.bodies.add(body); }
  void on_event(const Event& event) override;
  void on_delivery(const Delivery& delivery) override;
  void on_fault(const Fault& fault) override;
  void on_segment(const SegmentLine& line) override;
  void on_progress(Nanos at) override;
  // Call after the last event.
  void flush();

 private:
  LineFormat format_;
  std::FILE* out_;
  bool stock_;
  Nanos old_until_ = kLongAgo;          // the end of what 0.6.0 recorded
  Nanos unreported_until_ = kLongAgo;   // likewise, of the parts in which gateways made no reports
  std::map<std::int64_t, Part> parts_;  // those yet to end, by the microsecond in which they do
  std::string text_;
  std::string origin_;
  std::vector<std::string> contents_;
  std::array<std::uint32_t, kMaxNodes> lives_{};
};

}  // namespace kestrel::record
