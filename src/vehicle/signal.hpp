// Named values inside a stream's bytes, laid out as in a DBC file.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <span>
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
  std::int64_t first = 0;
  std::int64_t last = 0;

  bool operator==(const RawRange&) const = default;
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
  double offset = 0;
  // For information only: many files state limits that their own values break.
  double minimum = 0;
  double maximum = 0;
  std::string unit{};
  double initial_raw = 0;                        // sent when a program gives no value
  std::map<std::int64_t, std::string> labels{};  // by raw value
  // If named, this signal is present only while that one is, with a raw value in `when`.
  std::string multiplexer{};
  std::vector<RawRange> when{};

  // Every value that it can take is a whole number, which 64 bits hold.
  [[nodiscard]] bool is_whole() const;
  [[nodiscard]] bool holds_raw(SignalValue raw) const;
  [[nodiscard]] SignalValue value_of(SignalValue raw) const;
  bool operator==(const Signal&) const = default;
};

struct Reading {
  const Signal* signal = nullptr;
  SignalValue value = 0;
};
using SignalValues = std::map<std::string, SignalValue, std::less<>>;

// Null if there is none.
const Signal* find_signal(std::span<const Signal> signals, std::string_view name);
// Why `signal`, one of `signals`, cannot be in a message of that many bytes, if so.
std::optional<std::string> signal_flaw(const Signal& signal, std::span<const Signal> signals, int bytes);

// The signals that are present in `data`, in the order of `signals`.
std::vector<Reading> decode(std::span<const Signal> signals, std::span<const std::uint8_t> data);
// Each value is rounded to the signal's nearest step. Throws std::invalid_argument, naming the signal, if it
// is unknown, does not fit, is not selected by its multiplexer or contradicts another on shared bits.
std::vector<std::uint8_t> encode(std::span<const Signal> signals, int bytes, const SignalValues& values);

}  // namespace kestrel::vehicle
