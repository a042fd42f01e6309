#include "fleet/pooled/escort.hpp"

#include "sim/console.hpp"
#include "sim/interrupt.hpp"
#include "vehicle/scenario_file.hpp"

namespace kestrel::fleet::pooled {

using namespace std::chrono_literals;
using pool::Clock;

void Escort::tap(const record::Attempt& attempt) { digest_ = pool::hash_after(digest_, attempt); }

void Escort::note(const record::Event& event) {
  event_digests_[std::chrono::ceil<Tenths>(event.at)] += pool::hash_of(event);
}

bool Escort::visit(sim::Simulation& simulation) {
  constexpr auto kNewsPeriod = 100ms;
  if (sim::interrupted()) give_up(News::Setback::disturbed);
  // Nodes may report events late and in any order, which is no part of the history.
  while (!event_digests_.empty() && event_digests_.begin()->first + 500ms <= simulation.vehicle_time())
    digest_ += event_digests_.extract(event_digests_.begin()).mapped();
  // No other copy could reach a checkpoint that comes after a disturbance.
  const bool sound = !may_be_disturbed(simulation);
  if (sound) note_failure(simulation);
  const Checkpoint here{simulation.elapsed().count(), news_.applied, digest_, failure_,
                        simulation.vehicle_time().count()};
  if (sound) news_.reached = here;
  if (last_visit_ < compared_ && simulation.elapsed() >= compared_) take_trace(simulation.program_failures());
  for (auto patience = 0ms;; patience = kNewsPeriod) {
    for (; const auto message = channel_.receive(patience); patience = 0ms)
      obey(pool::json_in(*message), simulation);
    if (sound) compare(here);
    apply_journal(simulation);
    if (Clock::now() >= next_news_) {
      next_news_ = Clock::now() + kNewsPeriod;
      tell();
    }
    // The deed may have come before the journal.
    const bool knows_the_way = orders_.request.journal.size() >= orders_.horizon.injections;
    const bool may_go_on = orders_.owner || (here.at_ns < orders_.horizon.at_ns && knows_the_way) || !sound;
    if (may_go_on && Clock::now() >= held_until_) break;
  }
  last_visit_ = simulation.elapsed();
  news_.intrusions = simulation.intrusions().size();
  return orders_.owner && news_.applied == orders_.request.journal.size();
}

void Escort::conclude(const verify::Verdict& verdict) {
  if (sim::interrupted()) give_up(News::Setback::disturbed);
  for (const auto& [time, events] : event_digests_) digest_ += events;
  news_.reached.final_digest = digest_;
  news_.last_visit_ns = last_visit_.count();
  if (last_visit_ < compared_) take_trace(verdict.program_failures);
  tell();
}

void Escort::take_trace(std::span<const record::ProgramFailure> failures) {
  news_.traced = true;
  news_.trace.history = digest_;
  for (const record::ProgramFailure& failure : failures)
    news_.trace.add_failure(failure.node + ": " + failure.cause, failure.text());
}

void Escort::obey(const Orders& orders, sim::Simulation& simulation) {
  orders_ = orders;
  to_compare_[orders.horizon.at_ns] = orders.horizon;
  apply_journal(simulation);
  // Whoever asks one that is still catching up will ask again.
  if (orders.reply_to.empty() || news_.applied < orders.request.journal.size()) return;
  tell(orders.reply_to,
       orders.request.fault.empty() ? Answer{0, last_effect_} : hold_for(orders.request.fault, simulation));
}

void Escort::apply_journal(sim::Simulation& simulation) {
  const Journal& journal = orders_.request.journal;
  while (news_.applied < journal.size() && Nanos{journal[news_.applied].at_ns} <= simulation.elapsed()) {
    const Injection& injection = journal[news_.applied++];
    if (Nanos{injection.at_ns} <= last_visit_) give_up(News::Setback::missed_injection);
    // If its owner then missed it, no later checkpoint can be compared.
    if (const std::uint64_t own = digest_at(simulation.elapsed());
        own != 0 && injection.digest != 0 && own != injection.digest)
      give_up(News::Setback::diverged);
    if (injection.fault == kStop) {
      const Nanos planned = simulation.duration();
      simulation.wind_up();
      cut_short_ |= simulation.duration() != planned;
      last_effect_ = fmt::format("stopped at {:.3f} s", Seconds(simulation.duration()).count());
    } else {
      last_effect_ = sim::inject_by_hand(simulation, vehicle::parse_fault(injection.fault, job_.vehicle));
    }
    held_until_ = {};
    tell();
  }
}

// If the injection is journalled later than this, it costs a replay.
Answer Escort::hold_for(const std::string& fault, const sim::Simulation& simulation) {
  try {
    if (fault != kStop) simulation.require_time_for(vehicle::parse_fault(fault, job_.vehicle));
  } catch (const vehicle::InputError& error) {
    return {0, error.what(), true};
  }
  held_until_ = Clock::now() + 2 * pool::kLongestElection;
  return {.at_ns = simulation.elapsed().count(), .digest = digest_at(simulation.elapsed())};
}

// 0 while the flight may have been disturbed.
std::uint64_t Escort::digest_at(Nanos time) const {
  return news_.reached.at_ns == time.count() ? news_.reached.digest : 0;
}

void Escort::compare(const Checkpoint& here) {
  while (!to_compare_.empty() && to_compare_.begin()->first <= here.at_ns) {
    const Checkpoint theirs = to_compare_.extract(to_compare_.begin()).mapped();
    // An owner that had missed an injection counts for nothing.
    if (theirs.at_ns == 0 || Nanos{theirs.at_ns} <= last_visit_ ||
        theirs.has_missed_one_of(orders_.request.journal))
      continue;
    if (theirs.at_ns != here.at_ns || theirs.digest != here.digest) give_up(News::Setback::diverged);
  }
}

// It has the program's words, since the record may be lost with this machine.
void Escort::note_failure(const sim::Simulation& simulation) {
  const std::pair failed(progress_.broken.load(), progress_.program_failed.load());
  if (std::exchange(failed_, failed) == failed) return;
  failure_ = running_line(0, job_, progress_).verdict();
  if (failed.second && simulation.program_failed())
    failure_ += ": " + simulation.program_failures().at(0).text();
  next_news_ = {};
}

// A program that fails by itself looks the same at first, and does so in every copy.
bool Escort::may_be_disturbed(const sim::Simulation& simulation) {
  const std::size_t failures = simulation.count_program_failures();
  if (!bears_disturbance_ && std::exchange(program_failures_seen_, failures) != failures) {
    for (const record::ProgramFailure& failure : simulation.program_failures()) {
      if (failure.is_kill()) give_up(News::Setback::disturbed);
    }
  }
  const std::vector<sim::Intrusion>& intrusions = simulation.intrusions();
  for (; !bears_disturbance_ && intrusions_explained_ < intrusions.size(); ++intrusions_explained_) {
    const sim::Intrusion& one = intrusions[intrusions_explained_];
    if (one.mishap_in_life && !one.recurs(job_.vehicle, simulation.program_failures())) {
      // A wrapper may take long to pass on how its program ended.
      if (!unexplained_since_ || contains(simulation.unheard_programs(), one.fault.node))
        unexplained_since_ = Clock::now();
      if (Clock::now() - *unexplained_since_ > 1s) give_up(News::Setback::disturbed);
      return true;
    }
    unexplained_since_.reset();
  }
  return false;
}

void Escort::tell(const std::string& reply_to, const Answer& answer) {
  news_.reply_to = reply_to;
  news_.answer = answer;
  channel_.send(pool::text_of(news_));
}

void Escort::give_up(News::Setback setback) {
  news_.setback = setback;
  tell();
  for (;;) channel_.receive(link::Channel::kForever);
}

}  // namespace kestrel::fleet::pooled
