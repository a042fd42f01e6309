// A state of the whole group. Nothing that was said is ever taken back, and anyone may hear it at any later
// time, again or never. That stands for every loss, delay, duplication and reordering.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "computer.hpp"

namespace kestrel::explorer {

inline constexpr int kMostSeats = 5;

// What a round decides, packed into the kernel's Value.
struct Batch {
  Seat author = 0;  // leads the next round
  Seat admitted = kNoSeat;
  std::uint8_t nonce = 0;   // of the request admitted
  bool superseded = false;  // a higher era had already decided something
  Era recorded = 0;         // by the computer admitted
};

// A message, or something that the explorer notes.
struct Fact {
  enum class Kind : std::uint8_t { standing, request, promise, proposal, vote, call, founding, decision };

  static constexpr int kKinds = static_cast<int>(Kind::decision) + 1;

  Kind kind = Kind::standing;
  Seat seat = 0;
  RoundId round{};
  Standing standing{};  // of a request, only the era and the nonce
  Promise promise{};
  Proposal proposal{};
  std::array<Nonce, kMostSeats> backings{};  // that a founder counted
  Era founded_before = 0;                    // the highest, when a call was made
  bool operator==(const Fact&) const = default;
};

struct FactHash {
  std::size_t operator()(const Fact& fact) const {
    return hash_of({static_cast<std::uint64_t>(fact.kind), fact.seat, fact.round.era, fact.round.round,
                    fact.standing.era, fact.standing.nonce, fact.promise.ballot, fact.proposal.ballot,
                    fact.proposal.value.names, fact.proposal.value.contents});
  }
};

// Gives each distinct item a number, counted from 0.
template <class Item, class Hash>
class Catalogue {
 public:
  std::uint32_t number(const Item& item) {
    const auto [entry, added] = numbers_.try_emplace(item, static_cast<std::uint32_t>(items_.size()));
    if (added) items_.push_back(&entry->first);
    return entry->second;
  }
  const Item& operator[](std::size_t number) const { return *items_[number]; }
  [[nodiscard]] std::size_t size() const { return items_.size(); }

 private:
  std::unordered_map<Item, std::uint32_t, Hash> numbers_;
  std::vector<const Item*> items_;
};

struct State {
  static constexpr std::size_t kMostFacts = 63;

  std::array<std::uint32_t, kMostSeats> computers{};
  std::array<std::uint16_t, kMostFacts> facts{};  // ascending
  std::uint8_t fact_count = 0;
  std::uint8_t disks_harmed = 0;  // ever
  bool operator==(const State&) const = default;
};

struct StateHash {
  std::size_t operator()(const State& state) const {
    const auto bytes = std::bit_cast<std::array<char, sizeof state>>(state);
    return std::hash<std::string_view>{}({bytes.data(), bytes.size()});
  }
};

}  // namespace kestrel::explorer
