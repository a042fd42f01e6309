#include "protocol/core/policy/asker.hpp"

namespace kestrel::protocol::core {
namespace {

using Grasp = Learner::Grasp;

constexpr int kMostRoundsAsked = 4;        // a snapshot is cheaper than more
constexpr std::uint16_t kOwnAsk = 0xFFFF;  // apart from the frames of any snapshot that it sends

}  // namespace

void Asker::on_error(BusId bus) {
  ++buses_[bus].errors;
  buses_[bus].asked.reset();
  buses_[bus].credit = std::min(buses_[bus].credit + 1, context_.plan.omissions + 1);
}

void Asker::forfeit(BusSet buses) {
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (has_bus(buses, bus)) buses_[bus].credit = 0;
  }
}

void Asker::on_vote(BusId bus) {
  ++buses_[bus].votes;
  buses_[bus].errors = 0;
}

void Asker::on_proposal() {
  for (Bus& bus : buses_) bus.votes = bus.errors = 0;
}

void Asker::on_ask(const Ask& heard, BusId bus) {
  const auto own = lack(bus);
  if (!own || !own->same_thing(heard)) return;
  buses_[bus].credit = std::max(buses_[bus].credit - 1, 0);
  buses_[bus].asked = heard;
  context_.marks.hit(Mark::repair);
}

bool Asker::on_stall() {
  if (learner_.grasp() == Grasp::mismatched && !discarded_) discarded_ = learner_.discard_payloads();
  if (!lack(0) && !lack(1)) return false;
  for (Bus& bus : buses_) {
    bus.credit = std::max(bus.credit, 1);
    bus.asked.reset();
  }
  return true;
}

void Asker::on_advance() {
  // An error's credit lasts one round more, since the frame that it cost may be named only then.
  for (Bus& bus : buses_) bus = {.credit = std::min(bus.credit, bus.errors)};
  stuck_since_ = kNever;
  if (learner_.lag() == 0) behind_since_ = kNever;
  discarded_ = false;
}

Ask Asker::ask(Ask::For what, std::uint16_t subject) const {
  return {what, subject, static_cast<std::uint8_t>(context_.is_computer() ? context_.seat + 1 : 0)};
}

Ask Asker::ask_for(CellNo cell) const {
  return ask(Ask::For::cell, static_cast<std::uint16_t>(2 * cell + (pool_.coming_lap(cell) ? 1 : 0)));
}

Ask Asker::ask_for_round() const {
  const bool only_commit = learner_.grasp() == Grasp::verified && !learner_.open_page().commit;
  return ask(only_commit ? Ask::For::commit : Ask::For::accept, Ask::subject_of(learner_.open_round()));
}

std::optional<Ask> Asker::lack(BusId bus) const {
  if (!learner_.tip().known()) return std::nullopt;
  const bool wrong_proposal = learner_.open_page().commit && !learner_.decided();
  if (learner_.grasp() == Grasp::incomplete && !wrong_proposal && !learner_.batch().missing().empty())
    return ask_for(learner_.batch().missing().front());
  // A round is an accept, all but two of a majority's votes, and a commit. Any of them may have been an error
  // here.
  const Bus& seen = buses_[bus];
  const bool proposed = learner_.grasp() != Grasp::nothing;
  const bool over =
      (proposed ? 1 : 0) + seen.votes + seen.errors >= context_.plan.majority() && seen.errors > 0;
  if (wrong_proposal || over || (!proposed && seen.votes > 0)) return ask_for_round();
  return std::nullopt;
}

std::optional<can::Frame> Asker::offer(BusId bus) const {
  const auto wanted = buses_[bus].credit > 0 ? lack(bus) : std::nullopt;
  if (!wanted || (buses_[bus].asked && buses_[bus].asked->same_thing(*wanted))) return std::nullopt;
  return wanted->frame(context_.plan, Kind::ask);
}

void Asker::review() {
  const bool behind = learner_.lag() > 0;
  if (!lacking_ && !behind && learner_.grasp() != Grasp::incomplete) return;
  if (behind) behind_since_ = std::min(behind_since_, context_.now);
  if (behind) stuck_since_ = std::min(stuck_since_, context_.now);
  if (learner_.decided() && learner_.grasp() == Grasp::mismatched && !discarded_)
    discarded_ = learner_.discard_payloads();
  lacking_ = behind || learner_.grasp() == Grasp::incomplete;
  if (behind) {
    context_.timers.set_by(Timer::repair, context_.now + 2 * context_.timing.round);
  } else {
    context_.timers.clear(Timer::repair);
  }
  ask_slowly();
}

// Keeps the queue in line with what is lacking. Each thing is asked for once, until the timer says again.
void Asker::ask_slowly() {
  std::array<std::optional<Ask>, Batch::kMissingKept> wanted{};
  if (learner_.decided()) {
    std::ranges::transform(learner_.batch().missing(), wanted.begin(),
                           [&](CellNo cell) { return ask_for(cell); });
  } else if (learner_.lag() > 0) {
    wanted[0] = ask_for_round();
  }
  const auto among = [](const auto& asks, const Ask& one) {
    return std::ranges::any_of(asks, [&](const auto& other) { return other && other->same_thing(one); });
  };
  for (std::uint16_t i = 0; i < queued_.size(); ++i) {
    if (!queued_[i] || among(wanted, *queued_[i])) continue;
    queued_[i].reset();
    transmitter_.cancel({Kind::slow_ask, i});
  }
  for (auto& one : wanted) {
    if (!one || among(queued_, *one)) continue;
    const auto free = std::ranges::find_if(queued_, [](const auto& other) { return !other; });
    one->again = again_;
    *free = one;
    transmitter_.want({Kind::slow_ask, static_cast<std::uint16_t>(free - queued_.begin())},
                      one->frame(context_.plan, Kind::slow_ask), {});
  }
}

void Asker::on_timer() {
  const bool unanswered = queued_[0] && !transmitter_.pending({Kind::slow_ask, 0}) && !learner_.decided();
  if (unanswered && learner_.lag() > 1) ask_for_snapshot();
  if (unanswered) learner_.doubt_lag();
  again_ = !again_;
  queued_ = {};
  transmitter_.cancel(Kind::slow_ask);
  review();
}

bool Asker::hopeless() const {
  if (learner_.lag() > kMostRoundsAsked || context_.now - stuck_since_ > 2 * context_.timing.round_period)
    return learner_.lag() > 0;
  // Answers outrank prompt data, so anything more comes from the log, which does not.
  return learner_.decided() && learner_.batch().missing_count() > Batch::kMissingKept;
}

void Asker::ask_for_snapshot() {
  if (context_.now - snapshot_asked_ < context_.timing.retry) return;
  snapshot_asked_ = context_.now;
  Ask wanted =
      ask(Ask::For::snapshot, learner_.tip().known() ? Ask::subject_of(learner_.open_round()) : Ask::kNoTip);
  wanted.again = again_ = !again_;
  transmitter_.want({Kind::snapshot, kOwnAsk}, wanted.frame(context_.plan, Kind::slow_ask),
                    {.expires = context_.now + context_.timing.retry});
}

}  // namespace kestrel::protocol::core
