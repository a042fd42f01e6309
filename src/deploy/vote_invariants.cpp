#include "deploy/vote_invariants.hpp"

namespace kestrel::deploy {

const char* VoteInvariants::check(const State& now) {
  if (now.abstains_in) abstained_in_ = now.abstains_in;
  const EraTerm term{now.machine.era(), now.machine.term()};
  const bool goes_on = std::exchange(vouched_, now.vouches) && now.has_log && term == term_;
  if (!goes_on) {
    if (!now.vouches) return nullptr;
    if (const char* broken = check_new_vote(now)) return broken;
    term_ = term;
    length_ = 0;
  }
  keep_log(now.chain);
  return nullptr;
}

const char* VoteInvariants::check_new_vote(const State& now) {
  const protocol::core::Machine& machine = now.machine;
  if (EraTerm{machine.era(), machine.term()} == term_) {
    if (now.chain.confirmed() <= confirmed_)
      return "a computer that has stood, or lost its vote, votes in that term again only later in the log";
    if (may_vote_twice(now.chain)) return "no computer votes for two logs that can both be confirmed";
  }
  if (now.chain.settled()) return nullptr;
  if (abstained_in_ == machine.term())
    return "a computer that abstains in a term votes only if admitted in it";
  const auto [followed, is_new] =
      followed_.emplace(EraTerm{machine.era(), machine.last_term()}, machine.term());
  return is_new || followed->second == machine.term() ? nullptr
                                                      : "a computer follows at most one carry out of a term";
}

// Its last log went on from what is confirmed now, and is no prefix of this one.
bool VoteInvariants::may_vote_twice(const protocol::core::Chain& chain) const {
  const auto shares = [&](protocol::core::Length length) {
    return chain.holds(length) && digests_[length % digests_.size()] == chain.digest(length);
  };
  return length_ > chain.confirmed() && shares(chain.confirmed()) && !shares(length_);
}

void VoteInvariants::keep_log(const protocol::core::Chain& chain) {
  confirmed_ = chain.confirmed();
  for (auto length = std::max(length_ + 1, confirmed_); length <= chain.length(); ++length)
    digests_[length % digests_.size()] = chain.digest(length);
  length_ = chain.length();
}

}  // namespace kestrel::deploy
