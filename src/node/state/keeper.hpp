// Everything that happens to one replica's state passes through here. Freestanding.
#pragma once

#include "node/state/checkpoint.hpp"
#include "node/state/machine.hpp"
#include "node/whose_code.hpp"

namespace kestrel::node {

// For the simulator, whose checker works out from these which inputs a state includes.
class StateWitness {
 public:
  virtual void on_reset() = 0;
  virtual void on_applied(Position position) = 0;
  virtual void on_saved(const Image& image) = 0;
  virtual void on_loaded(const Image& image) = 0;
  virtual void on_in_step(Position position, Position doubt) = 0;
  virtual void on_out_of_step() = 0;

 protected:
  ~StateWitness() = default;
};

class Keeper {
 public:
  Keeper(const vehicle::Vehicle& vehicle, const vehicle::State& state, std::span<std::uint8_t> room)
      : vehicle_(vehicle), state_(state), image_(state, room) {}

  void attach(Machine& machine, StateWitness* witness) {
    machine_.target = &machine;
    witness_ = witness;
  }

  void reset() {
    doubt_ = kNowhere;
    if (witness_ != nullptr) witness_->on_reset();
    machine_.call<&Machine::reset>();
  }
  void apply(Position position, Entry input) {
    input.late = input.copy = false;  // they differ from node to node
    if (witness_ != nullptr) witness_->on_applied(position);
    machine_.call<&Machine::apply>(position, input, vehicle_.streams[input.stream].name);
  }
  // Returns how many bytes the state needs. If those do not fit, it has no image.
  std::size_t save() {
    const std::size_t size = machine_.call<&Machine::save>(image_.room());
    if (size > image_.room().size()) return size;
    image_.seal(size, doubt_, maker());
    prove();
    if (witness_ != nullptr) witness_->on_saved(image_);
    return size;
  }
  void load() {
    if (image_.maker() != Maker::untold && image_.maker() != maker())
      fail("needs a new name: a program and a stand-in cannot share a checkpoint");
    doubt_ = image_.doubt();
    if (witness_ != nullptr) witness_->on_loaded(image_);
    if (!machine_.call<&Machine::load>(image_.bytes()))
      fail("needs a new name for a new layout: the program cannot load its checkpoint, of size ",
           image_.bytes().size());
  }
  // It may lack accepted inputs from there on.
  void doubt(Position from) { doubt_ = std::min(doubt_, from); }

  void enter_step(Position position) {
    machine_.target->in_step_ = true;
    if (witness_ != nullptr) witness_->on_in_step(position, doubt_);
    if (doubt_ != kNowhere) machine_.call<&Machine::on_doubt>(doubt_);
    machine_.call<&Machine::on_in_step>(position);
  }
  void leave_step() {
    if (!std::exchange(machine_.target->in_step_, false)) return;
    if (witness_ != nullptr) witness_->on_out_of_step();
    machine_.call<&Machine::on_out_of_step>();
  }

  [[nodiscard]] bool in_step() const { return machine_.target->is_in_step(); }
  [[nodiscard]] bool has_witness() const { return witness_ != nullptr; }
  [[nodiscard]] Image& image() { return image_; }
  [[nodiscard]] const vehicle::State& state() const { return state_; }
  [[nodiscard]] const vehicle::Vehicle& vehicle() const { return vehicle_; }

 private:
#ifdef KESTREL_FIRMWARE
  [[nodiscard]] static Maker maker() { return Maker::program; }
  static void prove() {}
#else
  [[nodiscard]] Maker maker() const { return machine_->is_stand_in() ? Maker::stand_in : Maker::program; }
  // Otherwise a faulty `load` would show only after a fault, and alike at all replicas.
  void prove() {
    again_.resize(image_.room().size());
    const auto size = machine_.call<&Machine::save_again>(image_.bytes(), std::span(again_));
    if (size != image_.bytes().size() || !std::ranges::equal(image_.bytes(), std::span(again_).first(*size)))
      fail("cannot be restored: a new state that loads its image saves another");
  }
#endif
  [[noreturn]] void fail([[maybe_unused]] const char* why, [[maybe_unused]] auto... bytes) const {
#ifdef KESTREL_FIRMWARE
    __builtin_trap();
#else
    throw std::runtime_error((("the state " + state_.name + " " + why) + ... + std::to_string(bytes)));
#endif
  }

  const vehicle::Vehicle& vehicle_;
  const vehicle::State& state_;
  Image image_;
  Into<Code::programs, Machine> machine_;
  StateWitness* witness_ = nullptr;
  Position doubt_ = kNowhere;
#ifndef KESTREL_FIRMWARE
  std::vector<std::uint8_t> again_;
#endif
};

}  // namespace kestrel::node
