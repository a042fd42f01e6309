// The state of a replica that names no program. It has the declared size, and depends on every input and
// their order.
#pragma once

#include <vector>

#include "node/state/machine.hpp"
#include "vehicle/random.hpp"

namespace kestrel::node {

class StandInMachine final : public Machine {
 public:
  explicit StandInMachine(std::size_t bytes) : state_(bytes) {}

 private:
  void reset() override { std::ranges::fill(state_, 0); }
  // The first bytes are a running hash, which also chooses one of the others to change.
  void apply(Position position, const Entry& input, std::string_view /*stream*/) override {
    const auto head = std::span(state_).first(std::min<std::size_t>(state_.size(), sizeof(std::uint64_t)));
    const auto hash = vehicle::Random(std::bit_cast<std::uint64_t>(can::first_eight(head)),
                                      std::bit_cast<std::uint64_t>(input.data), position)
                          .next();
    state_[hash % state_.size()] += static_cast<std::uint8_t>(hash >> 56);
    std::copy_n(std::bit_cast<can::Bytes>(hash).begin(), head.size(), head.begin());
  }
  [[nodiscard]] std::size_t save(std::span<std::uint8_t> image) const override {
    std::ranges::copy(state_, image.begin());
    return state_.size();
  }
  [[nodiscard]] bool load(ByteSpan image) override {
    reset();
    std::ranges::copy(image, state_.begin());
    return true;
  }
  [[nodiscard]] bool is_stand_in() const override { return true; }

  std::vector<std::uint8_t> state_;
};

}  // namespace kestrel::node
