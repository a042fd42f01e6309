// The streams that a node's replay has *chosen*. An ask has no room for them, so each computer remembers each
// node's. A page bears a digest of the choice that it was written for. An asker that finds another there
// tells its own, a word at a time, and asks again.
#pragma once

#include "protocol/core/codec/hash.hpp"
#include "protocol/core/memory.hpp"
#include "protocol/core/planned.hpp"

namespace kestrel::protocol::core {

inline constexpr std::size_t kStreamsInAWord = 32;
constexpr std::size_t words_in_a_choice(const Plan& plan) {
  return (plan.streams.size() + kStreamsInAWord - 1) / kStreamsInAWord;
}

// What an ask has in place of a position.
constexpr Position word_of_choice(std::size_t index, std::uint32_t bits) {
  return Position{index} << kStreamsInAWord | bits;
}

std::uint32_t digest_of_choice(const Plan& plan, auto is_chosen) {
  std::uint32_t digest = 0;
  for (StreamId stream = 0; stream < plan.streams.size(); ++stream)
    digest += is_chosen(stream) ? static_cast<std::uint32_t>(mix(plan.fingerprint, stream)) : 0;
  return digest;
}

// One node's.
struct Choice {
  std::span<const std::uint32_t> words;

  [[nodiscard]] bool has(StreamId stream) const {
    const std::size_t index = stream / kStreamsInAWord;
    return index < words.size() && (words[index] >> stream % kStreamsInAWord & 1) != 0;
  }
  [[nodiscard]] std::uint32_t digest(const Plan& plan) const {
    return digest_of_choice(plan, [this](StreamId stream) { return has(stream); });
  }
};

class Choices {
 public:
  Choices(const Plan& plan, Arena& arena)
      : size_(words_in_a_choice(plan)), words_(arena.take<std::uint32_t>(size_ * plan.nodes)) {}

  void on_word(NodeId node, Position word) {
    const Position index = word >> kStreamsInAWord;
    if (index < size_) words_[node * size_ + index] = static_cast<std::uint32_t>(word);
  }
  [[nodiscard]] Choice of(NodeId node) const { return {words_.subspan(node * size_, size_)}; }

 private:
  std::size_t size_;
  std::span<std::uint32_t> words_;
};

}  // namespace kestrel::protocol::core
