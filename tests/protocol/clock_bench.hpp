// Nodes that run only the clock, on a frame-level wire. The test stands in for the ordering protocol.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <vector>

#include "can/bits.hpp"
#include "deploy/id_runs.hpp"
#include "protocol/core/services/time_source.hpp"
#include "vehicle/random.hpp"

namespace kestrel::protocol::core {

using namespace std::chrono_literals;

inline constexpr Seat kClockSeats = 5;
inline constexpr NodeId kClockNodes = 9;
inline constexpr Nanos kClockJitter = 2us;

struct ClockPlan : Plan {
  static constexpr std::uint32_t kCommitId = 0x100;
  static constexpr std::uint32_t kTimeId = 0x2A5;

  ClockPlan() {
    nodes = kClockNodes;
    mailboxes = 3;
    omissions = 2;
    timing.bit = timing.tick = 1us;
    timing.frame = 140us;
    timing.round = 400us;
    timing.clock_error = Timescale::error_for(1us, kClockJitter, 100);
    first_id[static_cast<std::size_t>(Kind::time)] = kTimeId;
    first_id[static_cast<std::size_t>(Kind::time_ask)] = kTimeId + kClockSeats;
    uses[kCommitId] = {Kind::commit};
    for (Seat seat = 0; seat < kClockSeats; ++seat) uses[kTimeId + seat] = {Kind::time, seat};
    uses[kTimeId + kClockSeats] = {Kind::time_ask, 0, 0, true};
    computers = seated;
    id_runs = deploy::IdRuns(uses);
    ids = id_runs.table();
  }

  std::array<NodeId, kClockSeats> seated{0, 1, 2, 3, 4};
  std::vector<IdUse> uses = std::vector<IdUse>(can::kBaseIdCount);
  deploy::IdRuns id_runs;
};

// One life of a node.
struct ClockNode final : can::Controllers, Listener {
  ClockNode(const Plan& plan, NodeId node, std::uint64_t entropy, std::optional<Nanos> battery_offset)
      : context(plan, node, {*this, *this, nullptr, nullptr, entropy, battery_offset}, marks) {
    if (context.is_computer()) source.emplace(context, tip, clock, transmitter);
  }

  void load(BusId bus, int mailbox, const can::Frame& frame) override { mailboxes[bus][mailbox] = frame; }
  void offer(BusId bus, int mailbox, const can::Frame& frame, Nanos) override { load(bus, mailbox, frame); }
  [[nodiscard]] can::Activity activity(BusId) const override { return {}; }
  void abort(BusId bus, int mailbox) override { mailboxes[bus][mailbox].reset(); }
  void on_deliver(Position, std::span<const Entry>) override {}
  void on_accept(StreamId, Serial, Position, bool) override {}
  void on_refuse(StreamId, Serial, Refusal) override {}
  void on_unknown(StreamId, Serial) override {}
  void on_excluded() override {}
  void on_bus_health(BusId, bool) override {}
  void on_fetched(Position, const Entry&) override {}
  void on_fetch_done() override {}

  void install(const Tip& agreed, bool founder) {
    tip = agreed;
    clock.on_install(founder);
    if (source) source->on_install();
  }
  void on_frame(const can::Event& event, const Tip& agreed) {
    transmitter.on_frame(event);
    const Header header = header_of(context.plan.ids[event.frame.base_id()], event.frame);
    if (header.kind != Kind::commit) {
      clock.on_frame(header, event);
      if (source) source->on_frame(header, event);
      return;
    }
    clock.on_vote(event);  // one frame stands for the whole round
    if (tip.id.era == agreed.id.era && tip.id.round + 1 < agreed.id.round) install(agreed, false);
    if (tip.id.era == agreed.id.era && std::exchange(tip, agreed).id != agreed.id) {
      clock.on_advance();
      if (source) source->on_advance();
    }
    clock.on_commit(event);
    if (source) source->on_commit(event);
  }
  void tick() {
    while (const auto timer = context.timers.take(context.now)) {
      while (*timer == Timer::expiry && transmitter.take_expired()) continue;
      if (*timer == Timer::time) clock.on_timer();
      if (*timer == Timer::marker) source->on_timer();
    }
    transmitter.flush();
  }
  [[nodiscard]] VehicleTime time() const { return clock.vehicle_time(context.now); }

  std::vector<std::uint64_t> memory = std::vector<std::uint64_t>(1U << 10);
  Arena arena{std::as_writable_bytes(std::span(memory))};
  Marks marks;
  Context context;
  Tip tip;
  Lines lines{context, arena};
  Transmitter transmitter{context, lines, arena};
  VehicleClock clock{context, tip, transmitter};
  std::optional<TimeSource> source;

  std::array<std::array<std::optional<can::Frame>, 3>, kBusCount> mailboxes;
  BusSet buses = kBothBuses;
  Nanos shown = kLongAgo;
  Nanos shown_in_era = kLongAgo;
  Nanos unsound_for{};
};

// It checks at every step that no clock steps back, and keeps the worst difference between two sound ones.
class ClockBench {
 public:
  static constexpr Nanos kSlot = 150us;  // every frame takes this long

  // Crystals are at the ends of their tolerance, or close to them.
  explicit ClockBench(std::uint64_t seed) : random(seed) {
    for (NodeId node = 0; node < kClockNodes; ++node) {
      ppm_[node] = random.between(80, 100) * (random.chance(0.5) ? 1 : -1);
      restart(node);
    }
    found(0);
  }

  ClockNode& operator[](NodeId node) { return *lives_[node]; }
  void crash(NodeId node) { lives_[node].reset(); }
  void restart(NodeId node, std::optional<Nanos> battery = {}) {
    origins_[node] = random.between(0ns, 1h);
    if (battery) *battery -= local(node, now);
    lives_[node] = std::make_unique<ClockNode>(plan, node, random.next(), battery);
    lives_[node]->context.now = local(node, now);
    if (tip.known()) lives_[node]->install(tip, false);
  }
  // The first view comes with the first round, 5 ms later.
  void found(Seat founder) {
    tip = {.id = {tip.id.era + 1, 0}, .leader = founder};
    next_round_ = now + 5ms;
    each([&](ClockNode& node) {
      node.install(tip, node.context.self == founder);
      node.shown_in_era = kLongAgo;
    });
  }
  void run(Nanos time) {
    for (const Nanos end = now + time; now < end;) step();
  }
  // Time passes with nothing on the buses.
  void skip(Nanos time) {
    now += time;
    each([&](ClockNode& node) { node.context.now = local(node.context.self, now); });
  }
  void forget() {
    spread = {};
    bits = {};
    forget_lapses();
  }
  void forget_lapses() {
    each([](ClockNode& node) { node.unsound_for = {}; });
  }
  [[nodiscard]] Nanos longest_unsound() {
    Nanos longest{};
    each([&](ClockNode& node) { longest = std::max(longest, node.unsound_for); });
    return longest;
  }
  // Puts a frame on the bus in the next free slot, as a babbler would.
  void replay(BusId bus, const can::Frame& frame) { replays_[bus] = frame; }
  [[nodiscard]] Kind kind_of(const can::Frame& frame) const { return plan.ids[frame.base_id()].kind; }

  ClockPlan plan;
  vehicle::Random random;
  Nanos now{};
  Tip tip;
  bool rounds = true;
  Nanos spread{};
  std::array<int, kBusCount> bits{};  // of the clock's own frames
  std::vector<can::Frame> carried;    // those frames, on bus a
  // May change what one node gets, and returns whether it gets it.
  std::function<bool(NodeId, can::Frame&)> gets = [](NodeId, can::Frame&) { return true; };
  // Whether the sender sees an error in the last bit, and so sends the frame again.
  std::function<bool(const can::Frame&)> fails = [](const can::Frame&) { return false; };

 private:
  template <class Visit>
  void each(Visit visit) {
    for (const auto& node : lives_) {
      if (node) visit(*node);
    }
  }
  [[nodiscard]] Nanos local(NodeId node, Nanos at) const {
    return origins_[node] + at + at * ppm_[node] / 1'000'000;
  }

  void step() {
    each([](ClockNode& node) { node.tick(); });
    now += kSlot;
    each([&](ClockNode& node) { node.context.now = local(node.context.self, now); });
    look();
    const bool hurried = lives_[tip.leader] && lives_[tip.leader]->source->claims();
    const bool commits = rounds && (now >= next_round_ || hurried);
    if (commits) decide_round();
    for (BusId bus = 0; bus < kBusCount; ++bus) {
      if (commits) {
        deliver(bus, {.id = ClockPlan::kCommitId}, nullptr);
      } else {
        arbitrate(bus);
      }
    }
    look();
  }

  // A leader that has missed rounds takes a snapshot before it proposes.
  void decide_round() {
    next_round_ = now + random.between(1ms, 4ms);
    while (!lives_[tip.leader]) tip.leader = (tip.leader + 1) % kClockSeats;
    ClockNode& leader = *lives_[tip.leader];
    if (leader.tip.id != tip.id) leader.install(tip, false);
    if (leader.source->on_compose()) ++tip.clock_term;
    ++tip.id.round;
    tip.view = only(kClockNodes) - 1;
  }

  void arbitrate(BusId bus) {
    std::optional<can::Frame>* winner = &replays_[bus];
    ClockNode* sender = nullptr;
    each([&](ClockNode& node) {
      for (std::optional<can::Frame>& mailbox : node.mailboxes[bus]) {
        if (!mailbox || !has_bus(node.buses, bus)) continue;
        if (*winner && (*winner)->arbitration_key() <= mailbox->arbitration_key()) continue;
        winner = &mailbox;
        sender = &node;
      }
    });
    if (!*winner) return;
    const can::Frame frame = **winner;
    bits[bus] += can::wire_length(frame) + can::kIntermissionBits;
    if (bus == 0) carried.push_back(frame);
    const bool failed = sender != nullptr && fails(frame);
    if (!failed) winner->reset();
    if (failed && sender->source) sender->source->on_send_failed({.frame = frame, .bus = bus});
    deliver(bus, frame, sender, failed);
  }

  void deliver(BusId bus, const can::Frame& frame, const ClockNode* sender, bool failed = false) {
    each([&](ClockNode& node) {
      const bool own = &node == sender;
      can::Event event{.at = node.context.now - random.between(0ns, kClockJitter),
                       .started = node.context.now - kSlot / 2,
                       .frame = frame,
                       .kind = own ? can::EventKind::sent : can::EventKind::received,
                       .bus = bus};
      if (own ? !failed : has_bus(node.buses, bus) && gets(node.context.self, event.frame))
        node.on_frame(event, tip);
    });
  }

  void look() {
    Nanos least = kNever;
    Nanos most = kLongAgo;
    each([&](ClockNode& node) {
      EXPECT_LE(std::exchange(node.shown, node.time().now), node.time().now);
      if (!node.clock.sound()) {
        node.unsound_for += kSlot / 2;
        return;
      }
      EXPECT_LE(std::exchange(node.shown_in_era, node.clock.now()), node.clock.now());
      least = std::min(least, node.clock.now());
      most = std::max(most, node.clock.now());
    });
    spread = std::max(spread, most - least);
  }

  std::array<std::unique_ptr<ClockNode>, kClockNodes> lives_;
  std::array<int, kClockNodes> ppm_{};
  std::array<Nanos, kClockNodes> origins_{};
  std::array<std::optional<can::Frame>, kBusCount> replays_;
  Nanos next_round_{};
};

}  // namespace kestrel::protocol::core
