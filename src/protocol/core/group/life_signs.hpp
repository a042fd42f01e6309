// Which life-sign a node sends, if any.
//
// A guardian holds a plain one back if it comes too soon after the last. That is fine while the beats keep
// their pace. While they are made up in haste, the node sends one with a byte that differs each time.
//
// A node that has a slot in the musters also tells its gates whether to answer there.
#pragma once

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/order/chain.hpp"

namespace kestrel::protocol::core {

class LifeSigns {
 public:
  LifeSigns(const Context& context, Transmitter& transmitter) : context_(context), transmitter_(transmitter) {
    while (slot_ < context.plan.quiet_beats && !contains(context.plan.slots[slot_], context.self)) ++slot_;
  }

  // Until a whole cycle has passed at the usual pace, since the guardian counts from the last of either form.
  void on_carry() { hasty_beats_ = 2 * context_.plan.quiet_beats + 2; }
  void on_beat() {
    if (hasty_beats_ > 0) --hasty_beats_;
  }
  // `called`: it owes one. A `warning` serves as well, and goes even if none is owed.
  void poll(bool called, const can::Frame* warning, Term term, Length confirmed) {
    const Plan& plan = context_.plan;
    const Line& line = transmitter_.line();
    // Any frame that it gets through has a passive controller restarted. This one may be void, and the
    // guardian would then hold a plain one for too long.
    if (line.passive()) hasty_beats_ = plan.quiet_beats;
    if (line.passive() || (called && hasty_beats_ > 0)) {
      const auto burst = static_cast<std::uint32_t>(line.burst_ended().count()) >> 10;
      transmitter_.want(Kind::life,
                        kSaltedLifeSign.frame(plan.id(Kind::life, context_.self * kLifeIds),
                                              line.passive() ? confirmed : term + hasty_beats_ + burst));
    } else if (warning != nullptr) {
      transmitter_.want(Kind::life, *warning);
    } else if (called) {
      transmitter_.want(Kind::life, plan.life_sign(context_.self));
    } else {
      transmitter_.cancel(Kind::life);
    }
  }
  // The watchdog may have stopped the answers.
  void on_resumed() { told_ = Told::nothing; }
  void answer(bool answers) {
    const Told told = answers ? Told::answer : Told::refrain;
    if (std::exchange(told_, told) != told) context_.ports.controllers.set_present(answers);
  }

  // No beat calls it.
  [[nodiscard]] bool mustered() const { return mustered_; }
  // 0 if it has none.
  [[nodiscard]] int beats_to_slot(const Roster& roster) const {
    const int beats = context_.plan.quiet_beats;
    return slot_ >= beats ? 0 : (slot_ - roster.slot() + beats - 1) % beats + 1;
  }
  // One that has been called already cannot be called again before it has been heard.
  [[nodiscard]] KESTREL_ONCE int beats_to_call(const Roster& roster) const {
    const int slot = beats_to_slot(roster);
    const int quiet = context_.plan.quiet_beats -
                      (contains(roster.called(), context_.self) ? 0 : roster.silent(context_.self));
    return slot == 0 ? quiet : std::min(slot, quiet);
  }

 private:
  enum class Told : std::uint8_t { refrain, answer, nothing };

  const Context& context_;
  Transmitter& transmitter_;
  int slot_ = 0;         // its own, or else past the last
  int hasty_beats_ = 0;  // that may yet be made up at once, since the last carry or passive state
  bool mustered_ = contains(context_.plan.musters.nodes, context_.self);
  Told told_ = Told::refrain;
};

}  // namespace kestrel::protocol::core
