// One computer as the explorer sees it: the real kernel, its disk, and what its caller remembers.
#pragma once

#include <initializer_list>

#include "protocol/core/kernel/eras.hpp"

namespace kestrel::explorer {

using namespace protocol::core;

constexpr std::size_t hash_of(std::initializer_list<std::uint64_t> words) {
  std::size_t hash = 0;
  for (const std::uint64_t word : words) hash = hash * 1'000'003 + word;
  return hash;
}

struct Disk {
  Era era = 0;
  bool blank = true;  // until an era is written to it
  bool operator==(const Disk&) const = default;
};

struct Computer {
  Seat seat;
  Voter voter;
  Eras eras;  // refers to World's bench, where every step is taken
  RoundId open{};
  Disk disk{};
  Nonce life = 0;        // the nonce of its backings
  Nonce requests = 0;    // to join, in all its lives; the nonce of the last
  Era forgotten = 0;     // if its disk is lost or old: the era that it held
  bool emptied = false;  // and which of the two
  bool operator==(const Computer&) const = default;

  [[nodiscard]] bool harmed() const { return forgotten != 0; }
  [[nodiscard]] bool on_old_disk() const { return harmed() && !emptied; }
};

struct ComputerHash {
  std::size_t operator()(const Computer& computer) const {
    const Standing& standing = computer.eras.standing();
    const Promise promise = computer.voter.promised();
    const Proposal latest = computer.voter.latest().value_or(Proposal{});
    return hash_of({computer.open.era, computer.open.round, computer.disk.era, computer.life,
                    computer.requests, computer.forgotten, standing.era, standing.backs, standing.blank,
                    standing.unfit, promise.ballot, promise.voted.value_or(~0U), latest.ballot,
                    latest.value.names, latest.value.contents, computer.voter.votes(),
                    computer.voter.owner(0), computer.seat});
  }
};

}  // namespace kestrel::explorer
