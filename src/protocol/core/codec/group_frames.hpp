// The frames by which nodes join, and computers found an era.
#pragma once

#include "protocol/core/codec/header.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/kernel/eras.hpp"

namespace kestrel::protocol::core {

inline constexpr int kNonceBits = 19;
inline constexpr int kBackingNonceBits = 16;

// It is ordered like a message, so the round that admits a node covers its nonce.
struct Join {
  bool ready = false;  // to be admitted. A node that is still in the view asks to be removed first.
  Nonce nonce = 0;
  std::uint32_t stamp = 0;  // the round after which it was made
  Era era = 0;              // the highest that a computer has recorded
  constexpr void each(auto field) {
    field(ready, 1), field(nonce, kNonceBits), field(stamp, kStampBits), field(era, kEraBits);
  }

  // The nonce whitens the other fields, so that another nonce gives an unrelated frame.
  static constexpr Word whiten(Word word, bool computer) {
    constexpr int kPlainBits = 1 + kNonceBits;
    return low_bits(word ^ hash(0, low_bits(word, kPlainBits)) << kPlainBits, 8 * size(computer));
  }
  // Computers relay it. An old one and a new one can so meet on a bus, and must not share an identifier.
  static can::Frame frame(const Plan& plan, NodeId node, Word word) {
    const auto fields = static_cast<std::uint32_t>(low_bits(hash(0, word), kFieldBits));
    return make_frame(plan, {Kind::join, node, fields, true}, word, plan.channels[plan.member(node)].size);
  }
  static constexpr Join read(Word word, int size) {
    return decode<Join>(whiten(word, size == Join::size(true)));
  }

  static constexpr int kStampBits = 20;
  static constexpr RoundNo kRoundsValid = 128;
  static constexpr int size(bool computer) { return computer ? 8 : 5; }
  static constexpr std::uint32_t stamp_of(RoundId id) {
    return static_cast<std::uint32_t>(low_bits(hash(0, id.era) + id.round, kStampBits));
  }
  [[nodiscard]] constexpr RoundNo age(const Tip& tip) const {
    return low_bits(stamp_of(tip.id) - stamp, kStampBits);
  }
  // A replay must not admit a node that does not know it was removed, so every removal voids earlier
  // requests.
  [[nodiscard]] constexpr bool admits(const Tip& tip) const {
    return ready && age(tip) <= std::min(tip.id.round - tip.last_removal, kRoundsValid);
  }
};

// Its `seal` becomes a hash of the plan, the header and its other fields.
can::Frame sealed_frame(const Plan& plan, const Header& header, auto fields) {
  fields.seal = 0;
  fields.seal = static_cast<std::uint32_t>(
      hash(plan.fingerprint, header.kind, header.owner, header.fields, encode(fields)));
  return make_frame(plan, header, encode(fields), sizeof(Word));
}

struct Hello {
  Standing standing;
  enum class Stance : std::uint8_t {
    waits,
    votes,           // in the era that it last followed
    resigned,        // it has found that no era up to its own number can go on
    follows_a_call,  // for the era of that number, which may since have been founded
    stranded,        // it votes, but hears too few others who do, and has given up its membership
  };
  Stance stance = Stance::waits;
  bool sure = false;  // that no group has another plan
  int count = 0;      // so that no two in a row are the same
  std::uint32_t seal = 0;
  constexpr void each(auto field) {
    field(standing.era, kEraBits), field(standing.nonce, kBackingNonceBits), field(standing.backs, 1),
        field(standing.blank, 1), field(standing.unfit, 1), field(stance, 3), field(sure, 1), field(count, 1),
        field(seal, 16);
  }

  bool operator==(const Hello&) const = default;
  [[nodiscard]] bool votes() const { return stance == Stance::votes || stance == Stance::stranded; }
  [[nodiscard]] bool strands(Era era) const { return stance == Stance::stranded && era <= standing.era; }
  [[nodiscard]] bool ends(Era era) const {
    return stance == Stance::resigned ? era <= standing.era
                                      : stance == Stance::follows_a_call && era < standing.era;
  }

  // The identifier holds `standing.call`.
  [[nodiscard]] can::Frame frame(const Plan& plan, Seat seat) const {
    return sealed_frame(plan, {Kind::hello, seat, standing.call, true}, *this);
  }
  static std::optional<Hello> read(const Plan& plan, const Header& header, const can::Frame& frame) {
    auto hello = decode<Hello>(word_of(frame.data));
    hello.standing.call = header.fields;
    return hello.frame(plan, header.owner) == frame ? std::optional(hello) : std::nullopt;
  }
};

// "This era has been founded, and its founder counted that seat's backing with this nonce." There is one for
// each seat, and any of them gives a node the era's first state.
struct Founding {
  Era era = 0;
  Nonce call = 0;
  Seat seat = 0;
  bool counted = false;
  Nonce backing = 0;
  std::uint32_t seal = 0;
  constexpr void each(auto field) {
    field(era, kEraBits), field(seat, 4), field(counted, 1), field(backing, kBackingNonceBits),
        field(seal, 19);
  }

  [[nodiscard]] Tip tip(const Plan& plan) const {
    return {{era, 0}, hash(plan.fingerprint, era, call), era_base(era), 0, founder_of(era, plan.seats())};
  }
  // The identifier holds `call`. Any computer may repeat it.
  [[nodiscard]] can::Frame frame(const Plan& plan, Seat sender) const {
    return sealed_frame(plan, {Kind::founding, sender, call, true}, *this);
  }
  static std::optional<Founding> read(const Plan& plan, const Header& header, const can::Frame& frame) {
    auto founding = decode<Founding>(word_of(frame.data));
    founding.call = header.fields;
    const bool sound = founding.seat < plan.seats() && founding.frame(plan, header.owner) == frame;
    return sound ? std::optional(founding) : std::nullopt;
  }
};
using Foundings = std::array<Founding, kMaxSeats>;  // by seat

// A poll or a vouch names a set of nodes: a byte for each, or a bit for each if that is no longer.
inline can::Frame roll_frame(const Plan& plan, Header header, NodeSet nodes) {
  const int count = std::popcount(nodes);
  if (count >= int{sizeof(NodeSet)}) return make_frame(plan, header, nodes, sizeof(NodeSet));
  Word list = 0;
  for_each_node(nodes, [&](NodeId node) { list = list << 8 | node; });
  return make_frame(plan, header, list, count);
}

constexpr NodeSet named_in(const can::Frame& roll) {
  if (roll.dlc == sizeof(NodeSet)) return word_of(roll.data);
  NodeSet nodes = 0;
  for (int index = 0; index < roll.dlc; ++index) nodes |= only(roll.data[index] % kMaxNodes);
  return nodes;
}

}  // namespace kestrel::protocol::core
