#include "fleet/pooled/ownership.hpp"

namespace kestrel::fleet::pooled {
namespace {

using namespace std::chrono_literals;
using pool::Clock;

constexpr auto kRenewalPeriod = 1s;
// Longer than an owner takes to reach another server.
constexpr int kRenewalsMissed = 5;
constexpr int kRenewalsMissedIfPatient = pool::kLongestElection / kRenewalPeriod;

}  // namespace

bool Ownership::poll(bool may_take_over) {
  const bool patient = stands_back_ || deed_.ended || Clock::now() - patient_since_ < 8 * kBeaconPeriod;
  if (findings_.valid()) {
    if (findings_.wait_for(0s) != std::future_status::ready) return false;
    // During an election the owner cannot renew either, so that time counts only if it is silent too.
    if (!pool::attempt([&] { take_in(findings_.get(), may_take_over); }))
      times_unchanged_ = patient ? 0 : std::min(times_unchanged_ + 1, kRenewalsMissed - 1);
    return true;
  }
  const bool lapsed = times_unchanged_ >= (patient ? kRenewalsMissedIfPatient : kRenewalsMissed);
  const bool taking_over = !owner_ && may_take_over && ((vacant_ && !stands_back_) || lapsed);
  if (asked_ >= wanted_since_ && Clock::now() < asked_ + (taking_over ? 100ms : kRenewalPeriod)) return false;
  asked_ = Clock::now();
  std::optional<Deed> claim;
  if (owner_ || taking_over) claim = {id_, horizon_, ended_};
  findings_ = std::async(std::launch::async, &Ownership::consult, this,
                         Errand{last_seen_, claim, taking_over, failure_});
  return false;
}

void Ownership::advance(const Checkpoint& checkpoint, bool ended) {
  const std::string known = std::exchange(horizon_, checkpoint).failure;
  if (horizon_.failure.empty()) horizon_.failure = known;
  if (ended != ended_ || horizon_.failure != known) wanted_since_ = Clock::now();
  ended_ = ended;
  if (!horizon_.failure.empty()) failure_ = horizon_.failure;
}

void Ownership::hear_of(const Deed& deed) {
  if (!deed_.owner.empty()) return;
  deed_ = deed;
  horizon_ = deed.checkpoint;
  failure_ = horizon_.failure;
  vacant_ = false;
}

bool Ownership::is_sure() const {
  return owner_ && Clock::now() < renewed_ + (kRenewalsMissed - 1) * kRenewalPeriod;
}

Ownership::Findings Ownership::consult(const Errand& errand) {
  Findings found;
  found.landed = errand.taking_over && store_.has_result(job_, item_);
  found.deed = store_.note(job_, deed_note(item_));
  const auto write = [&](const Deed& deed) {
    const std::string text = pool::text_of(deed);
    const auto sequence = store_.replace_note(job_, deed_note(item_), {text, found.deed.sequence});
    if (sequence) found.deed = {text, *sequence};
    return sequence.has_value();
  };
  // The text is compared too, since servers that start empty use the same sequence numbers again.
  if (errand.claim && !found.landed && found.deed == errand.last_seen) {
    found.written = write(*errand.claim);
  } else if (std::optional<Deed> held = pool::parse_as<Deed>(found.deed.text);
             held && held->checkpoint.failure.empty() && !errand.failure.empty()) {
    held->checkpoint.failure = errand.failure;
    write(*held);
  }
  found.journal = pool::parse_as<Journal>(store_.note(job_, journal_note(item_)).text).value_or(Journal{});
  return found;
}

void Ownership::take_in(const Findings& found, bool may_take_over) {
  learn(found.journal);
  landed_ = found.landed;
  times_unchanged_ = std::exchange(last_seen_, found.deed) == found.deed ? times_unchanged_ + 1 : 0;
  const std::optional<Deed> deed = pool::parse_as<Deed>(found.deed.text);
  // If the engine has forgotten it, its owner gets the usual time to write it again.
  if (deed) deed_ = *deed;
  if (!deed_.checkpoint.failure.empty()) failure_ = deed_.checkpoint.failure;
  vacant_ = (deed_.owner.empty() && !standby_) || deed_.owner == id_;
  if (found.written && deed_.owner == id_) {
    owner_ |= may_take_over;
    renewed_ = asked_;
  } else if (deed && deed->owner != id_) {
    resign();
    horizon_ = deed->checkpoint;
  }
  if (horizon_.failure.empty()) horizon_.failure = failure_;  // another may have added it
}

}  // namespace kestrel::fleet::pooled
