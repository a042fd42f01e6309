// A few nodes on joined media, each with frames to send, and what each has kept.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "wire/notation.hpp"
#include "wire/wire.hpp"

namespace kestrel::wire {

class ChannelRig {
 public:
  static constexpr Nanos kBit{1000};
  // Who misreads that bit on that medium, given who would read it dominant.
  using Waveform = std::function<NodeSet(BitTime, BusId, NodeSet low)>;

  ChannelRig(int nodes, NodeSet computers, Waveform waveform = {}, std::uint64_t seed = 1,
             const GateRules& rules = {}, int data_ratio = 0)
      : wire({.nodes = nodes,
              .data_ratio = data_ratio,
              .seed = seed,
              .every_bit = waveform != nullptr,
              .joined = true,
              .computers = computers,
              .gates = rules,
              .misreads = std::move(waveform)}),
        all(only(static_cast<NodeId>(nodes)) - 1),
        kept(nodes),
        waiting_(nodes) {
    for_each_node(all, [this](NodeId node) { wire.power_on(node); });
    arm(all);
  }

  [[nodiscard]] BitTime now() const { return wire.now() / kBit; }
  void send(NodeId node, can::FrameView frame) {
    if (waiting_[node].empty()) wire.load(node, 0, 0, frame);
    waiting_[node].emplace_back(frame);
  }
  void run_to(BitTime bit) {
    while (wire.now() < bit * kBit) {
      wire.advance(bit * kBit);
      take_output();
    }
  }
  // Returns whether those nodes got everything out by then.
  bool drain(NodeSet nodes, BitTime limit) {
    while ((wire.holding() & nodes) != 0 && now() < limit) run_to(now() + 20);
    run_to(now() + 30);
    return (wire.holding() & nodes) == 0;
  }

  // They have kept the same frames, each once. `from`: since that bit.
  [[nodiscard]] bool agree(NodeSet nodes, BitTime from = 0) const {
    const auto since = [&](NodeId node) {
      std::vector<can::AnyFrame> frames;
      for (const Kept& one : kept[node]) {
        if (one.at >= from) frames.push_back(one.frame);
      }
      return frames;
    };
    std::vector<can::AnyFrame> first = since(std::countr_zero(nodes));
    bool same = true;
    for_each_node(nodes, [&](NodeId node) { same &= since(node) == first; });
    std::ranges::sort(first, {}, [](const can::AnyFrame& frame) { return std::pair(frame.id, frame.data); });
    return same && std::ranges::adjacent_find(first) == first.end();
  }

  // Of the frames that the channel lost, the most in any window.
  [[nodiscard]] int most_lost(BitTime window = 10'000) const {
    std::ptrdiff_t most = 0;
    for (auto last = lost_at.begin(); last != lost_at.end(); ++last)
      most = std::max(most, last + 1 - std::ranges::upper_bound(lost_at, *last - window));
    return static_cast<int>(most);
  }

  struct Kept {
    BitTime at = 0;
    BitTime started = 0;
    can::AnyFrame frame;
  };

  Wire wire;
  NodeSet all;
  std::vector<std::vector<Kept>> kept;
  std::vector<BitTime> lost_at;
  NodeSet misled = 0;
  NodeSet were_passive = 0;

 private:
  void arm(NodeSet nodes) {
    for_each_node(nodes, [this](NodeId node) { wire.arm(node); });
  }

  void take_output() {
    Output& output = wire.output();
    for (const Report& report : output.reports) {
      const can::Event& event = report.event;
      if (event.kind == can::EventKind::state && event.state != can::ErrorState::active)
        were_passive |= report.senders;
      if (event.kind != can::EventKind::received) continue;
      for_each_node(report.receivers | report.senders, [&](NodeId node) {
        kept[node].push_back({now(), event.started / kBit, can::AnyFrame(output.whole(event.frame))});
      });
      for_each_node(report.senders, [this](NodeId node) {
        waiting_[node].pop_front();
        if (!waiting_[node].empty()) wire.load(node, 0, 0, waiting_[node].front());
      });
    }
    for (const Attempt& attempt : output.attempts) {
      const BitTime start = attempt.start / kBit;
      if (attempt.on_channel && (lost_at.empty() || lost_at.back() < start)) lost_at.push_back(start);
    }
    for (const Misled& some : output.misled) misled |= some.nodes;
    output.clear();
  }

  std::vector<std::deque<can::AnyFrame>> waiting_;
};

}  // namespace kestrel::wire
