#include "protocol/core/services/snapshot.hpp"

#include "protocol/core/log/parcel.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kRemovalBits = 8;

// The fields before the counters, listed once for sizing, writing and reading. `field` takes a value and its
// width, and returns it.
template <class Field>
void each_field(const Plan& plan, Tip& tip, Field field) {
  const auto pass = [&]<class Number>(Number& value, int bits) {
    value = static_cast<Number>(field(value, bits));
  };
  pass(tip.id.era, kEraBits);
  pass(tip.id.round, kRoundBits);
  // An older removal voids no request that would still be valid.
  static_assert(Join::kRoundsValid < 1 << kRemovalBits);
  tip.last_removal =
      tip.id.round - field(std::min(tip.id.round - tip.last_removal, Join::kRoundsValid), kRemovalBits);
  pass(tip.view, plan.nodes);
  pass(tip.leader, 4);
  tip.position = era_base(tip.id.era) + field(tip.position - era_base(tip.id.era), kEraShift);
  pass(tip.clock_term, kClockTermBits);
  pass(tip.digest, 64);
}

int counter_bits(const ChannelPlan& channel) { return std::bit_width(2U * channel.window); }

// As a BitReader reads it.
void put_bits(std::span<Word> words, std::size_t& at, Word value, int bits) {
  const Word field = low_bits(value, bits);
  const std::size_t used = at % 64;
  words[at / 64] |= field << used;
  if (used + bits > 64) words[at / 64 + 1] |= field >> (64 - used);
  at += bits;
}

Word checksum(const Plan& plan, std::span<const Word> words) {
  Word sum = plan.fingerprint;
  for (const Word word : words.first(words.size() - 1)) sum = hash(sum, word);
  return sum;
}

// XORed onto the words, so that their many zeros cost no stuff bits.
constexpr Word mask(std::size_t index) { return mix(0x736E6170U, index); }

}  // namespace

std::size_t Snapshot::size(const Plan& plan) {
  std::size_t bits = 0;
  Tip tip;
  each_field(plan, tip, [&](Word value, int width) { return bits += width, value; });
  for (const ChannelPlan& channel : plan.channels) bits += counter_bits(channel);
  return (bits + 63) / 64 + 1;
}

void Snapshot::write(const Plan& plan, Tip tip, const Pool& pool, std::span<Word> words) {
  std::ranges::fill(words, 0);
  std::size_t at = 0;
  each_field(plan, tip, [&](Word value, int width) { return put_bits(words, at, value, width), value; });
  for (Rank rank = 0; rank < plan.channels.size(); ++rank)
    put_bits(words, at, pool.next(rank), counter_bits(plan.channels[rank]));
  words.back() = checksum(plan, words);
  for (std::size_t i = 0; i < words.size(); ++i) words[i] ^= mask(i);
}

SnapshotReceiver::SnapshotReceiver(const Plan& plan, Arena& arena) : plan_(plan) {
  for (Bus& bus : buses_)
    bus = {arena.take<Word>(Snapshot::size(plan)), arena.take<bool>(Snapshot::size(plan))};
}

bool SnapshotReceiver::is_news(const Header& header, BusId bus) const {
  const auto id = decode<Snapshot::Id>(header.fields);
  const Bus& held = buses_[bus];
  return id.index < held.words.size() && (id.serial != held.serial || !held.have[id.index]);
}

std::optional<Tip> SnapshotReceiver::on_frame(const Header& header, const can::Event& event) {
  Bus& bus = buses_[event.bus];
  const auto id = decode<Snapshot::Id>(header.fields);
  if (id.index >= bus.words.size()) return std::nullopt;
  if (std::exchange(bus.serial, id.serial) != id.serial) std::ranges::fill(bus.have, false);
  bus.words[id.index] = word_of(event.frame.data) ^ mask(id.index);
  bus.have[id.index] = true;
  if (!whole(event.bus) || bus.words.back() != checksum(plan_, bus.words)) return std::nullopt;
  completed_ = event.bus;
  Tip tip;
  BitReader bits(bus.words);
  each_field(plan_, tip, [&](Word /*value*/, int width) { return bits.get(width); });
  return tip;
}

void SnapshotReceiver::install(Pool& pool) const {
  Tip tip;
  BitReader bits(buses_[completed_].words);
  each_field(plan_, tip, [&](Word /*value*/, int width) { return bits.get(width); });
  for (Rank rank = 0; rank < plan_.channels.size(); ++rank)
    pool.install(rank, static_cast<int>(bits.get(counter_bits(plan_.channels[rank]))));
}

}  // namespace kestrel::protocol::core
