// Builds the history of a small vehicle by hand, so that a test can doctor it and see what the checker says.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "record/sequencer.hpp"
#include "verify/checker.hpp"

namespace kestrel::verify {

using namespace std::chrono_literals;
using record::EventKind;
using record::HistoryEntry;
using record::Position;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using vehicle::FaultKind;

// Three computers, so f = 1, and two sensors with a stream each.
inline constexpr NodeId kFcA = 0, kFcB = 1, kFcC = 2, kImu = 3, kSun = 4;
inline constexpr NodeSet kAll = 0b11111;
inline constexpr StreamId kRate = 0;   // from kImu: every 10 ms, due in 2 ms
inline constexpr StreamId kAngle = 1;  // from kSun: every 10 ms, due in 50 ms, always zero

class Story {
 public:
  struct Delivered {
    record::Batch by;
    HistoryEntry entry;
  };

  explicit Story(std::string protocol = "kestrel") {
    info_.protocol = std::move(protocol);
    info_.vehicle.bound.crashes = 1;
    info_.vehicle.classes = {{"attitude", 2ms}, {"telemetry", 50ms}};
    for (const char* name : {"fc-a", "fc-b", "fc-c"}) info_.vehicle.nodes.push_back({name, "computer", {}});
    for (const char* name : {"imu", "sun"}) info_.vehicle.nodes.push_back({name, "sensor", {}});
    info_.vehicle.streams = {{"imu.rate", kImu, 0, 2, 10ms, {}, {}, {}},
                             {"sun.angle", kSun, 1, 2, 10ms, {}, {}, {}}};
    lives_.fill(1);
    view(kAll);
  }

  vehicle::Vehicle& vehicle() { return info_.vehicle; }
  void wait(Nanos time) { now += time; }

  record::Event submit(StreamId stream) {
    const NodeId node = info_.vehicle.streams[stream].sender;
    record::Event event{
        .at = now, .life = lives_[node], .n = next_n_[stream]++, .stream = stream, .node = node, .size = 2};
    if (stream == kRate)
      event.data = {static_cast<std::uint8_t>(++payload_), static_cast<std::uint8_t>(payload_ >> 8)};
    events.push_back(event);
    return event;
  }

  void deliver(NodeSet nodes, Position position, HistoryEntry entry, Nanos after = 0ns) {
    for_each_node(nodes, [&](NodeId node) {
      deliveries.push_back({{now + after, position, lives_[node], node}, entry});
    });
    log.try_emplace(position, entry);
  }

  // Delivers a submitted message to all members at the next position.
  Position order(const record::Event& message, Nanos after = 1ms, bool late = false) {
    deliver(members, next, {message.data, message.stream, message.size, late}, after);
    return next++;
  }

  void outcome(record::Event message, EventKind kind, Position position = 0, Nanos after = 0ns,
               bool late = false) {
    message.at = now + after;
    message.kind = kind;
    message.position = position;
    message.late = late;
    events.push_back(message);
  }

  // One message from submit to accept, in a 10 ms cycle. Returns its position.
  Position send(StreamId stream, Nanos latency = 1ms, bool late = false) {
    const record::Event message = submit(stream);
    const Position position = order(message, latency, late);
    outcome(message, EventKind::accept, position, 8ms, late);
    wait(10ms);
    return position;
  }

  void traffic(Nanos length) {
    for (const Nanos end = now + length; now < end;) send(contains(members, kImu) ? kRate : kAngle);
  }

  void view(NodeSet nodes) {
    members = nodes;
    deliver(members, next++, HistoryEntry::view(nodes));
    wait(1us);
  }

  void excluded(NodeId node) {
    events.push_back({.at = now, .life = lives_[node], .node = node, .kind = EventKind::excluded});
    members &= ~only(node);
  }

  record::Fault& fault(FaultKind kind, NodeId node = kNoNode, BusSet buses = 0, Nanos length = kNever) {
    return faults.emplace_back(record::Fault{
        .at = now, .until = std::min(kNever, now + length), .kind = kind, .node = node, .buses = buses});
  }

  void omissions(BusSet buses, int count, Nanos gap = 100us) {
    for (int index = 0; index < count; ++index, wait(gap)) {
      for (const BusSet bus : {1, 2}) {
        if ((buses & bus) != 0) fault(FaultKind::omission, kNoNode, bus);
      }
    }
  }

  // Frames that some receiver kept. Once there is one, the checker assumes no others.
  void frames(NodeId sender, int count) {
    for (int index = 0; index < count; ++index, wait(100us))
      attempts.push_back({.start = now, .end = now + 100us, .senders = only(sender)});
  }

  // The members report `excluded`, and the group starts again without the positions that it may have used.
  void restart_group(NodeSet back) {
    for_each_node(members, [&](NodeId node) { excluded(node); });
    wait(30ms);
    next += 1000;
    view(back);
  }

  void crash(NodeId node) {
    fault(FaultKind::crash, node);
    members &= ~only(node);
  }

  void restart(NodeId node) {
    fault(FaultKind::restart, node);
    ++lives_[node];
    if (node >= kImu) next_n_[node - kImu] = 0;
  }

  void power_cycle() {
    fault(FaultKind::power_cycle);
    wait(50ms);
    for_each_node(kAll, [&](NodeId node) { restart(node); });
    wait(50ms);
    next += Position{1} << 40;
    view(kAll);
  }

  Delivered& delivery(NodeId node, Position position) {
    return *std::ranges::find_if(
        deliveries, [&](const Delivered& one) { return one.by.node == node && one.by.first == position; });
  }

  void drop_delivery(NodeId node, Position position) {
    deliveries.erase(deliveries.begin() + (&delivery(node, position) - deliveries.data()));
  }

  void tell(Checker& checker) const {
    for (const record::Part& part : parts) checker.on_part(part);
    record::Sequencer sink({&checker});
    std::multimap<Nanos, std::function<void()>> lines;
    for (const record::Fault& one : faults) sink.add(one);
    for (const record::Attempt& one : attempts) sink.add(one);
    for (const record::Holding& one : holdings) sink.add(one);
    for (const record::Event& one : events) lines.emplace(one.at, [&] { sink.add(one); });
    for (const Delivered& one : deliveries)
      lines.emplace(one.by.at - Nanos{deliveries_first ? 1 : 0}, [&] { sink.add(one.by, {&one.entry, 1}); });
    for (const auto& [at, add] : lines) add();
    sink.finish({.at = now, .submits_end = now, .marks = {}, .counters = counters});
  }

  // Of all that the checker remembers at the end.
  [[nodiscard]] std::size_t saved_bytes() const {
    Checker checker(info_);
    tell(checker);
    record::Checkpoint checkpoint;
    checker.fill(checkpoint);
    return checkpoint.checker.size();
  }

  [[nodiscard]] Verdict judge() const {
    Checker checker(info_);
    tell(checker);
    const auto scan = [&](const disk::RangeSet& /*parts*/, const RecoveredLog::Visit& visit) {
      for (const auto& [position, entry] : log) {
        visit(position, entry);
        if (position == disks_differ_at) visit(position, HistoryEntry::view(1));
      }
    };
    return checker.finish(
        {scan, retained_from, retained_earlier, [&] { return std::max(retained_from, retained_later); }});
  }

  // Each as "promise/check", with a leading '~' if the protocol does not make that promise.
  [[nodiscard]] std::set<std::string> breaches() const {
    const Verdict verdict = judge();
    std::set<std::string> found;
    for (std::size_t index = 0; const Finding& finding : verdict.findings) {
      const std::string promise = std::string(finding.claimed ? "" : "~").append(kPromiseNames[index++]);
      for (const Violation& violation : finding.first) found.insert(promise + '/' + violation.check);
    }
    return found;
  }

  Nanos now{};
  std::map<std::string, std::uint64_t> counters;
  bool deliveries_first = false;  // within an instant
  Position next = 0;
  NodeSet members = 0;
  std::vector<record::Part> parts;
  std::vector<record::Event> events;
  std::vector<Delivered> deliveries;
  std::vector<record::Fault> faults;
  std::vector<record::Attempt> attempts;
  std::vector<record::Holding> holdings;
  std::map<Position, HistoryEntry> log;
  std::optional<Position> disks_differ_at;
  Position retained_from = 0;
  std::optional<Position> retained_earlier;
  Position retained_later = 0;

 private:
  record::RunInfo info_;
  std::array<std::uint32_t, kMaxNodes> lives_{};
  std::array<std::uint32_t, 2> next_n_{};
  unsigned payload_ = 0;
};

// Every test starts from a tenth of a second of faultless traffic.
class StoryTest : public testing::Test, protected Story {
 protected:
  StoryTest() { traffic(100ms); }
};

}  // namespace kestrel::verify
