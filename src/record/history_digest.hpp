// One number for all the lines of a history, by which two runs can be compared after those have been dropped.
// It is a sum, so it does not depend on how the lines were batched.
#pragma once

#include "record/observer.hpp"

namespace kestrel::record {

class HistoryDigest final : public Observer {
 public:
  explicit HistoryDigest(const vehicle::Vehicle& vehicle) {
    for (const vehicle::MessageClass& each : vehicle.classes) {
      std::uint64_t& name = classes_.emplace_back();
      for (const char letter : each.name) name = hash(name, static_cast<unsigned char>(letter));
    }
  }
  [[nodiscard]] bool differs_from(const HistoryDigest& other) const {
    return sum_ != other.sum_ || (details_ && other.details_ && details_ != other.details_);
  }
  void fill(Checkpoint& checkpoint) const {
    checkpoint.digest = sum_;
    checkpoint.details = details_;
  }

  void on_checkpoint(const Checkpoint& checkpoint) override {
    sum_ = checkpoint.digest;
    details_ = checkpoint.details;
  }
  void on_event(const Event& event) override {
    const std::uint64_t who = hash(micros(event.at), event.kind, event.node, event.life);
    const std::uint64_t what = event.kind == EventKind::submit   ? std::bit_cast<std::uint64_t>(event.data)
                               : event.kind == EventKind::accept ? event.position << 1 | (event.late ? 1 : 0)
                               : event.kind == EventKind::refuse ? static_cast<std::uint64_t>(event.reason)
                                                                 : 0;
    sum_ += event.kind == EventKind::excluded ? who : hash(who, event.n << 16 | event.stream, what);
  }
  void on_delivery(const Delivery& delivery) override {
    const std::uint64_t when = hash(micros(delivery.at));
    std::uint64_t entries = 0;
    for (Position position = delivery.first; const HistoryEntry& entry : delivery.entries)
      entries += hash(when + position++, entry.members(), entry.stream << 1 | (entry.late ? 1 : 0));
    // As a product, this is the same as adding for each node. Two of them leave no node a mere few bits.
    sum_ += entries * (delivery.nodes & UINT32_MAX) + entries * kOdd * (delivery.nodes >> 32);
  }
  void on_fault(const Fault& fault) override {
    sum_ += hash(micros(fault.at), micros(fault.until), fault.kind, fault.node, fault.buses, fault.side,
                 fault.frames, fault.disk);
    const bool has_factor = fault.kind == FaultKind::surge || fault.kind == FaultKind::noise;
    add_details(micros(fault.at), fault.kind, fault.node, fault.buses,
                has_factor ? std::bit_cast<std::uint64_t>(fault.factor) : 0,
                fault.class_index < 0 ? 0 : classes_.at(fault.class_index),
                fault.kind == FaultKind::repair ? fault.ends : fault.kind, fault.lines_may_be_missing);
  }
  void on_segment(const SegmentLine& line) override {
    sum_ += hash(micros(line.at), line.kind, line.segment);
    if (line.kind == SegmentLine::Kind::fault) on_fault(line.fault);
    if (line.kind == SegmentLine::Kind::frame)
      sum_ += hash(micros(line.at), line.frame.id, std::bit_cast<std::uint64_t>(line.frame.data));
    if (line.kind > SegmentLine::Kind::error) return;
    const can::Frame& frame = line.frame;
    add_details(micros(line.at), line.segment, micros(line.since), frame.id, frame.extended, frame.remote,
                frame.dlc, std::bit_cast<std::uint64_t>(frame.data), line.senders,
                line.kind == SegmentLine::Kind::frame ? line.receivers : static_cast<NodeSet>(line.error));
  }

 private:
  static constexpr std::uint64_t kOdd = 0x9E3779B97F4A7C15;

  static std::int64_t micros(Nanos time) {
    return std::chrono::floor<std::chrono::microseconds>(time).count();
  }
  static std::uint64_t hash(auto... words) {
    std::uint64_t value = kOdd;
    ((value = (value ^ static_cast<std::uint64_t>(words)) * kOdd, value ^= value >> 32), ...);
    return value;
  }
  void add_details(auto... words) {
    if (details_) *details_ += hash(words...);
  }

  std::vector<std::uint64_t> classes_;  // their names, hashed
  std::uint64_t sum_ = 0;
  // Of the other fields of faults and of segments' lines. A checkpoint of 0.6.0 has no such sum.
  std::optional<std::uint64_t> details_ = 0;
};

}  // namespace kestrel::record
