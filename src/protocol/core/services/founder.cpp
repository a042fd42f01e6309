#include "protocol/core/services/founder.hpp"

namespace kestrel::protocol::core {

constexpr Nanos kRejoinLimit = std::chrono::milliseconds(200);
constexpr Nanos kUsualRejoin = std::chrono::milliseconds(25);

void Founder::start() {
  started_ = context_.now;
  eras_.start(keeper_.synced_era(), keeper_.blank(), draw());
  on_commit(kLongAgo);
}

// Half a block is hours of traffic, and a disk that has not been written for so long is an old one.
void Founder::spend_up_to(Position position) {
  eras_.fence(era_at(position + (Position{1} << (kEraShift - 1))));
  keeper_.record_era(eras_.standing().era);
}

Nonce Founder::draw() {
  return static_cast<Nonce>(low_bits(hash(context_.ports.entropy, Kind::hello, ++count_), kBackingNonceBits));
}

void Founder::on_commit(Nanos until) {
  working_until_ = std::max(working_until_, until);
  if (said_at_ != kLongAgo) transmitter_.cancel(Kind::hello);
  needed_since_ = quorum_since_ = kNever;
  said_at_ = kLongAgo;
  stranded_ = resigned_ = backed_ = false;
  // A voter leaves it to the round's own recovery, until it hears from a computer that has lost its vote.
  context_.timers.set(Timer::hello, voter_.votes() ? working_until_ + context_.timing.retry * 4
                                                   : std::max(context_.now, stranded_from()));
}

void Founder::on_greeting() { context_.timers.set_by(Timer::hello, std::max(context_.now, stranded_from())); }

void Founder::on_hello(const Header& header, const can::Event& event) {
  const Seat seat = header.owner;
  const auto read = Hello::read(context_.plan, header, event.frame);
  if (!read) return;
  const Hello& hello = *read;
  if (heard_[seat].at <= working_until_) last_news_ = event.at;
  // One that backs this very era gets its vote with the news of the founding.
  const bool votes = hello.votes() || (hello.stance == Hello::Stance::follows_a_call &&
                                       tip_.id == RoundId{hello.standing.era, 0} && voter_.votes());
  heard_[seat] = {event.at, votes ? event.at + 2 * context_.timing.hello : kLongAgo};
  if (seat == context_.seat) return;
  eras_.on_standing(seat, hello.standing);
  // A voter that finds the group stalled must learn who else can vote, even if they have got further.
  context_.timers.set_by(Timer::hello,
                         hello.votes() ? context_.now : std::max(context_.now, stranded_from()));
  // Whoever has given up may only have missed voters that this one hears.
  if (context_.now < stranded_from() || has_voters()) return;
  if (hello.ends(tip_.id.era)) resign();
  const bool calls = hello.stance == Hello::Stance::follows_a_call && hello.standing.backs &&
                     eras_.founder(hello.standing.era) == seat;
  if (calls && eras_.back(hello.standing.era, draw())) on_backed();
}

// In a stalled round promises outrank hellos, and may be all that gets through.
void Founder::on_promise(Seat seat, Nanos at) {
  heard_[seat].votes_until = std::max(heard_[seat].votes_until, at + context_.timing.retry / 2);
}

// So do asks. They show a voter unless it has since said that it is none.
void Founder::on_ask(Seat seat, Nanos at) {
  if (heard_[seat].at <= working_until_ || heard_[seat].votes_until != kLongAgo) on_promise(seat, at);
}

void Founder::resign() {
  voter_.retire();
  resigned_ = true;
}

void Founder::on_backed() {
  resigned_ = backed_ = true;
  backed_at_ = context_.now;
  if (eras_.needs_disk()) keeper_.record_era(eras_.standing().era);
}

void Founder::on_synced() {
  if (keeper_.failing()) {
    eras_.on_disk_failed();
  } else {
    eras_.on_recorded(keeper_.synced_era());
  }
  if (said_at_ != kLongAgo) context_.timers.set(Timer::hello, context_.now);
}

// What was said before the last commit tells nothing of this standstill.
SeatSet Founder::present() const {
  const Nanos since = std::max(working_until_, context_.now - 2 * context_.timing.hello);
  SeatSet seats = seat_bit(context_.seat);
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat)
    seats |= heard_[seat].at > since ? seat_bit(seat) : 0;
  return seats;
}

NodeSet Founder::greeted_since(Nanos time) const {
  NodeSet nodes = 0;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat)
    nodes |= heard_[seat].at > time ? only(context_.plan.computers[seat]) : 0;
  return nodes;
}

std::optional<Foundings> Founder::on_timer(bool sure, NodeSet toggles) {
  consider_calling();
  stranded_ = is_stranded(toggles);
  say_hello(sure);
  context_.timers.set(Timer::hello, context_.now + context_.timing.retry / 4);
  return found();
}

SeatSet Founder::voters() const {
  SeatSet seats = 0;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) {
    const bool votes = seat == context_.seat ? voter_.votes() : context_.now < heard_[seat].votes_until;
    seats |= votes ? seat_bit(seat) : 0;
  }
  return seats;
}

bool Founder::lacks_voters(auto is_lost) const {
  SeatSet may_vote = voters();
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) {
    if ((present() & seat_bit(seat)) == 0 && !is_lost(seat)) may_vote |= seat_bit(seat);
  }
  return std::popcount(may_vote) < context_.plan.majority();
}

// A quorum is there, but too few of the computers can vote.
bool Founder::era_is_over() {
  if (context_.now < stranded_from() || !eras_.quorum(present())) return false;
  quorum_since_ = std::min(quorum_since_, context_.now);
  return lacks_voters([&](Seat seat) { return is_gone(seat); });
}

// A voter that the open round removes could not carry the era on.
bool Founder::is_stranded(NodeSet toggles) const {
  const auto lost = [&](Seat seat) {
    return seems_gone(seat) && !contains(toggles, context_.plan.computers[seat]);
  };
  return voter_.votes() && heard_[context_.seat].at > working_until_ && context_.now >= stranded_from() &&
         std::popcount(present()) >= context_.plan.majority() && lacks_voters(lost);
}

// Noise can hide a voter at any time, but seldom for the whole of a standstill. If this one misjudges, the
// other is still a member, and carries the era on.
bool Founder::seems_gone(Seat seat) const {
  const Timing& timing = context_.timing;
  const Nanos last_word =
      std::max(presence_.heard(context_.plan.computers[seat]), heard_[seat].votes_until - timing.retry / 2);
  const Nanos unhindered = std::max(lines_.last_burst(), lines_.last_babble()) + timing.hello * 3 / 2;
  const Nanos answered_by = std::max(unhindered, last_news_ + timing.retry / 4 + timing.round);
  return is_gone(seat) ||
         (last_word < stranded_from() &&
          context_.now > std::max(std::max(last_word, working_until_) + timing.catch_up, answered_by));
}

// It gets time to answer this one's hello, after the frames of a round, which outrank its own. Either bus may
// be its only one, so it must also have let a hello period pass, and a member its life-sign, with both
// undisturbed. That wait ends only when Recovery has no more time to give.
bool Founder::is_gone(Seat seat) const {
  // Only a voter knows when each member last showed life, and sends enough to tell noise.
  if (!voter_.votes() || heard_[context_.seat].at <= working_until_) return false;
  const Timing& timing = context_.timing;
  const NodeId node = context_.plan.computers[seat];
  const Nanos hellos = timing.hello * 3 / 2;
  Nanos last_word = std::max(started_, heard_[seat].votes_until - timing.retry / 2);
  const Nanos answered_by =
      std::max(std::max(last_news_, lines_.last_jam()) + timing.retry / 4 + timing.round, last_word + hellos);
  Nanos hidden_until = std::max(lines_.last_disturbance() + hellos,
                                lines_.hides_until(lines_.drowned() ? timing.window : Nanos{0}));
  // One outside the view has already been found to have failed.
  const bool member = contains(tip_.view, node);
  if (member) {
    const Nanos period = context_.plan.life_sign(node) + timing.overdue;
    last_word = std::max(last_word, presence_.heard(node));
    hidden_until = std::max({hidden_until, presence_.heard(node) + period, lines_.hides_until(period)});
  }
  const Nanos latest = std::max(quorum_since_, last_word) + (member ? patience() : timing.exclusion);
  return context_.now >= std::max(answered_by, std::min(hidden_until, latest));
}

// A newcomer may have been about to join when the group stalled, and must still be a member in time.
Nanos Founder::patience() const {
  const Timing& timing = context_.timing;
  const Nanos founding = 3 * timing.disk_sync + 2 * timing.hello + timing.gather;
  return std::max(timing.exclusion, kRejoinLimit - kUsualRejoin - timing.longest_lull() - founding);
}

// The lowest seat calls first. The others follow in turn, in case it cannot reach a majority.
void Founder::consider_calling() {
  if (!era_is_over()) {
    needed_since_ = kNever;
    return;
  }
  resign();
  needed_since_ = std::min(needed_since_, context_.now);
  const Timing& timing = context_.timing;
  const SeatSet seats = present();
  // At power-on a computer that has not been heard yet may know of a later era.
  const bool hurries = std::popcount(seats) == context_.plan.seats() || tip_.known();
  const Nanos patience = hurries ? Nanos{0} : timing.hello + timing.retry;
  const Nanos attempt = 3 * timing.disk_sync + 2 * timing.hello + timing.retry;
  const int place = std::popcount<SeatSet>(seats & (seat_bit(context_.seat) - 1));
  if (context_.now < std::max(needed_since_ + patience, backed_at_ + attempt) + place * attempt) return;
  if (eras_.call(seats, draw())) on_backed();
}

void Founder::say_hello(bool sure) {
  using enum Hello::Stance;
  Hello hello{eras_.standing(), voter_.votes() ? (stranded_ ? stranded : votes)
                                : backed_      ? follows_a_call
                                : resigned_    ? Hello::Stance::resigned
                                               : waits};
  hello.sure = sure;
  if (hello == said_ && context_.now - said_at_ < context_.timing.hello) return;
  said_ = hello;
  said_at_ = context_.now;
  hello.count = ++count_;
  // A round that has stalled must not hold it back, but an election first gets its time. One that has just
  // started cannot tell, and takes care.
  const bool held =
      working_until_ == kLongAgo || context_.now < stranded_from() + context_.timing.longest_hold;
  transmitter_.want({Kind::hello}, hello.frame(context_.plan, context_.seat),
                    {.expires = context_.now + context_.timing.hello, .held = held});
}

// Only the backers that it counts can vote in the first round, so it waits a little for the slower ones.
std::optional<Foundings> Founder::found() const {
  const Timing& timing = context_.timing;
  const SeatSet backers = eras_.backers() & present();
  const bool waited =
      (present() & ~backers) == 0 || context_.now - backed_at_ > 3 * timing.disk_sync + timing.retry;
  if (!waited || (backers & seat_bit(context_.seat)) == 0 || !eras_.enough(backers)) return std::nullopt;
  Foundings foundings;
  for (Seat seat = 0; seat < context_.plan.seats(); ++seat) {
    foundings[seat] = {eras_.standing().era, eras_.standing().nonce, seat, (backers & seat_bit(seat)) != 0,
                       eras_.standing(seat).nonce};
  }
  return foundings;
}

}  // namespace kestrel::protocol::core
