// Hosts an Application on a Board, with no heap or exceptions. Where the simulator throws, this traps.
#pragma once

#include "firmware/board.hpp"
#include "firmware/sleeper.hpp"
#include "node/application.hpp"
#include "protocol/core/memory.hpp"

namespace kestrel::firmware {

class Runner final : node::Host, public protocol::Listener {
 public:
  // For what the application submits during one call into the stack. The rest is refused as queue_full.
  static constexpr std::size_t kQueueBytes = 1024;

  Runner(const Boot& boot, const vehicle::Vehicle& vehicle, node::Application& application,
         protocol::core::Arena& arena);

  // Returns when the node has left, or has been told to switch off and has its outcomes, within a second.
  // A computer also waits for as long as the others' may take.
  void run(Board& board, protocol::Stack& stack, const protocol::core::Plan& plan);

 private:
  struct Counts {
    node::Serial submitted = 0;
    node::Serial passed_on = 0;  // to the stack, or refused
    node::Serial queued = 0;     // the ones after these found no room
  };

  // Each returns whether the application has had a turn that the stack must answer.
  bool take(const Input& input, Sleeper& sleeper);
  bool follow_up();
  bool carry_out_one();
  bool pass_on_submit();
  bool refuse_overflow();
  bool begin_fetch(node::Position first);
  [[nodiscard]] Nanos vehicle_time() const { return std::max(stack_->vehicle_time(now_).now, Nanos{0}); }
  [[nodiscard]] Nanos timer_due() const;
  void fire_timer();
  void wind_down();
  [[nodiscard]] bool may_switch_off() const { return now_ >= needed_until_ && stack_->status().settled; }
  void switch_off();

  [[nodiscard]] const vehicle::Vehicle& vehicle() const override { return vehicle_; }
  [[nodiscard]] NodeId self() const override { return boot_.self; }
  [[nodiscard]] std::uint32_t life() const override { return boot_.life; }
  [[nodiscard]] Nanos now() const override;
  [[nodiscard]] std::optional<Nanos> clock_error() const override;
  node::Serial submit(StreamId stream, ByteSpan data) override;
  void set_timer(Nanos at) override;
  bool replay(node::Range range) override;
  bool fetch_latest() override;
  bool leave() override;
  [[nodiscard]] protocol::Shortfall shortfall() const override { return stack_->status().shortfall; }

  void on_deliver(node::Position first, std::span<const protocol::Entry> entries) override;
  void on_accept(StreamId stream, node::Serial n, node::Position position, bool late) override {
    application_.on_accept(stream, n, position, late);
  }
  void on_refuse(StreamId stream, node::Serial n, node::Refusal reason) override {
    application_.on_refuse(stream, n, reason);
  }
  void on_unknown(StreamId stream, node::Serial n) override { application_.on_unknown(stream, n); }
  void on_excluded() override { application_.on_excluded(); }
  void on_bus_health(BusId bus, bool working) override { application_.on_bus_health(bus, working); }
  void on_fetched(node::Position position, const protocol::Entry& entry) override {
    if (fetching_) application_.on_fetched(position, node::Entry::from(entry));
  }
  void on_provisional(node::Position from) override {
    if (fetching_) application_.on_provisional(from);
  }
  void on_fetch_done() override;
  void on_left() override { owes_left_ = true; }
  void on_wrong_plan() override { application_.on_wrong_plan(); }

  const Boot& boot_;
  const vehicle::Vehicle& vehicle_;
  node::Application& application_;
  protocol::Stack* stack_ = nullptr;
  std::span<Counts> counts_;       // by stream
  std::span<std::uint8_t> queue_;  // each submit's stream, and then its bytes
  std::size_t queue_first_ = 0;
  std::size_t queue_end_ = 0;
  std::optional<std::size_t> leave_after_;  // this much of the queue
  std::optional<node::Range> replay_;
  node::Position fetch_first_ = 0;
  Nanos now_;            // on the board's clock
  Nanos patient_until_;  // without vehicle time, no timer fires sooner
  Nanos timer_ = kNever;
  Nanos timer_set_at_{};
  std::optional<Nanos> off_by_;  // once it is winding down
  Nanos needed_until_ = kLongAgo;
  Nanos floor_{};
  bool firing_ = false;
  bool overflowed_ = false;
  bool wants_latest_ = false;
  bool fetching_ = false;
  bool leaving_ = false;
  bool owes_left_ = false;
  bool left_ = false;
  bool over_ = false;
};

// The whole life of a node. `Stack` is core::Computer or core::Node. False if `memory` is too small.
template <class Stack>
bool fly(Board& board, const Boot& boot, node::Application& application, const protocol::core::Plan& plan,
         const vehicle::Vehicle& vehicle, std::span<std::byte> memory) {
  protocol::core::Arena arena(memory);
  Runner runner(boot, vehicle, application, arena);
  struct Whole final : Stack {
    using Stack::Stack;
  };
  Whole stack(plan, boot.self,
              {board.controllers(), runner, boot.store, boot.pulse, boot.entropy, boot.battery_offset,
               boot.battery_set_at},
              arena);
  if (arena.fits()) runner.run(board, stack, plan);
  return arena.fits();
}

}  // namespace kestrel::firmware
