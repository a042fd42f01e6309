#include "hangar.hpp"

#include <gtest/gtest.h>

#include "firmware/runner.hpp"
#include "protocol/core/crosslink/linked_computer.hpp"
#include "vehicle/random.hpp"

namespace kestrel::firmware {

HostBoard::HostBoard(Hangar& hangar, NodeId node, std::uint32_t life, node::Application& application)
    : hangar_(hangar), node_(node), line_{hangar.wire_.now()} {
  if (hangar.media_[node]) disk_.emplace(hangar.media_[node]);
  hangar.wire_.power_on(node);
  thread_ = std::jthread([this, life, &application] { live(life, application); });
}

HostBoard::~HostBoard() {
  powered_ = false;
  if (!returned_) take_turn();
  hangar_.wire_.power_off(node_);
}

void HostBoard::live(std::uint32_t life, node::Application& application) {
  await(Side::board);
  std::vector<std::byte> memory(1 << 18);
  const Boot boot{.now = hangar_.wire_.now(),
                  .entropy = vehicle::Random(hangar_.seed_, node_, life).next(),
                  .store = disk_ ? &*disk_ : nullptr,
                  .life = life,
                  .self = node_};
  const auto with = [&](auto fly_it) {
    return fly_it(static_cast<LinkedBoard&>(*this), boot, application, hangar_.layout_.plan(),
                  hangar_.vehicle_, memory);
  };
  try {
    EXPECT_TRUE(!disk_                                       ? with(fly<protocol::core::Node>)
                : hangar_.vehicle_.hardware.has_cross_link() ? with(fly<protocol::core::LinkedComputer>)
                                                             : with(fly<protocol::core::Computer>));
  } catch (const PowerLoss&) {
    if (disk_) disk_->lose_power(boot.entropy);
  }
  returned_ = true;
  pass_to(Side::test);
}

void HostBoard::pass_to(Side side) {
  const std::scoped_lock lock(mutex_);
  turn_ = side;
  turn_changed_.notify_one();
}

void HostBoard::await(Side side) {
  std::unique_lock lock(mutex_);
  turn_changed_.wait(lock, [&] { return turn_ == side; });
}

void HostBoard::take_turn() {
  pass_to(Side::board);
  await(Side::test);
}

Input HostBoard::wait(Nanos until) {
  if (disk_ && disk_->syncing() && sync_ends_ == kNever)
    sync_ends_ = hangar_.wire_.now() + hangar_.vehicle_.hardware.disk_sync;
  for (until_ = until; powered_; pass_to(Side::test), await(Side::board)) {
    const Nanos now = hangar_.wire_.now();
    if (!inputs_.empty()) {
      Input input = inputs_.front();
      inputs_.pop_front();
      input.now = now;
      return input;
    }
    if (sync_ends_ <= now) {
      sync_ends_ = kNever;
      return {.now = now, .kind = disk_->finish_sync() ? Input::Kind::synced : Input::Kind::sync_failed};
    }
    if (until <= now || !datagrams_.empty()) return {now};
  }
  throw PowerLoss();
}

void HostBoard::broadcast(ByteSpan datagram) {
  for (const auto& board : hangar_.boards_) {
    if (board && board.get() != this && board->disk_ && !board->link_is_deaf_)
      board->datagrams_.emplace_back(datagram.begin(), datagram.end());
  }
}

ByteSpan HostBoard::receive() {
  if (datagrams_.empty()) return {};
  received_ = std::move(datagrams_.front());
  datagrams_.pop_front();
  return received_;
}

void HostBoard::stall_for(Nanos span) { stalled_until_ = hangar_.wire_.now() + span; }

void HostBoard::set_present(bool present) { hangar_.wire_.set_present(node_, present); }

void HostBoard::command(int mailbox, const std::optional<can::AnyFrame>& frame) {
  commands_.push_back({hangar_.wire_.now() + hangar_.vehicle_.hardware.reaction, mailbox, frame});
}

void HostBoard::hear(const wire::Report& report) {
  if (!contains(report.receivers | report.senders, node_)) return;
  can::Event event = report.event;
  if (report.edge != wire::Edge::none) {
    line_ = {event.started, report.edge == wire::Edge::busy};
    return;
  }
  if (event.kind == can::EventKind::received) line_ = {event.at};
  event.kind = report.kind_at(node_);
  event.at -= Nanos{report.overdue_ns};
  hangar_.wire_.output().unfold(event);
  if (event.payload != nullptr) event.payload = fd_frames_.emplace_back(event.view()).data.data();
  inputs_.push_back({.event = event, .kind = Input::Kind::event});
}

Nanos HostBoard::serve() {
  wire::Wire& wire = hangar_.wire_;
  const auto due = [&] {
    return returned_
               ? kNever
               : std::max(inputs_.empty() && datagrams_.empty() ? std::min(until_, sync_ends_) : kLongAgo,
                          stalled_until_);
  };
  if (due() <= wire.now()) take_turn();
  for (; !commands_.empty() && commands_.front().at <= wire.now(); commands_.pop_front()) {
    const auto& [at, mailbox, frame] = commands_.front();
    frame ? wire.load(node_, 0, mailbox, *frame) : wire.abort(node_, 0, mailbox);
  }
  if (returned_) wire.power_off(node_);
  return std::min(due(), commands_.empty() ? kNever : commands_.front().at);
}

Hangar::Hangar(vehicle::Vehicle vehicle, std::uint64_t seed)
    : vehicle_(std::move(vehicle)),
      layout_(vehicle_),
      seed_(seed),
      wire_({.nodes = static_cast<int>(vehicle_.nodes.size()),
             .data_ratio = vehicle_.framing.ratio,
             .seed = seed,
             .watchers = vehicle_.computers(),
             .forgetful = vehicle_.all_nodes(),
             .joined = true,
             .computers = vehicle_.computers()}),
      media_(vehicle_.nodes.size()),
      lives_(vehicle_.nodes.size()),
      boards_(vehicle_.nodes.size()) {
  for_each_node(vehicle_.all_nodes(),
                [&](NodeId node) { wire_.set_guardian(node, layout_.guardian_rules(node)); });
  for_each_node(vehicle_.computers(),
                [&](NodeId node) { disk::commission(media_[node] = disk::memory_medium()); });
}

void Hangar::start(NodeId node, node::Application& application) {
  cut_power(node);
  boards_[node] = std::make_unique<HostBoard>(*this, node, ++lives_[node], application);
}

void Hangar::run_for(Nanos span) {
  for (const Nanos end = wire_.now() + span; wire_.now() < end;) {
    Nanos next = end;
    for (const auto& board : boards_) next = std::min(next, board ? board->serve() : kNever);
    wire_.advance(next);
    for (const auto& board : boards_) {
      if (!board) continue;
      for (const wire::Report& edge : wire_.output().edges) board->hear(edge);
      for (const wire::Report& report : wire_.output().reports) board->hear(report);
    }
    wire_.output().clear();
  }
}

}  // namespace kestrel::firmware
