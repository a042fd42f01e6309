#include "protocol/core/policy/turns.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kErrorFrameBits = 24;
constexpr int kLast = static_cast<int>(Turn::suspect);

}  // namespace

void Turns::begin(bool owner) {
  if (std::exchange(open_, true)) return;
  event_ = progress_ = context_.now;
  next_ = owner ? 0 : 1;
  arm();
}

void Turns::end() {
  open_ = false;
  suspicions_ = 0;
  not_before_ = kLongAgo;
  context_.timers.clear(Timer::turn);
}

void Turns::on_event(BusId bus, After after, bool owner) {
  if (!has_bus(lines_.watched(), bus)) return;
  // Both buses often end a frame at one instant, and then the one that asks for more patience counts.
  after_ = context_.now - event_ < context_.timing.first_turn ? std::max(after_, after) : after;
  event_ = context_.now;
  if (after != After::slow_frame) progress_ = context_.now;
  if (!open_) return;
  if (after != After::slow_frame || context_.now - progress_ < context_.timing.hold) next_ = owner ? 0 : 1;
  arm();
}

// A recall invites replies, which take the first turn.
Nanos Turns::offset() const {
  return context_.timing.first_turn + (next_ + (after_ == After::recall ? 1 : 0)) * context_.timing.turn;
}

void Turns::arm() {
  context_.timers.set(Timer::turn, std::max(event_ + offset(), next_ > 0 ? not_before_ : kLongAgo));
}

std::optional<Turn> Turns::take() {
  const Timing& timing = context_.timing;
  const Nanos now = context_.now;
  Nanos due = event_ + offset();
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (!has_bus(lines_.watched(), bus)) continue;
    const can::Activity line = context_.ports.controllers.activity(bus);
    const Nanos stuck = line.since + timing.frame + 2 * kErrorFrameBits * timing.bit;
    // An error or overload frame ends with no event, so the line is read again when one would be over.
    const Nanos again = now - event_ < kErrorFrameBits * timing.bit ? now + timing.first_turn : stuck;
    due = std::max(due, !line.busy ? line.since + offset() : now < stuck ? again : due);
  }
  // A node that does not hold back can leave no silence. The round's frames outrank its own, so they are
  // overdue.
  due = std::min(due, progress_ + (next_ == 0 ? 2 * timing.frame : timing.hold + (1 + 2 * next_) * timing.frame));
  if (now < due) {
    context_.timers.set(Timer::turn, due);
    return std::nullopt;
  }
  const auto turn = static_cast<Turn>(next_);
  if (next_++ == kLast) {
    next_ = 1;
    event_ = progress_ = now;
    not_before_ = std::max(not_before_, now + timing.frame);
  }
  context_.timers.set(Timer::turn, std::max(now + timing.turn, not_before_));
  return turn;
}

// Once a round has had more trouble than the bound allows, it leaves the bus to others in between.
void Turns::on_suspicion() {
  const bool beyond = ++suspicions_ > context_.plan.crashes + context_.plan.omissions + 1;
  not_before_ = beyond ? context_.now + 2 * context_.timing.hold : kLongAgo;
  next_ = 1;
  event_ = progress_ = context_.now;
  context_.timers.set(Timer::turn, std::max(context_.now + context_.timing.frame, not_before_));
}

}  // namespace kestrel::protocol::core
