#include "fleet/pooled/ownership.hpp"

namespace kestrel::fleet::pooled {
namespace {

using namespace std::chrono_literals;
using pool::Clock;

constexpr auto kRenewalPeriod = 1s;
// Longer than an owner takes to reach another server.
constexpr int kRenewalsMissed = 5;

}  // namespace

bool Ownership::poll(bool may_take_over) {
  if (findings_.valid()) {
    if (findings_.wait_for(0s) != std::future_status::ready) return false;
    // While the servers have no quorum, the owner cannot renew either.
    if (!pool::attempt([&] { take_in(findings_.get(), may_take_over); })) times_unchanged_ = 0;
    return true;
  }
  const bool taking_over = !owner_ && may_take_over && (vacant_ || times_unchanged_ >= kRenewalsMissed);
  if (asked_ >= wanted_since_ && Clock::now() < asked_ + (taking_over ? 100ms : kRenewalPeriod)) return false;
  asked_ = Clock::now();
  std::optional<pool::Stored> to_write;
  if (owner_ || taking_over) to_write = {pool::text_of(Deed{id_, horizon_}), sequence_};
  findings_ = std::async(std::launch::async, &Ownership::consult, this, to_write, taking_over);
  return false;
}

bool Ownership::confirm_since(Clock::time_point time) {
  wanted_since_ = time;
  return owner_ && renewed_ >= time;
}

bool Ownership::is_sure() const {
  return owner_ && Clock::now() < renewed_ + (kRenewalsMissed - 1) * kRenewalPeriod;
}

Ownership::Findings Ownership::consult(const std::optional<pool::Stored>& to_write, bool taking_over) {
  Findings found;
  found.journal = pool::parse_as<Journal>(store_.note(job_, journal_note(item_)).text).value_or(Journal{});
  found.landed = taking_over && store_.has_outcome(job_, item_);
  const auto sequence =
      to_write && !found.landed ? store_.replace_note(job_, deed_note(item_), *to_write) : std::nullopt;
  found.written = sequence.has_value();
  found.deed = sequence ? pool::Stored{"", *sequence} : store_.note(job_, deed_note(item_));
  return found;
}

void Ownership::take_in(const Findings& found, bool may_take_over) {
  learn(found.journal);
  landed_ = found.landed;
  times_unchanged_ =
      std::exchange(sequence_, found.deed.sequence) == found.deed.sequence ? times_unchanged_ + 1 : 0;
  const std::optional<Deed> deed = pool::parse_as<Deed>(found.deed.text);
  vacant_ = !deed || deed->owner == id_;
  if (found.written) {
    owner_ |= may_take_over;
    renewed_ = asked_;
  } else if (deed && !vacant_) {
    owner_ = false;
    horizon_ = deed->checkpoint;
  }
}

}  // namespace kestrel::fleet::pooled
