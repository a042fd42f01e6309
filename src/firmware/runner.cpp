#include "firmware/runner.hpp"

#include <cstring>
#include <utility>

namespace kestrel::firmware {
namespace {

constexpr Nanos kLongestWindDown = std::chrono::seconds(1);
constexpr Nanos kTimeToAccept = std::chrono::milliseconds(50);

}  // namespace

Runner::Runner(const Boot& boot, const vehicle::Vehicle& vehicle, node::Application& application,
               protocol::core::Arena& arena)
    : boot_(boot),
      vehicle_(vehicle),
      application_(application),
      counts_(arena.take<Counts>(vehicle.streams.size())),
      queue_(arena.take<std::uint8_t>(kQueueBytes)),
      now_(boot.now),
      patient_until_(boot.now + node::kBitsToLearnTheTime * vehicle.bit_time()) {}

void Runner::run(Board& board, protocol::Stack& stack, const protocol::core::Plan& plan) {
  stack_ = &stack;
  application_.on_start(*this);
  const bool reacts = application_.reacts();
  stack.start(now_);
  Sleeper sleeper(plan, boot_.store != nullptr ? &board.controllers() : nullptr);
  for (bool woken = true;;) {
    // The stack may tell the application something as it acts, which may then submit.
    woken = follow_up() || woken || sleeper.ended(now_) || stack.alarmed();
    for (; woken && !over_; woken = follow_up()) sleeper.begin(stack.act(now_, reacts));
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
  switch (input.kind) {
    case Input::Kind::timer:
      sleeper.on_timer(now_);
      if (stack_->next_timer() <= now_) stack_->on_timer(now_);
      if (timer_due() > now_) break;
      follow_up();
      if (!over_ && timer_due() <= now_) fire_timer();  // a callback may have moved it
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
}

// The stack refuses what the last callbacks submit, and a fetch that they begin has no answer.
void Runner::switch_off() {
  stack_->stop(now_);
  follow_up();
  over_ = true;
}

// Carries out what the callbacks asked for, which can lead to more of them.
bool Runner::follow_up() {
  bool any = false;
  for (std::size_t calls = 0; !over_ && carry_out_one(); any = true) {
    if (++calls > node::kMostCallsFromRefusals) __builtin_trap();
  }
  over_ |= left_;
  return any;
}

bool Runner::carry_out_one() {
  if (leave_after_ == queue_first_) {
    leave_after_.reset();
    application_.on_leaving();
    stack_->leave(now_);
  } else if (pass_on_submit() || refuse_overflow()) {
    return true;
  } else if (const std::optional<node::Range> range = std::exchange(replay_, std::nullopt)) {
    if (!stack_->replay(now_, *range)) on_fetch_done();
  } else if (std::exchange(wants_latest_, false)) {
    if (!stack_->fetch_latest(now_)) on_fetch_done();
  } else if (owes_left_) {  // after the answers to what it asked for as it was excluded
    left_ = true;
    owes_left_ = fetching_;
    if (fetching_) {
      on_provisional(fetch_first_);
      on_fetch_done();
    } else {
      application_.on_left();
    }
  } else {
    return false;
  }
  return true;
}

bool Runner::pass_on_submit() {
  if (queue_first_ == queue_end_) {
    queue_first_ = queue_end_ = 0;  // a leave has had its turn, since that comes first
    return false;
  }
  StreamId stream = 0;
  std::memcpy(&stream, &queue_[queue_first_], sizeof stream);
  const ByteSpan data = queue_.subspan(queue_first_ + sizeof stream, vehicle_.streams[stream].bytes);
  queue_first_ += sizeof stream + data.size();
  --counts_[stream].queued;
  stack_->submit(now_, stream, counts_[stream].passed_on++, data);
  return true;
}

// The queue is empty, so whatever has not been passed on found no room.
bool Runner::refuse_overflow() {
  if (!overflowed_) return false;
  const auto waits =
      std::ranges::find_if(counts_, [](const Counts& c) { return c.passed_on != c.submitted; });
  overflowed_ = waits != counts_.end();
  if (!overflowed_) return false;
  on_refuse(static_cast<StreamId>(waits - counts_.begin()), waits->passed_on++, node::Refusal::queue_full);
  return true;
}

node::Serial Runner::submit(StreamId stream, ByteSpan data) {
  if (stream >= vehicle_.streams.size()) __builtin_trap();
  const vehicle::Stream& declared = vehicle_.streams[stream];
  if (declared.sender != boot_.self || declared.retired || std::ssize(data) != declared.bytes)
    __builtin_trap();
  Counts& counts = counts_[stream];
  const bool in_turn = counts.passed_on + counts.queued == counts.submitted;
  if (in_turn && queue_end_ + sizeof stream + data.size() <= queue_.size()) {
    std::memcpy(&queue_[queue_end_], &stream, sizeof stream);
    std::ranges::copy(data, queue_.subspan(queue_end_ + sizeof stream).begin());
    queue_end_ += sizeof stream + data.size();
    ++counts.queued;
  } else {
    overflowed_ = true;
  }
  return counts.submitted++;
}

// It waits at a timer's time until that timer has fired, unless a stall or a leap has made that late.
Nanos Runner::now() const {
  if (firing_) return floor_;
  const Nanos time = vehicle_time();
  return std::max(time - timer_ <= vehicle_.hardware.reaction ? std::min(time, timer_) : time, floor_);
}

std::optional<Nanos> Runner::clock_error() const {
  const Nanos error = stack_->vehicle_time(now_).error;
  return error == kNever ? std::nullopt : std::optional(error);
}

void Runner::set_timer(Nanos at) {
  floor_ = now();
  timer_ = std::clamp(at, Nanos{0}, kNever);
  timer_set_at_ = now_;
}

// The two clocks run at almost the same rate, and a timer that comes early is asked for again.
Nanos Runner::timer_due() const {
  if (timer_ == kNever) return kNever;
  if (stack_->vehicle_time(now_).now == kLongAgo) return std::max(timer_set_at_ + timer_, patient_until_);
  return now_ + std::max(timer_ - vehicle_time(), Nanos{0});
}

void Runner::fire_timer() {
  floor_ = now();
  timer_ = kNever;
  patient_until_ = std::max(patient_until_, now_ + node::kBitsBetweenOwnTimers * vehicle_.bit_time());
  firing_ = true;
  application_.on_timer();
  firing_ = false;
}

bool Runner::begin_fetch(node::Position first) {
  if (left_ || std::exchange(fetching_, true)) return false;
  fetch_first_ = first;
  return true;
}

bool Runner::replay(node::Range range) {
  if (!begin_fetch(range.first)) return false;
  replay_ = range;
  return true;
}

bool Runner::fetch_latest() {
  if (!begin_fetch(0)) return false;
  return wants_latest_ = true;
}

bool Runner::leave() {
  if (leaving_ || !stack_->may_leave()) return leaving_;
  leave_after_ = queue_end_;
  return leaving_ = true;
}

void Runner::on_deliver(node::Position first, std::span<const protocol::Entry> entries) {
  std::array<node::Entry, 8> given;
  while (!entries.empty()) {
    const std::size_t count = std::min(entries.size(), given.size());
    std::ranges::transform(entries.first(count), given.begin(), node::Entry::from);
    application_.on_entries(first, std::span(given).first(count));
    first += count;
    entries = entries.subspan(count);
  }
}

void Runner::on_fetch_done() {
  if (std::exchange(fetching_, false)) application_.on_fetch_done();
}

}  // namespace kestrel::firmware
