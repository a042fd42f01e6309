// Reads a run's history an instant at a time, and adds up what it has read. It holds one chunk of the record.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "diff/line.hpp"
#include "record/json_lines.hpp"
#include "record/reader.hpp"

namespace kestrel::diff {

// What was delivered of one stream, whenever that was and at whatever positions.
struct StreamTotal {
  std::uint64_t messages = 0;
  std::uint64_t hash = 0;  // of their bytes, in order

  bool operator==(const StreamTotal&) const = default;
};

struct Totals {
  std::array<std::uint64_t, record::kEventNames.size()> events{};  // by kind
  std::uint64_t late_deliveries = 0;
  std::uint64_t views = 0;
  std::uint64_t omissions = 0;
  std::uint64_t other_faults = 0;
  std::vector<StreamTotal> streams;
  std::optional<record::ProgramFailure> first_program_failure;
};

// Picks the agreed order out of all the nodes' deliveries: each position as it is first delivered.
class FirstDeliveries {
 public:
  bool is_new(record::Position position) {
    if (position < next_) return false;
    next_ = position + 1;
    return true;
  }

 private:
  record::Position next_ = 0;
};

// The times that one run or the other no longer has.
class Unseen {
 public:
  void add(std::span<const record::Gap> gaps);
  [[nodiscard]] bool has(Nanos at) const {
    const auto gap = std::ranges::upper_bound(gaps_, at, {}, &record::Gap::to);
    return gap != gaps_.end() && gap->from <= at;
  }
  [[nodiscard]] const std::vector<record::Gap>& gaps() const { return gaps_; }
  // A run's history, less a start that is all unseen.
  [[nodiscard]] record::Selection rest_of(const record::Reader& run) const {
    return {.attempts = false, .from = has(Nanos{0}) ? run.checkpoint_before(gaps_.front().to) : kLongAgo};
  }

 private:
  std::vector<record::Gap> gaps_;  // rising, and apart
};

class History final : record::Observer {
 public:
  History(const record::Reader& reader, const Unseen& unseen);

  // Of the next line, or Micros::max() at the end.
  Micros next_time();
  // The lines at that instant, which is not after next_time(). They last until the next call.
  std::span<const Line> take(Micros at);
  // The first line from here on that is wanted, if there is one. It and all before it are taken.
  std::optional<Line> find(const auto& wanted) {
    while (next_time() != Micros::max()) {
      if (const Line& line = lines_[taken_++]; wanted(line)) return line;
    }
    return std::nullopt;
  }
  // Whole once the end has been reached.
  [[nodiscard]] const Totals& totals() const { return totals_; }

 private:
  void on_part(const record::Part& part) override { note(part.program_failures); }
  void on_end(const record::RunEnd& end) override { note(end.program_failures); }
  void on_checkpoint(const record::Checkpoint& checkpoint) override;
  void on_life(Nanos at, NodeId node, std::uint32_t life) override;
  void on_event(const record::Event& event) override;
  void on_delivery(const record::Delivery& delivery) override;
  void on_fault(const record::Fault& fault) override;
  void on_segment(const record::SegmentLine& line) override;

  bool read_on();
  void add(Nanos at, NodeSet nodes, const auto& what);
  void note(const std::vector<record::ProgramFailure>& failures);

  const Unseen& unseen_;
  std::vector<Line> lines_;
  std::size_t taken_ = 0;
  record::Lives lives_{};
  NodeSet reborn_ = 0;  // those whose new life has had no line yet
  FirstDeliveries order_;
  Totals totals_;
  bool ended_ = false;
  record::LineFormat format_;
  record::Playback playback_;  // last, since it calls on_part as it is made
};

}  // namespace kestrel::diff
