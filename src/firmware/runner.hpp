// Hosts an Application on a Board, with no heap or exceptions. Where the simulator throws, this traps.
#pragma once

#include "firmware/fitted.hpp"
#include "firmware/linked_board.hpp"
#include "firmware/sleeper.hpp"
#include "node/application_host.hpp"
#include "protocol/core/memory.hpp"

namespace kestrel::firmware {

class Runner : public node::ApplicationHost {
 public:
  // For what the application submits during one call into the stack. The rest is refused as queue_full.
  static constexpr std::size_t kQueueBytes = 1024;

  Runner(const Boot& boot, const vehicle::Vehicle& vehicle, node::Application& application,
         protocol::core::Arena& arena);

  // Returns when the node has left, or has been told to switch off and has its outcomes, within a second.
  // A computer also waits for as long as the others' may take.
  void run(Board& board, protocol::Stack& stack, const protocol::core::Plan& plan);
  // The same, for a stack that has a cross-link.
  template <class Stack>
  requires kIsLinked<Stack>
  void run(LinkedBoard& board, Stack& stack, const protocol::core::Plan& plan) {
    LinkServer server(board, stack, vehicle_.hardware.cross_link_bitrate());
    run(server, stack, plan);
  }

 protected:
  void on_deliver(node::Position first, std::span<const protocol::Entry> entries) override;

 private:
  // Each returns whether the application has had a turn that the stack must answer.
  bool take(const Input& input, Sleeper& sleeper);
  bool follow_up();
  [[nodiscard]] Nanos timer_due() const {
    return std::max(std::min(application_clock_.due(), wake_at_), now_);
  }
  void wind_down();
  [[nodiscard]] bool may_switch_off() const { return now_ >= needed_until_ && stack_->status().settled; }
  void switch_off();

  [[nodiscard]] bool is_needed() const override;
  [[nodiscard]] std::uint32_t life() const override { return boot_.life; }

  const Boot& boot_;
  std::optional<Nanos> off_by_;  // once it is winding down
  Nanos needed_until_ = kLongAgo;
  bool over_ = false;
};

// The whole life of a node. `Stack` is core::Node, core::Computer or core::LinkedComputer. False if `memory`
// is too small.
template <class Stack>
bool fly(BoardFor<Stack>& board, const Boot& boot, node::Application& application,
         const protocol::core::Plan& plan, const vehicle::Vehicle& vehicle, std::span<std::byte> memory) {
  protocol::core::Arena arena(memory);
  Runner runner(boot, vehicle, application, arena);
  using Base = Fitted<Stack>;
  struct Whole final : Base {
    using Base::Base;
  };
  Whole stack(plan, boot.self,
              {board.controllers(), runner, boot.store, boot.pulse, boot.entropy, boot.battery_offset,
               boot.battery_set_at},
              arena);
  if (arena.fits()) runner.run(board, stack, plan);
  return arena.fits();
}

}  // namespace kestrel::firmware
