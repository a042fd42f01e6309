#include "protocol/core/services/founder.hpp"

namespace kestrel::protocol::core {

void Founder::start() {
  eras_.start(keeper_.synced_era(), keeper_.blank(), draw());
  on_commit(context_.now);
}

// Half a block is hours of traffic, and a disk that has not been written for so long is an old one.
void Founder::spend_up_to(Position position) {
  eras_.fence(era_at(position + (Position{1} << (kEraShift - 1))));
  keeper_.record_era(eras_.standing().era);
}

Nonce Founder::draw() {
  return static_cast<Nonce>(low_bits(hash(context_.ports.entropy, Kind::hello, ++count_), kBackingNonceBits));
}

Nanos Founder::stranded_from() const {
  return working_until_ + context_.timing.round_period + 3 * context_.timing.round;
}

void Founder::on_commit(Nanos until) {
  working_until_ = std::max(working_until_, until);
  if (said_at_ != kLongAgo) transmitter_.cancel(Kind::hello);
  enough_since_ = kNever;
  said_at_ = kLongAgo;
  // A voter leaves it to the round's own recovery, until it hears from a computer that has lost its vote.
  context_.timers.set(Timer::hello,
                      voter_.votes() ? working_until_ + context_.timing.retry * 4 : stranded_from());
}

void Founder::on_hello(const Header& header, const can::Event& event) {
  const Seat seat = header.owner;
  const auto read = Hello::read(context_.plan, header, event.frame);
  if (seat == context_.seat || !read) return;
  const Hello& hello = *read;
  heard_[seat] = {hello.unfit ? kLongAgo : event.at, hello.votes};
  eras_.on_standing(seat, hello.standing);
  context_.timers.set_by(Timer::hello, std::max(context_.now, stranded_from()));
  const bool calls = hello.standing.backs && eras_.founder(hello.standing.era) == seat;
  if (!calls || context_.now < stranded_from() || !eras_.back(hello.standing.era, draw())) return;
  backed_at_ = context_.now;
  if (eras_.awaits_disk()) keeper_.record_era(hello.standing.era);
}

void Founder::on_synced() {
  eras_.on_recorded(keeper_.synced_era());
  if (said_at_ != kLongAgo) context_.timers.set(Timer::hello, context_.now);
}

SeatSet Founder::present() const {
  SeatSet seats = keeper_.failing() ? 0 : seat_bit(context_.seat);
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat)
    seats |= context_.now - heard_[seat].at < 3 * context_.timing.hello ? seat_bit(seat) : 0;
  return seats;
}

std::optional<Snapshot> Founder::on_timer() {
  consider_calling();
  say_hello();
  context_.timers.set(Timer::hello, context_.now + context_.timing.retry / 4);
  return found();
}

// The lowest seat calls first. The others follow in turn, in case it cannot reach a majority.
void Founder::consider_calling() {
  const Timing& timing = context_.timing;
  const SeatSet seats = present();
  int voters = voter_.votes() ? 1 : 0;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat)
    voters += (seats & seat_bit(seat)) != 0 && heard_[seat].votes;
  const bool needed = voters < context_.plan.majority() && eras_.enough(seats) && !keeper_.failing();
  enough_since_ = needed ? std::min(enough_since_, context_.now) : kNever;
  // A computer that has not been heard yet may have the vote that is missing, or know of a later era.
  const Nanos patience = std::popcount(seats) == context_.plan.seats() ? Nanos{0}
                         : voters > 0                                  ? timing.retry / 4
                                                                       : timing.hello + timing.retry;
  const Nanos attempt = 3 * timing.disk_sync + 2 * timing.hello + timing.retry;
  const int place = std::popcount<SeatSet>(seats & (seat_bit(context_.seat) - 1));
  if (context_.now < std::max(enough_since_ + patience, backed_at_ + attempt) + place * attempt) return;
  if (!eras_.call(seats, draw())) return;
  backed_at_ = context_.now;
  if (eras_.awaits_disk()) keeper_.record_era(eras_.standing().era);
}

void Founder::say_hello() {
  if (eras_.standing() == said_ && context_.now - said_at_ < context_.timing.hello) return;
  said_ = eras_.standing();
  said_at_ = context_.now;
  const Hello hello{said_, voter_.votes(), keeper_.failing(), ++count_};
  transmitter_.want({Kind::hello}, hello.frame(context_.plan, context_.seat),
                    {.expires = context_.now + context_.timing.hello});
}

// Only the backers that it counts can vote in the first round, so it waits a little for the slower ones.
std::optional<Snapshot> Founder::found() const {
  const Timing& timing = context_.timing;
  const SeatSet backers = eras_.backers() & present();
  const bool waited =
      (present() & ~backers) == 0 || context_.now - backed_at_ > 3 * timing.disk_sync + timing.retry;
  if (!waited || (backers & seat_bit(context_.seat)) == 0 || !eras_.enough(backers)) return std::nullopt;
  const Era era = eras_.standing().era;
  Snapshot snapshot{{{era, 0},
                     hash(context_.plan.fingerprint, era, eras_.standing().nonce),
                     era_base(era),
                     0,
                     context_.seat}};
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) {
    if ((backers & seat_bit(seat)) != 0) snapshot.backings[seat] = eras_.standing(seat).nonce;
  }
  return snapshot;
}

}  // namespace kestrel::protocol::core
