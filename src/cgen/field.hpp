// One signal as a member of a C structure: its type, and the code that moves it to and from a message.
//
// That code finds the message in `data`, and calls the functions of kHelpers.
#pragma once

#include <set>

#include "vehicle/signal.hpp"

namespace kestrel::cgen {

extern const std::string_view kHelpers;

class Field {
 public:
  explicit Field(const vehicle::Signal& signal);

  [[nodiscard]] std::string type() const;
  // What it holds, for a comment.
  [[nodiscard]] std::string description() const;
  // Expressions: its value for that raw one, and its value in the message.
  [[nodiscard]] std::string constant(vehicle::SignalValue raw) const;
  [[nodiscard]] std::string read() const;
  // Whether its raw value in the message is in one of these.
  [[nodiscard]] std::string is_in(const std::vector<vehicle::RawRange>& ranges) const;
  // Whether the expression `value` does not fit it; empty if all do. And the bits of one that fits.
  [[nodiscard]] std::string misfit(const std::string& value) const;
  [[nodiscard]] std::string pattern(const std::string& value) const;
  [[nodiscard]] std::string constant_pattern(vehicle::SignalValue raw) const;
  // The arguments that tell a helper where its bits are.
  [[nodiscard]] std::string place() const;

 private:
  enum class Kind : std::uint8_t {
    integer,  // a whole signal with a scale of 1, or the raw value of one that a double cannot hold
    scaled,   // any other integer, as a double
    real
  };

  [[nodiscard]] bool is_scaled() const { return signal_->scale != 1 || signal_->offset != 0; }
  [[nodiscard]] vehicle::RawRange type_range() const;
  [[nodiscard]] int type_bits() const;
  // Its initial value and its labels. Programs compare with those, so they are looked up and not worked out.
  [[nodiscard]] std::set<vehicle::SignalValue> named_raws() const;
  [[nodiscard]] std::string read_pattern() const;
  [[nodiscard]] std::string read_raw() const;
  [[nodiscard]] std::string scale(const std::string& raw) const;
  [[nodiscard]] std::string unscale(const std::string& value) const;

  const vehicle::Signal* signal_;
  Kind kind_ = Kind::integer;
  vehicle::SignalValue offset_ = 0;  // of an integer from its raw value
  vehicle::RawRange range_;          // of the raw value, plus that
};

}  // namespace kestrel::cgen
