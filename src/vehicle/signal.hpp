// Named values inside a stream's bytes, laid out as in a DBC file.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel::vehicle {

// Wide enough for a 64-bit signal to keep every bit.
using SignalValue = long double;
static_assert(std::numeric_limits<SignalValue>::digits >= 64);

inline constexpr int kMaxSignalBits = 64;
inline constexpr std::size_t kMaxSignals = 4096;  // of one stream

enum class ByteOrder : std::uint8_t { little, big };
enum class SignalType : std::uint8_t { unsigned_integer, signed_integer, ieee_float };

struct RawRange {
  SignalValue first = 0;
  SignalValue last = 0;

  bool operator==(const RawRange&) const = default;
};

// value = (raw * scale + offset) / power. A scale of 0.1 means a tenth, not the double nearest to it, so that
// 401 * 0.1 - 40 is 0.1.
struct Scaling {
  SignalValue scale;
  SignalValue offset;
  SignalValue power = 1;
  int decimals = 0;
};

// value = raw * scale + offset
struct Signal {
  std::string name;
  // Bit 0 is the lowest of byte 0. This is the lowest bit if little-endian, and the highest if big-endian.
  int start_bit = 0;
  int bits = 0;
  ByteOrder byte_order = ByteOrder::little;
  SignalType type = SignalType::unsigned_integer;
  double scale = 1;
  SignalValue offset = 0;
  // For information only: many files state limits that their own values break.
  SignalValue minimum = 0;
  SignalValue maximum = 0;
  std::string unit{};
  SignalValue initial_raw = 0;                  // sent when a program gives no value
  std::map<SignalValue, std::string> labels{};  // by raw value
  // If named, this signal is present only while that one is, with a raw value in `when`.
  std::string multiplexer{};
  std::vector<RawRange> when{};

  // Every value that it can take is a whole number, which 64 bits hold.
  [[nodiscard]] bool is_whole() const;
  // A whole raw value, with steps so fine that a double might not tell two of its values apart.
  [[nodiscard]] bool is_wide() const;
  // Where in the message its least significant bit is.
  [[nodiscard]] int lowest_bit() const;
  [[nodiscard]] Scaling scaling() const;
  [[nodiscard]] RawRange raw_range() const;
  [[nodiscard]] bool holds_raw(SignalValue raw) const;
  // Files often give a signed signal's raw value as its bit pattern, such as 255 for -1.
  [[nodiscard]] SignalValue signed_raw(SignalValue written) const;
  [[nodiscard]] SignalValue value_of(SignalValue raw) const;
  // That value in decimal, with every digit if the signal is wide.
  [[nodiscard]] std::string text_of(SignalValue raw) const;
  // The bits of a raw value.
  [[nodiscard]] std::uint64_t pattern_of(SignalValue raw) const;
  // From this share of a step on, a value rounds away from raw 0. It is just under a half, since a tie such
  // as 0.15 in steps of 0.1 would otherwise go by the error of each language's sums.
  [[nodiscard]] SignalValue half_step() const;
  // Of the nearest step, which it may not hold.
  [[nodiscard]] SignalValue nearest_raw(SignalValue value) const;
  // Likewise, but it then throws misfit().
  [[nodiscard]] SignalValue raw_of(SignalValue value) const;
  [[nodiscard]] std::optional<SignalValue> raw_of_label(std::string_view label) const;
  [[nodiscard]] std::invalid_argument misfit(std::string_view value) const;
  bool operator==(const Signal&) const = default;
};

struct Reading {
  const Signal* signal = nullptr;
  SignalValue value = 0;
};
using SignalValues = std::map<std::string, SignalValue, std::less<>>;

// Nothing unless the whole text is a whole number that 64 bits hold, signed or not.
std::optional<SignalValue> parse_raw(std::string_view text);
// That, however it is spelt, or else the nearest double, if finite.
std::optional<SignalValue> parse_number(std::string_view text);
// What parse_number reads back.
std::string number_text(SignalValue number);

// Applies signed_raw to every label and `when`.
void sign_bit_patterns(std::span<Signal> signals);
// Null if there is none.
const Signal* find_signal(std::span<const Signal> signals, std::string_view name);
// Why `signal`, one of `signals`, cannot be in a message of that many bytes, if so.
std::optional<std::string> signal_flaw(const Signal& signal, std::span<const Signal> signals, int bytes);

// The signals that are present in `data`, in the order of `signals`.
std::vector<Reading> decode(std::span<const Signal> signals, std::span<const std::uint8_t> data);
// Each value is rounded to the signal's nearest step. Throws std::invalid_argument, naming the signal, if it
// is unknown, does not fit, is not selected by its multiplexer or contradicts another on shared bits.
std::vector<std::uint8_t> encode(std::span<const Signal> signals, int bytes, const SignalValues& values);
// "cycle = 7, angle = 0.25 rad", with at most that many signals. Empty if there are none.
std::string signals_text(std::span<const Signal> signals, std::span<const std::uint8_t> data,
                         std::size_t most = kMaxSignals);
// As decode and encode, with raw values, which keep every bit whatever the scale.
std::vector<Reading> decode_raw(std::span<const Signal> signals, std::span<const std::uint8_t> data);
std::vector<std::uint8_t> encode_raw(std::span<const Signal> signals, int bytes, const SignalValues& raws);

}  // namespace kestrel::vehicle
