#include "protocol/core/policy/turns.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kLast = static_cast<int>(Turn::suspect);

}  // namespace

void Turns::begin() {
  if (std::exchange(open_, true)) return;
  opened_ = event_ = progress_ = context_.now - context_.delay;
  next_ = 0;
  look_soon();
}

void Turns::end() {
  open_ = waited_ = errored_ = false;
  suspicions_ = 0;
  not_before_ = kLongAgo;
  pace_.restart();
  context_.timers.clear(Timer::turn);
}

void Turns::look_soon() {
  context_.timers.set(Timer::turn, context_.now - context_.delay + context_.timing.first_turn);
}

void Turns::on_event(const can::Event& event, After after) {
  const bool heeded = has_bus(pace_.heeded(), event.bus);
  if (after == After::error) {
    pace_.on_error(event);
  } else if (after == After::step && open_) {
    pace_.on_step(event);
  } else if (after == After::slow_frame) {
    pace_.on_slow_frame(event);
  } else {
    pace_.on_other_frame(event);
  }
  if (open_ && (after == After::ask || after == After::recall)) pace_.on_repair(event.bus);
  if (!heeded) return;
  // Both buses often end a frame at one instant, and then the one that asks for more patience counts.
  after_ = event.at - event_ < context_.timing.first_turn ? std::max(after_, after) : after;
  event_ = event.at;
  if (after != After::slow_frame) progress_ = event.at;
  if (!open_) return;
  errored_ = after == After::error || (errored_ && after != After::step);
  if (after != After::slow_frame || event.at - progress_ < context_.timing.hold) next_ = 0;
  look_soon();
}

bool Turns::follows_silence(const can::Event& event) const {
  const Timing& timing = context_.timing;
  return open_ && event.started - std::max(pace_.ended(event.bus), opened_) >= timing.turn + timing.reaction;
}

// A line that is busy will bring an event, unless it is stuck or in an error or overload frame.
Nanos Turns::due_on(BusId bus, Nanos offset) const {
  const Timing& timing = context_.timing;
  const can::Activity line = context_.ports.controllers.activity(bus);
  if (!line.busy) return line.since + offset;
  const Nanos stuck = pace_.stuck_at(bus, line);
  if (context_.now >= stuck) return kLongAgo;
  return context_.now - event_ < timing.error_frame ? context_.now + timing.first_turn : stuck;
}

// One bus is not waited for past `cap` if the other is silent.
Nanos Turns::due(Nanos offset, Nanos cap) {
  const BusSet heeded = pace_.heeded();
  std::array<Nanos, kBusCount> due{};
  for (BusId bus = 0; bus < kBusCount; ++bus)
    due[bus] = has_bus(heeded, bus) ? due_on(bus, offset) : kLongAgo;
  const BusId slower = due[1] > due[0] ? 1 : 0;
  if (heeded == kBothBuses && due[slower] > context_.now &&
      context_.ports.controllers.activity(slower).busy) {
    const Nanos limit = std::max(pace_.limit(slower), due[other_bus(slower)]);
    if (limit <= context_.now) pace_.drop(slower);
    due[slower] = std::min(due[slower], limit);
  }
  const Nanos silent = std::max(event_ + offset, due[slower]);
  return heeded == kBothBuses ? std::min(silent, std::max(cap, due[other_bus(slower)])) : silent;
}

std::optional<Turn> Turns::take(Patience patience) {
  const Timing& timing = context_.timing;
  const Nanos now = context_.now;
  if (!open_) return std::nullopt;
  // A recall invites replies, which take the first turn.
  const int turns = next_ + (after_ == After::recall ? 1 : 0) + (patience.for_others ? 2 : 0);
  // A node that does not hold back can leave no silence. The round's frames outrank its own, so they are
  // overdue.
  const Nanos overdue = progress_ + timing.hold + (1 + 2 * next_) * timing.frame;
  const Nanos slowest = pace_.slowest() + (patience.lacks ? timing.frame : Nanos{0});
  Nanos at = due(timing.first_turn + turns * timing.turn,
                 next_ == 0 && patience.lacks && !patience.for_doubt ? slowest : kNever);
  if (next_ > 0 && patience.for_owner && !waited_) at = std::max(at, slowest + 2 * timing.turn);
  at = std::max(std::min(at, overdue), next_ > 0 ? not_before_ : kLongAgo);
  if (now < at) {
    context_.timers.set(Timer::turn, at);
    return std::nullopt;
  }
  waited_ |= next_ > 0;
  if (waited_ || !patience.for_owner) pace_.on_silence();
  const auto turn = static_cast<Turn>(next_);
  if (next_++ == kLast) {
    next_ = 1;
    event_ = progress_ = now;
    not_before_ = std::max(not_before_, now + timing.frame);
  }
  context_.timers.set(Timer::turn, std::max(now + timing.turn - timing.jitter, not_before_));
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
