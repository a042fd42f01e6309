// Nodes that run only the log, on a frame-level wire. The test stands in for the ordering protocol.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "deploy/id_runs.hpp"
#include "disk/damage.hpp"
#include "disk/disk_log.hpp"
#include "protocol/core/log/keeper.hpp"

namespace kestrel::protocol::core {

using namespace std::chrono_literals;

// Node i sends stream i. The first nodes are computers.
struct LogPlan : Plan {
  LogPlan(int computer_count, int listeners) {
    nodes = computer_count + listeners;
    omissions = 2;
    crashes = computer_count / 2;
    mailboxes = 3;
    timing.bit = 1us;
    timing.frame = 160us;
    timing.round = 500us;
    timing.window = 10ms;
    timing.retry = timing.disk_sync = 5ms;
    timing.exclusion = 50ms;
    timing.sync_period = 33ms;
    for (NodeId node = 0; node < nodes; ++node) {
      if (node < computer_count) seated.push_back(node);
      streams.push_back({.admit_period = 1ms, .stream = node, .node = node, .size = 8, .window = 2});
      ranks.push_back(node);
    }
    using enum Kind;
    for (const Kind kind : {disk, catch_up, recent, fetch, fetched, rescue, refill}) {
      const IdShare share = share_of(kind);
      first_id[static_cast<std::size_t>(kind)] = static_cast<std::uint16_t>(uses.size());
      for (std::uint8_t owner = 0; owner < (share.owner == Owner::seat ? computer_count : 1); ++owner) {
        for (std::uint16_t i = 0; i < share.each(); ++i) uses.push_back({kind, owner, i, share.extended > 0});
      }
    }
    computers = seated;
    channels = streams;
    rank_of_stream = ranks;
    id_runs = deploy::IdRuns(uses);
    ids = id_runs.table();
  }

  std::vector<NodeId> seated;
  std::vector<ChannelPlan> streams;
  std::vector<Rank> ranks;
  std::vector<IdUse> uses;
  deploy::IdRuns id_runs;
};

struct Outcome {
  enum Word { accepted, refused, unknown } word;
  Position position = 0;
  bool late = false;
  Nanos at{};
};

// One life of a node.
struct LogNode final : can::Controllers, Listener {
  LogNode(const Plan& plan, NodeId node, const std::shared_ptr<disk::Medium>& medium)
      : store(medium ? std::make_unique<disk::DiskLog>(medium) : nullptr),
        context(plan, node, {*this, *this, store.get()}, marks),
        lines(context, arena),
        transmitter(context, lines, arena),
        pool(plan, arena),
        thrift(context, pool, lines, transmitter, arena),
        log(context, tip, transmitter, arena) {
    if (store) keeper.emplace(context, tip, lines, thrift, transmitter, log, arena);
  }

  void load(BusId bus, int mailbox, const can::Frame& frame) override { mailboxes[bus][mailbox] = frame; }
  void offer(BusId bus, int mailbox, const can::Frame& frame, Nanos) override { load(bus, mailbox, frame); }
  [[nodiscard]] can::Activity activity(BusId bus) const override { return activities[bus]; }
  void abort(BusId bus, int mailbox) override { mailboxes[bus][mailbox].reset(); }

  void on_deliver(Position first, std::span<const Entry> entries) override {
    for (const Entry& entry : entries) delivered.emplace_back(first++, entry);
  }
  void on_accept(StreamId, Serial serial, Position position, bool late) override {
    outcomes.emplace(serial, Outcome{Outcome::accepted, position, late, context.now});
  }
  void on_refuse(StreamId, Serial serial, Refusal) override { outcomes.emplace(serial, Outcome::refused); }
  void on_unknown(StreamId, Serial serial) override { outcomes.emplace(serial, Outcome::unknown); }
  void on_excluded() override {}
  void on_bus_health(BusId, bool working) override { buses_given_up += working ? 0 : 1; }
  void on_fetched(Position position, const Entry& entry) override { fetched.emplace_back(position, entry); }
  void on_provisional(Position from) override { provisional_from = from; }
  void on_fetch_done() override { ++fetches_done; }
  void on_wrong_plan() override { ++plans_refused; }

  void on_frame(const can::Event& event) {
    transmitter.on_frame(event);
    const Header header = header_of(context.plan.ids[event.frame.base_id()], event.frame);
    lines.on_frame(event, !is_parcel_kind(header.kind));
    log.on_frame(header, event);
    if (keeper) keeper->on_frame(header, event);
  }
  void tick() {
    if (context.now >= sync_ends) {
      sync_ends = kNever;
      keeper->on_synced(store->finish_sync());
    }
    while (const auto timer = context.timers.take(context.now)) {
      while (*timer == Timer::expiry && transmitter.take_expired()) continue;
      if (*timer == Timer::line) lines.on_timer();
      log.on_timer(*timer);
      if (keeper) keeper->on_timer(*timer);
    }
    if (store && store->syncing() && sync_ends == kNever) sync_ends = context.now + context.timing.disk_sync;
    transmitter.flush();
  }

  std::vector<std::uint64_t> memory = std::vector<std::uint64_t>(1U << 14);
  Arena arena{std::as_writable_bytes(std::span(memory))};
  std::unique_ptr<disk::DiskLog> store;
  Marks marks;
  Context context;
  Tip tip;
  Lines lines;
  Transmitter transmitter;
  Pool pool;
  Thrift thrift;
  Log log;
  std::optional<Keeper> keeper;

  std::array<std::array<std::optional<can::Frame>, 3>, kBusCount> mailboxes;
  std::array<can::Activity, kBusCount> activities;
  BusSet buses = kBothBuses;
  bool follows = true;  // it is given each round
  Nanos sync_ends = kNever;
  std::vector<std::pair<Position, Entry>> delivered;
  std::vector<std::pair<Position, Entry>> fetched;
  std::multimap<Serial, Outcome> outcomes;
  std::optional<Position> provisional_from;
  int fetches_done = 0;
  int plans_refused = 0;
  int buses_given_up = 0;
};

class LogBench {
 public:
  static constexpr Nanos kSlot = 125us;  // every frame takes this long

  LogBench(int computers, int listeners)
      : plan(computers, listeners), lives_(plan.nodes), media_(plan.nodes) {
    for (NodeId node = 0; node < plan.nodes; ++node) {
      if (node < computers) media_[node] = disk::memory_medium();
      restart(node);
      lives_[node]->log.on_admitted(0);
    }
    set_view(only(plan.nodes) - 1);
  }

  LogNode& operator[](NodeId node) { return *lives_[node]; }
  void crash(NodeId node) { lives_[node].reset(); }
  void replace_disk(NodeId node) {
    crash(node);
    disk::wipe(*media_[node]);
    restart(node);
  }
  void restart(NodeId node) {
    lives_[node] = std::make_unique<LogNode>(plan, node, media_[node]);
    lives_[node]->context.now = now;
    if (lives_[node]->keeper) lives_[node]->keeper->start();
    skip(node);
  }
  // As a snapshot does.
  void skip(NodeId id) {
    LogNode& node = *lives_[id];
    node.follows = true;
    node.tip = tip;
    node.log.on_skipped();
    if (node.keeper) node.keeper->on_skipped();
  }
  void begin_era() {
    tip = {.id = {tip.id.era + 1, 0}, .position = era_base(tip.id.era + 1), .view = tip.view};
    each([&](LogNode& node) {
      node.log.on_excluded();
      skip(node.context.self);
    });
  }
  void set_view(NodeSet view) {
    tip.view = view;
    order(Entry::view(view));
  }
  Position order(StreamId stream) { return order({bytes_of(hash(tip.position)), stream, 8}); }
  // Runs for that long, with one of stream 0's messages ordered every `period`.
  void run(Nanos time, Nanos period = 1ms) {
    for (const Nanos end = now + time; now < end;) {
      if (now % period == Nanos{0}) order(0);
      each([](LogNode& node) { node.tick(); });
      now += kSlot;
      each([&](LogNode& node) { node.context.now = now; });
      for (BusId bus = 0; bus < kBusCount; ++bus) carry(bus);
    }
  }
  [[nodiscard]] Kind kind_of(const can::Frame& frame) const { return plan.ids[frame.base_id()].kind; }
  // Whether that disk holds exactly what was ordered.
  bool whole(NodeId node) {
    return std::ranges::all_of(agreed, [&](const auto& logged) {
      Entry entry;
      return lives_[node]->store->read(logged.first, {&entry, 1}) == 1 && entry.data == logged.second.data &&
             entry.stream == logged.second.stream;
    });
  }

  LogPlan plan;
  Nanos now{};
  Tip tip{.id = {1, 0}};
  std::map<Position, Entry> agreed;
  std::vector<can::Event> carried;
  bool full_of_data = false;  // so that nothing of lower priority gets through
  // May change what one node gets. Returns how many times it gets it.
  std::function<int(NodeId, can::Frame&)> fault = [](NodeId, can::Frame&) { return 1; };

 private:
  void each(const std::function<void(LogNode&)>& visit) {
    for (const auto& node : lives_) {
      if (node) visit(*node);
    }
  }
  Position order(const Entry& entry) {
    const Position position = tip.position++;
    agreed[position] = entry;
    each([&](LogNode& node) {
      if (!node.follows) return;
      node.tip = tip;
      node.log.on_ordered(position, {&entry, 1});
      if (node.keeper) node.keeper->on_ordered(position, {&entry, 1});
    });
    return position;
  }
  void carry(BusId bus) {
    std::optional<can::Frame>* winner = nullptr;
    const LogNode* sender = nullptr;
    each([&](LogNode& node) {
      for (auto& mailbox : node.mailboxes[bus]) {
        if (!mailbox || !has_bus(node.buses, bus)) continue;
        if (full_of_data && kind_of(*mailbox) >= Kind::fetch) continue;
        if (winner != nullptr && (*winner)->arbitration_key() <= mailbox->arbitration_key()) continue;
        winner = &mailbox;
        sender = &node;
      }
    });
    if (winner == nullptr) return;
    carried.push_back(
        {now, now - kSlot, *std::exchange(*winner, std::nullopt), can::EventKind::received, bus});
    each([&](LogNode& node) {
      can::Event event = carried.back();
      if (&node == sender) event.kind = can::EventKind::sent;
      if (!has_bus(node.buses, bus)) return;
      for (int times = &node == sender ? 1 : fault(node.context.self, event.frame); times > 0; --times)
        node.on_frame(event);
    });
  }

  std::vector<std::unique_ptr<LogNode>> lives_;
  std::vector<std::shared_ptr<disk::Medium>> media_;
};

}  // namespace kestrel::protocol::core
