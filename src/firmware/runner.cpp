#include "firmware/runner.hpp"

namespace kestrel::firmware {
namespace {

constexpr Nanos kLongestWindDown = std::chrono::seconds(1);
constexpr Nanos kTimeToAccept = std::chrono::milliseconds(50);

}  // namespace

Runner::Runner(const Boot& boot, const vehicle::Vehicle& vehicle, node::Application& application,
               protocol::core::Arena& arena)
    : ApplicationHost(vehicle, boot.self, application), boot_(boot) {
  now_ = boot.now;
  counts_ = arena.take<Counts>(vehicle.streams.size());
  news_.use(arena.take<node::SegmentNews::Open>(node::SegmentNews::room_for(vehicle, boot.self)));
  requests_.use(arena.take<std::uint8_t>(node::RequestQueue::memory_for(kQueueBytes)));
}

void Runner::run(Board& board, protocol::Stack& stack, const protocol::core::Plan& plan) {
  stack_ = &stack;
  application_clock_.start(now_, vehicle_.bit_time());
  application_clock_.follow(stack);
  application_.on_start(*this);
  stack.start(now_);
  Sleeper sleeper(plan, boot_.store != nullptr ? &board.controllers() : nullptr);
  for (bool woken = true;;) {
    // The stack may tell the application something as it acts, which may then submit.
    woken = follow_up() || woken || sleeper.ended(now_) || stack.alarmed();
    for (; woken && !over_; woken = follow_up()) sleeper.begin(stack.act(now_, application_.reacts()));
    if (!over_ && off_by_ && (now_ >= *off_by_ || may_switch_off())) switch_off();
    if (over_) return;
    Input input = board.wait(std::min({stack.next_timer(), sleeper.next_timer(now_), timer_due(),
                                       now_ < needed_until_ ? needed_until_ : off_by_.value_or(kNever)}));
    woken = take(input, sleeper);
    // After a stall it works through all that is queued before it acts.
    const bool stalled = input.kind == Input::Kind::event && now_ > input.event.at + plan.timing.frame;
    while (stalled && !over_ && (input = board.wait(kLongAgo)).kind != Input::Kind::timer) {
      follow_up();
      if (!over_) take(input, sleeper);
    }
    woken |= stalled;
  }
}

bool Runner::take(const Input& input, Sleeper& sleeper) {
  now_ = input.now;
  // A board's timer comes a little late, and its pulse may set the time unnoticed.
  application_clock_.on_correction(now_);
  switch (input.kind) {
    case Input::Kind::timer:
      sleeper.on_timer(now_);
      if (stack_->next_timer() <= now_) stack_->on_timer(now_);
      if (timer_due() > now_) break;
      follow_up();
      if (!over_ && timer_due() <= now_)  // a callback may have moved it
        wake_at_ < application_clock_.due() ? fire_wake() : fire_timer();
      return true;
    case Input::Kind::event:
      sleeper.on_event(now_, input.event);
      stack_->on_event(now_, input.event);
      break;
    case Input::Kind::synced:
    case Input::Kind::sync_failed:
      sleeper.on_synced(now_);
      stack_->on_synced(now_, input.kind == Input::Kind::synced);
      break;
    case Input::Kind::segment:
      application_.on_segment(input.event);
      return true;
    case Input::Kind::switch_off:
      if (!off_by_) wind_down();
      if (may_switch_off()) switch_off();
      return true;
  }
  return false;
}

// The whole vehicle may be switching off, and the others' last messages still need this vote and this disk.
void Runner::wind_down() {
  off_by_ = now_ + kLongestWindDown;
  if (boot_.store != nullptr && !vehicle_.classes.empty())
    needed_until_ = std::min(now_ + vehicle_.classes.back().deadline + kTimeToAccept, *off_by_);
  stack_->wind_down(now_);
  application_.on_last_call();
  follow_up();
}

bool Runner::is_needed() const {
  return now_ + kTimeToAccept < needed_until_ || ApplicationHost::is_needed();
}

// The stack refuses what the last callbacks submit, and a fetch that they begin has no answer.
void Runner::switch_off() {
  stack_->stop(now_);
  follow_up();
  over_ = true;
}

bool Runner::follow_up() {
  if (application_clock_.corrected()) application_clock_.on_correction(now_);
  if (over_ || !has_requests()) return false;
  carry_out_requests();
  over_ = has_left();
  return true;
}

void Runner::on_deliver(node::Position first, std::span<const protocol::Entry> entries) {
  std::array<node::Entry, 8> given;
  while (!entries.empty()) {
    const std::size_t count = std::min(entries.size(), given.size());
    std::ranges::transform(entries.first(count), given.begin(), node::Entry::from);
    give_entries(first, std::span(given).first(count));
    first += count;
    entries = entries.subspan(count);
  }
}

}  // namespace kestrel::firmware
