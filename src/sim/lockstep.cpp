#include "sim/lockstep.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace kestrel::sim {

using link::WallClock;

Lockstep::Lockstep(Nanos window, Shared& shared, std::span<Seat> seats)
    : window_(window), shared_(&shared), seats_(seats) {
  shared.limit = kNever;
}

Lockstep::Survey Lockstep::survey() const {
  Survey all;
  for (const Seat& seat : seats_) {
    const State state = seat.state;
    if (state == State::held || state == State::gone) continue;
    const Nanos reached = state == State::starting ? kLongAgo : seat.reached.load();
    all.slowest = std::min(all.slowest, reached);
    if (state == State::in_step) all.slowest_in_step = std::min(all.slowest_in_step, reached);
    all.settled &= state == State::in_step && seat.under_way;
  }
  return all;
}

Nanos Lockstep::horizon(const Survey& all) const {
  return std::min(all.slowest + window_, shared_->limit.load());
}

// First the others must wait for it, or they could be gone again by the time that it has joined them.
void Lockstep::rejoin(Seat& seat, Nanos now) const {
  if (seat.state.exchange(State::catching_up) == State::held) shared_->origin = WallClock::time_point();
  const Nanos slowest = survey().slowest_in_step;
  if (slowest == kNever || (now >= slowest && now <= slowest + window_)) seat.state = State::in_step;
}

bool Lockstep::arrive(std::size_t place, Nanos now, Nanos stride, bool under_way) const {
  Seat& seat = seats_[place];
  seat.reached = now;
  seat.under_way = under_way;
  show_life(place);
  if (seat.state != State::in_step) rejoin(seat, now);
  const Survey all = survey();
  // The others' times are no later than their true ones, so this is never too little.
  const Nanos skew = seat.state == State::in_step ? now - all.slowest_in_step : Nanos{0};
  for (Nanos worst = shared_->worst_skew;
       skew > worst && !shared_->worst_skew.compare_exchange_weak(worst, skew);)
    continue;
  if (WallClock::time_point origin = shared_->origin; all.settled == (origin == WallClock::time_point())) {
    shared_->origin.compare_exchange_strong(
        origin, all.settled ? WallClock::now() - all.slowest : WallClock::time_point());
  }
  const Nanos until = horizon(all);
  wake(until);
  return now + stride <= until;
}

// It is woken for half the window at least, since each start finds its caches cold.
void Lockstep::sleep(std::size_t place, std::chrono::milliseconds patience) const {
  Seat& seat = seats_[place];
  seat.awaited = seat.reached.load() + longest_stride();
  seat.asleep = 1;
  const timespec limit{patience.count() / 1000, patience.count() % 1000 * 1'000'000};
  if (horizon(survey()) < seat.awaited.load()) ::syscall(SYS_futex, &seat.asleep, FUTEX_WAIT, 1, &limit);
  seat.asleep = 0;
}

void Lockstep::wake(Nanos horizon) const {
  for (Seat& seat : seats_) {
    if (seat.asleep != 0 && seat.awaited.load() <= horizon && seat.asleep.exchange(0) != 0)
      ::syscall(SYS_futex, &seat.asleep, FUTEX_WAKE, 1);
  }
}

std::optional<WallClock::time_point> Lockstep::origin() const {
  const WallClock::time_point origin = shared_->origin;
  return origin == WallClock::time_point() ? std::nullopt : std::optional(origin);
}

void Lockstep::step_out(std::size_t place) const {
  Seat& seat = seats_[place];
  State was = seat.state;
  if (was == State::gone || was == State::held || !seat.state.compare_exchange_strong(was, State::held))
    return;
  ++seat.falls;
  shared_->origin = WallClock::time_point();  // the time that the others have waited for it is not made up
  wake(horizon(survey()));
}

void Lockstep::leave(std::size_t place) const {
  seats_[place].state = State::gone;
  wake(horizon(survey()));
}

// A vehicle that has missed the halt has told its time before that, and takes one more stride.
Nanos Lockstep::halt() const {
  shared_->limit = kLongAgo;
  Nanos furthest{};
  for (const Seat& seat : seats_) {
    if (seat.state != State::gone) furthest = std::max(furthest, seat.reached.load());
  }
  return std::chrono::ceil<std::chrono::milliseconds>(furthest + longest_stride());
}

void Lockstep::set_limit(Nanos limit) const {
  if (shared_->limit.exchange(limit) != limit) wake(horizon(survey()));
}

}  // namespace kestrel::sim
