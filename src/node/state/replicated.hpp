// A replicated state that is a C++ value. docs/state.md is its manual. Freestanding.
#pragma once

#include <cstring>
#include <memory>
#include <type_traits>

#include "node/state/machine.hpp"

namespace kestrel {
namespace node {

// Equal values of a type with a union or a pointer in it can have other bytes. GCC makes any other type from
// bytes in a constant expression.
#ifdef __clang__
template <class State>
concept HasLooseBytes = false;
#else
template <class State, bool kFromBytes>
constexpr bool make_constant() {
  [[maybe_unused]] const State made =
      kFromBytes ? std::bit_cast<State>(std::array<char, sizeof(State)>{}) : State();
  return true;
}
template <class State, bool kFromBytes>
concept IsConstant = requires {
  typename std::bool_constant<make_constant<State, kFromBytes>()>;
};
template <class State>
concept HasLooseBytes =
    std::is_trivially_copyable_v<State> && IsConstant<State, false> && !IsConstant<State, true>;
#endif

}  // namespace node

// One state of a program that has several. `State` has
//
//   void apply(node::Position, const node::Entry&);  // which may also take the stream's name
//
// and is either a plain struct without pointers or unions, or has `save` and `load` as node::Machine has.
template <class State>
class StateMachine : public node::Machine {
  static constexpr bool kSavesItself = requires { &State::save; };
  static_assert(kSavesItself || std::is_trivially_copyable_v<State>, "give this State `save` and `load`");
  static_assert(kSavesItself || !node::HasLooseBytes<State>,
                "give this State `save` and `load`: it holds a pointer or a union, as std::optional and "
                "std::variant do, so equal states may have other bytes");

 public:
  // Null unless this replica is in step.
  [[nodiscard]] const State* state() const { return is_in_step() ? &state_ : nullptr; }

 private:
  void reset() final {
    std::destroy_at(&state_);
    std::construct_at(&state_);
  }
  void apply(node::Position position, const node::Entry& input, std::string_view stream) final {
    if constexpr (requires { state_.apply(position, input, stream); }) {
      state_.apply(position, input, stream);
    } else {
      state_.apply(position, input);
    }
  }
  [[nodiscard]] std::size_t save(std::span<std::uint8_t> image) const final {
    if constexpr (kSavesItself) {
      return state_.save(image);
    } else {
#if __has_builtin(__builtin_clear_padding)
      __builtin_clear_padding(&state_);
#endif
      if (sizeof state_ <= image.size()) std::memcpy(image.data(), &state_, sizeof state_);
      return sizeof state_;
    }
  }
  [[nodiscard]] bool load(ByteSpan image) final {
    if constexpr (kSavesItself) {
      reset();
      return state_.load(image);
    } else {
      if (image.size() == sizeof state_) std::memcpy(&state_, image.data(), sizeof state_);
      return image.size() == sizeof state_;
    }
  }
#ifndef KESTREL_FIRMWARE
  // The program may hold pointers into its own.
  [[nodiscard]] std::optional<std::size_t> save_again(ByteSpan image, std::span<std::uint8_t> again) final {
    if constexpr (kSavesItself) {
      const auto fresh = std::make_unique<State>();
      return fresh->load(image) ? std::optional<std::size_t>(fresh->save(again)) : std::nullopt;
    } else {
      return save(again);
    }
  }
#endif

  mutable State state_{};
};

// A program that is a replica of the [[state]] of that name.
template <class State>
class Replicated : public node::Application, public StateMachine<State> {
 public:
  // The name must outlive it.
  explicit Replicated(std::string_view name) : name_(name) {}

#ifndef KESTREL_FIRMWARE
  [[nodiscard]] node::Machine* machine(std::string_view name) override {
    return name == name_ ? this : nullptr;
  }
#endif

 private:
  [[maybe_unused]] std::string_view name_;
};

}  // namespace kestrel
