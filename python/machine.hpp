// A kestrel.StateMachine, as the node sees it.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <kestrel.hpp>

#include "callback.hpp"

namespace kestrel::python {

class Machine final : public node::Machine {
 public:
  using MakeMessage = std::function<pybind11::object(node::Position, const node::Entry&)>;

  // `on_call` precedes each call that may change the program.
  Machine(pybind11::object target, MakeMessage make_message, std::function<void()> on_call)
      : target_(std::move(target)), make_message_(std::move(make_message)), on_call_(std::move(on_call)) {}

 private:
  void reset() override { apply_ = target_.attr("_reset")(); }
  void apply(node::Position position, const node::Entry& input, std::string_view /*stream*/) override {
    require_that_it_ran("apply", apply_(make_message_(position, input)));
  }
  [[nodiscard]] std::size_t save(std::span<std::uint8_t> image) const override {
    return copy(target_.attr("_save")(), image);
  }
  [[nodiscard]] bool load(ByteSpan image) override {
    apply_ = target_.attr("_load")(bytes_of(image));
    return true;
  }
  [[nodiscard]] std::optional<std::size_t> save_again(ByteSpan image,
                                                      std::span<std::uint8_t> again) override {
    return copy(target_.attr("_save_again")(bytes_of(image)), again);
  }
  void on_in_step(node::Position position) override { call("on_in_step", position); }
  void on_out_of_step() override { call("on_out_of_step"); }
  void on_doubt(node::Position from) override { call("on_doubt", from); }

  static pybind11::bytes bytes_of(ByteSpan image) {
    return {reinterpret_cast<const char*>(image.data()), image.size()};
  }
  static std::size_t copy(const pybind11::bytes& saved, std::span<std::uint8_t> image) {
    const std::string_view bytes = saved;
    if (bytes.size() <= image.size()) std::ranges::copy(bytes, image.begin());
    return bytes.size();
  }
  void call(const char* method, auto... arguments) {
    on_call_();
    target_.attr("_in_step") = is_in_step();
    require_that_it_ran(method, target_.attr(method)(arguments...));
  }

  pybind11::object target_;
  pybind11::object apply_;  // of the state
  MakeMessage make_message_;
  std::function<void()> on_call_;
};

}  // namespace kestrel::python
