// When a computer may begin to vote in a term. Unlike the computer, this remembers through its crashes.
#pragma once

#include <map>
#include <optional>

#include "protocol/core/order/chain.hpp"

namespace kestrel::deploy {

// For one computer in one run.
class VoteInvariants {
 public:
  struct State {
    const protocol::core::Machine& machine;
    const protocol::core::Chain& chain;
    bool has_log;
    bool vouches;  // it has a vote, and has not stood
    std::optional<protocol::core::Term> abstains_in;
  };

  // The invariant that the step to this state has broken, or null.
  const char* check(const State& now);

 private:
  using EraTerm = std::pair<protocol::core::Era, protocol::core::Term>;

  const char* check_new_vote(const State& now);
  [[nodiscard]] bool may_vote_twice(const protocol::core::Chain& chain) const;
  void keep_log(const protocol::core::Chain& chain);

  bool vouched_ = false;  // at the last step
  // Its last vote, and the end of the log that it held with it.
  EraTerm term_{};
  protocol::core::Length confirmed_ = 0;
  protocol::core::Length length_ = 0;
  std::array<std::uint64_t, protocol::core::Chain::kRoom> digests_{};  // by length
  std::optional<protocol::core::Term> abstained_in_;
  std::map<EraTerm, protocol::core::Term> followed_;  // out of each term, before that carry was confirmed
};

}  // namespace kestrel::deploy
