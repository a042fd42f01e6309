// The moments that `campaign --around` aims at: when a run reaches them, and which faults come near.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "node/turn.hpp"
#include "record/observer.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::campaign {

using Counts = std::map<std::string, std::uint64_t>;

// Each is a mark's name, kEveryMark, `stream:NAME` or `frame:KIND`.
using Around = std::vector<std::string>;
inline constexpr std::string_view kEveryMark = "all";
// Sorted, and each once. Throws InputError for one that this vehicle cannot reach.
Around checked_around(Around around, const vehicle::Vehicle& vehicle);

// A fault disturbs a moment if it is in force within this much of it.
inline constexpr Nanos kNear = std::chrono::milliseconds(20);

struct MarkTally {
  std::uint64_t reached = 0;
  std::uint64_t disturbed = 0;  // of those times
  Counts disturbed_by;          // likewise, by kind of fault
  std::uint64_t aimed_runs = 0;
  std::uint64_t failed_runs = 0;  // of those

  MarkTally& operator+=(const MarkTally& other);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MarkTally, reached, disturbed, disturbed_by, aimed_runs, failed_runs)

struct Moment {
  std::int64_t at_us = 0;
  NodeId node = kNoNode;

  [[nodiscard]] Nanos at() const { return std::chrono::microseconds(at_us); }
  auto operator<=>(const Moment&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Moment, at_us, node)

// By name, and then by time. Of a name that has over kMostMoments, they are that many, evenly spread.
using Moments = std::map<std::string, std::vector<Moment>>;
inline constexpr std::size_t kMostMoments = 500;

class MomentWatch final : public record::Observer {
 public:
  MomentWatch(const vehicle::Vehicle& vehicle, const Around& around);

  void on_mark(const node::Claim& mark);
  void on_event(const record::Event& event) override;
  void on_attempts(std::span<const record::Attempt> attempts) override;
  void on_fault(const record::Fault& fault) override;
  void on_segment(const record::SegmentLine& line) override;

  // Those before `end`.
  [[nodiscard]] Moments moments(Nanos end) const;
  [[nodiscard]] std::map<std::string, MarkTally> tallies() const;

 private:
  void note(const std::string& name, Nanos at, NodeId node);

  bool every_mark_ = false;
  std::multimap<StreamId, std::string> streams_;
  std::map<record::KindName, std::string> frames_;
  Nanos last_frame_at_ = kLongAgo;
  Moments seen_;  // all of them, in no order
  std::vector<record::Fault> faults_;
};

}  // namespace kestrel::campaign
