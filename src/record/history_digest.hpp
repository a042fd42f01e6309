// One number for all the lines of a history, by which two runs can be compared after those have been dropped.
// It is a sum, so it does not depend on how the lines were batched.
#pragma once

#include "record/observer.hpp"

namespace kestrel::record {

class HistoryDigest final : public Observer {
 public:
  [[nodiscard]] std::uint64_t value() const { return sum_; }

  void on_checkpoint(const Checkpoint& checkpoint) override { sum_ = checkpoint.digest; }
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
  }
  void on_segment(const SegmentLine& line) override {
    sum_ += hash(micros(line.at), line.kind, line.segment);
    if (line.kind == SegmentLine::Kind::fault) on_fault(line.fault);
    if (line.kind == SegmentLine::Kind::frame)
      sum_ += hash(micros(line.at), line.frame.id, std::bit_cast<std::uint64_t>(line.frame.data));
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

  std::uint64_t sum_ = 0;
};

}  // namespace kestrel::record
