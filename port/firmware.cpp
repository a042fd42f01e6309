// The stack on a bare Cortex-M4, with no heap, exceptions or start-up library. A real port has the same
// shape, with drivers in place of the digest, and interrupts in place of the tape.
#include "plan.hpp"  // from `kestrel plan`
#include "protocol/bus/node.hpp"
#include "tape.hpp"

namespace kestrel::port {
namespace {

using protocol::Entry;
using protocol::Position;
using protocol::Range;
using protocol::Serial;

class Board final : public can::Controllers, public protocol::Listener {
 public:
  OutputDigest digest;

  void load(BusId bus, int mailbox, const can::Frame& frame) override { digest.add(bus, mailbox, frame); }
  void amend(BusId bus, int mailbox, const can::Frame& frame) override { digest.add(bus, mailbox, frame); }
  void abort(BusId bus, int mailbox) override { digest.add(bus, mailbox, {}); }
  void offer(BusId bus, int mailbox, const can::Frame& frame, Nanos /*window*/) override {
    digest.add(bus, mailbox, frame);
  }
  can::Activity activity(BusId /*bus*/) const override { return {}; }
  void on_deliver(Position first, std::span<const Entry> entries) override { digest.add(first, entries); }
  void on_accept(StreamId, Serial, Position, bool) override {}
  void on_refuse(StreamId, Serial, protocol::Refusal) override {}
  void on_unknown(StreamId, Serial) override {}
  void on_excluded() override {}
  void on_bus_health(BusId, bool) override {}
  void on_fetched(Position, const Entry&) override {}
  void on_fetch_done() override {}
};

// Remembers which positions it was given and none of their content, which a run without faults never reads.
class RangeStore final : public protocol::Store {
 public:
  void write(Position first, std::span<const Entry> entries) override {
    held_ = {held_.end == 0 ? first : held_.first, first + entries.size()};
  }
  void write_era(std::uint32_t era) override { era_ = std::max(era_, era); }
  void sync() override {}
  std::uint32_t era() const override { return era_; }
  std::optional<Range> held_below(Position limit) const override {
    return unless_empty({held_.first, std::min(held_.end, limit)});
  }
  std::optional<Range> held_from(Position from) const override {
    return unless_empty({std::max(held_.first, from), held_.end});
  }
  std::optional<Range> synced_below(Position limit) const override { return held_below(limit); }
  bool blank() const override { return false; }
  std::size_t read(Position, std::span<Entry>) override { return 0; }
  std::optional<Position> latest(StreamId) const override { return std::nullopt; }
  Position retained_from() const override { return 0; }

 private:
  static std::optional<Range> unless_empty(Range range) {
    return range.first < range.end ? std::optional(range) : std::nullopt;
  }

  Range held_;
  std::uint32_t era_ = 0;
};

constinit Board board;
constinit RangeStore store;
constinit std::optional<protocol::bus::Node> node;

}  // namespace

// Returns how much of `memory` the node took, or 0 if that is too small.
extern "C" std::size_t set_up(NodeId self, std::byte* memory, std::size_t size) {
  protocol::bus::Arena arena({memory, size});
  const bool computer = std::ranges::count(plan::kPlan.computers, self) > 0;
  node.emplace(plan::kPlan, self, protocol::Ports{board, board, computer ? &store : nullptr}, arena);
  return arena.fits() ? arena.used() : 0;
}

// Returns whether the stack has so far done just what it did in the simulator.
extern "C" bool play_call(const Call* call) {
  play(*node, *call);
  return board.digest.value == call->digest_after;
}

}  // namespace kestrel::port
