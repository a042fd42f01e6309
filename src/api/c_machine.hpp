// A C program's kestrel_state, as the node sees it.
#pragma once

#include <cstring>
#include <functional>

#include "c_vehicle.hpp"
#include "node/state/machine.hpp"

namespace kestrel::api {

class CMachine final : public node::Machine {
 public:
  using Tell = std::function<void(kestrel_event_kind, node::Position)>;

  // Throws std::invalid_argument if the state does not fit.
  CMachine(const kestrel_state& given, const vehicle::State& declared, const CVehicle& vehicle, Tell tell)
      : given_(given),
        declared_(declared),
        vehicle_(vehicle),
        tell_(std::move(tell)),
        first_(declared.bytes) {
    const std::size_t size = save(first_);
    if (size > first_.size())
      throw std::invalid_argument("the state needs more than the `bytes` of its [[state]]: " +
                                  std::to_string(size));
    first_.resize(size);
  }

  [[nodiscard]] std::string_view name() const { return declared_.name; }

 private:
  void reset() override {
    // There is no new state to load into, so a member that `load` forgets would keep its value unseen.
    std::vector<std::uint8_t> again(declared_.bytes);
    if (!load(first_) || save(again) != first_.size() ||
        !std::equal(first_.begin(), first_.end(), again.begin()))
      throw std::runtime_error(
          "the state " + declared_.name +
          " cannot be restored: it is not as it was at first after loading its first image");
  }
  void apply(node::Position position, const node::Entry& input, std::string_view /*stream*/) override {
    event_.position = position;
    event_.stream = vehicle_.number_of(input.stream);
    event_.size = input.bytes().size();
    std::ranges::copy(input.bytes(), event_.data);
    given_.apply(given_.data, &event_);
    std::fill_n(event_.data, event_.size,
                0);  // so that what lies past the next one is alike at every replica
  }
  [[nodiscard]] std::size_t save(std::span<std::uint8_t> image) const override {
    if (given_.save != nullptr) return given_.save(given_.data, image.data(), image.size());
    if (given_.size <= image.size()) std::memcpy(image.data(), given_.data, given_.size);
    return given_.size;
  }
  [[nodiscard]] bool load(ByteSpan image) override {
    if (given_.load != nullptr) return given_.load(given_.data, image.data(), image.size());
    if (image.size() == given_.size) std::memcpy(given_.data, image.data(), given_.size);
    return image.size() == given_.size;
  }
  void on_in_step(node::Position position) override { tell_(KESTREL_EVENT_IN_STEP, position); }
  void on_out_of_step() override { tell_(KESTREL_EVENT_OUT_OF_STEP, 0); }
  void on_doubt(node::Position from) override { tell_(KESTREL_EVENT_DOUBT, from); }

  kestrel_state given_;
  const vehicle::State& declared_;
  const CVehicle& vehicle_;
  Tell tell_;
  std::vector<std::uint8_t> first_;  // the image before any input
  kestrel_event event_{};            // a message
};

}  // namespace kestrel::api
