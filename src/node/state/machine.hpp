// What a program supplies for a [[state]] of the vehicle file. Most use kestrel::Replicated. Freestanding.
#pragma once

#include "node/application.hpp"

namespace kestrel::node {

// The first four may read nothing but their arguments and the state, and change nothing but the state. They
// are also called while the replica is out of step, and the state then means nothing.
class Machine {
 public:
  // To the state before any input.
  virtual void reset() = 0;
  virtual void apply(Position position, const Entry& input, std::string_view stream) = 0;
  // Equal states must give equal bytes. Returns how many it needs, and writes none if they do not fit.
  [[nodiscard]] virtual std::size_t save(std::span<std::uint8_t> image) const = 0;
  // False if that is no image of such a state.
  [[nodiscard]] virtual bool load(ByteSpan image) = 0;

  // The state has every input up to that position, and gets each later one before on_deliver does.
  virtual void on_in_step(Position /*position*/) {}
  virtual void on_out_of_step() {}
  // Just before on_in_step: the state may lack accepted inputs, since `patience_ms` once ran out at that
  // position of the log.
  virtual void on_doubt(Position /*from*/) {}

#ifndef KESTREL_FIRMWARE
  // Loads the image that it has just saved into a new state, and saves that, as `save` does. None if it
  // cannot load it.
  [[nodiscard]] virtual std::optional<std::size_t> save_again(ByteSpan image, std::span<std::uint8_t> again) {
    reset();
    return load(image) ? std::optional(save(again)) : std::nullopt;
  }
  [[nodiscard]] virtual bool is_stand_in() const { return false; }
#endif

  [[nodiscard]] bool is_in_step() const { return in_step_; }

 protected:
  ~Machine() = default;

 private:
  friend class Keeper;

  bool in_step_ = false;
};

}  // namespace kestrel::node
