// What every check shares: the vehicle, the situation, and the verdict that breaches go into.
#pragma once

#include <fmt/format.h>

#include <set>

#include "record/json_lines.hpp"
#include "verify/load_meter.hpp"
#include "verify/rates.hpp"
#include "verify/scarcity.hpp"
#include "verify/situation.hpp"
#include "verify/verdict.hpp"

namespace kestrel::verify {

// For messages, such as "12.345 ms".
std::string millis(Nanos time);

constexpr NodeId lowest(NodeSet nodes) { return static_cast<NodeId>(std::countr_zero(nodes)); }

struct CheckContext {
  CheckContext(vehicle::Vehicle described, BusSet buses_in_use, record::Position log_start);

  // `describe` gives the sentence and the history line. It is called only for the earliest few breaches.
  struct Description {
    std::string what;
    std::string event{};

    KESTREL_SAVED(what, event);
  };
  template <class Describe>
  void breach(Promise promise, const char* check, Nanos at, Describe describe) {
    breach_by(~NodeSet{0}, promise, check, at, describe);
  }
  // One that no missing line could explain, unless that is of one of these nodes.
  template <class Describe>
  void breach_by(NodeSet nodes, Promise promise, const char* check, Nanos at, Describe describe) {
    Finding& finding = verdict[promise];
    if (finding.waived) return;
    if (lacks_lines_for(nodes, check, at)) {
      finding.in_doubt = true;
      return;
    }
    if (at <= two_channels_until && rests_on_one_channel(promise, check)) {
      finding.of_other_rules = true;
      return;
    }
    ++finding.breaches;
    if (finding.claimed) verdict.breach_times.add(at);
    if (is_shown(finding, check, at)) keep(finding, check, at, describe());
  }

  // Whether Timeliness is promised to a stream over all of a stretch.
  [[nodiscard]] bool timely(StreamId stream, Nanos from, Nanos to) const {
    return vehicle.hardware.promises_times() && situation.timely(from, to) && rates.kept(stream, from, to) &&
           (!scarcity.ever() || !scarcity.excuses(from, to) || was_protected(stream, from));
  }
  // The one that was running then, if the record has it. Its classes may have other numbers.
  [[nodiscard]] const vehicle::Vehicle& vehicle_at(Nanos at) const;
  // By the vehicle that was running then.
  [[nodiscard]] bool was_protected(StreamId stream, Nanos at) const;
  // Whether the record of a part that was killed, or copied as it ran, ends then.
  [[nodiscard]] bool breaks_off_at(Nanos at) const;
  // The run is past a stated limit of "always" from then on.
  void pass_limit(Nanos at, std::string limit);

  ClassLatency& latencies(StreamId stream) { return verdict.latency[vehicle.streams[stream].class_index]; }
  // These take a delivery into the figures of its stream and its class.
  void raise_worst(const TimedMessage& message);
  void raise_worst_within_bound(const TimedMessage& message);
  // Call once for each message that was delivered.
  void on_settled(const TimedMessage& message);

  [[nodiscard]] NodeSet sender_of(StreamId stream) const { return only(vehicle.streams[stream].sender); }
  // "imu-a", or "imu-a and 3 more".
  [[nodiscard]] std::string names(NodeSet nodes) const;
  [[nodiscard]] const std::string& name(NodeId node) const { return vehicle.nodes[node].name; }
  [[nodiscard]] std::string line(const record::Event& event) const;
  [[nodiscard]] std::string line(const record::Fault& fault) const;
  [[nodiscard]] std::string line(Nanos at, NodeId node, record::Position position,
                                 const record::HistoryEntry& entry) const;

  vehicle::Vehicle vehicle;
  Situation situation;
  Rates rates;
  Scarcity scarcity;
  LoadMeter load;
  std::array<std::uint32_t, kMaxNodes> lives{};
  std::vector<std::pair<StreamId, std::uint64_t>> watched;
  Verdict verdict;
  record::Position log_from;  // see Checker
  // Until then, the record is of a release that had a controller on each bus, and other rules for who is
  // correct.
  Nanos two_channels_until = kLongAgo;
  std::map<std::chrono::microseconds, record::Part> parts;  // by their ends, as a history has those
  std::set<std::chrono::microseconds> empty_parts;  // those ends, if the next part left nothing in the record
  std::map<NodeId, Nanos> switched_off_at;          // last, on a flatsat
  Nanos ran_until = kLongAgo;                       // at the latest, in a part whose record is cut short

  KESTREL_SAVED_EXCEPT((vehicle, watched, format_), situation, rates, scarcity, load, lives, verdict,
                       log_from, two_channels_until, parts, empty_parts, switched_off_at, ran_until);

 private:
  static constexpr std::size_t kShown = 5;
  static bool rests_on_one_channel(Promise promise, std::string_view check);
  [[nodiscard]] bool lacks_lines_for(NodeSet nodes, std::string_view check, Nanos at) const;
  static bool is_shown(const Finding& finding, const char* check, Nanos at);
  static void keep(Finding& finding, const char* check, Nanos at, Description description);

  record::LineFormat format_;
};

}  // namespace kestrel::verify
