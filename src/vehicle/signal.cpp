#include "vehicle/signal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <stdexcept>
#include <utility>

namespace kestrel::vehicle {
namespace {

using Data = std::span<const std::uint8_t>;

constexpr int kDeepestMultiplexing = 16;

// Where in the message the signal has its bit of weight 2^index.
int place_of(const Signal& signal, int index) {
  if (signal.byte_order == ByteOrder::little) return signal.start_bit + index;
  // Flipping the low three bits numbers each byte from its top, and then the signal's bits are consecutive.
  return ((signal.start_bit ^ 7) + signal.bits - 1 - index) ^ 7;
}

int bytes_needed(const Signal& signal) {
  return std::max(place_of(signal, 0), place_of(signal, signal.bits - 1)) / 8 + 1;
}

SignalValue raw_count(const Signal& signal) { return std::ldexp(SignalValue{1}, signal.bits); }

SignalValue lowest_raw(const Signal& signal) {
  if (signal.type != SignalType::ieee_float)
    return signal.type == SignalType::signed_integer ? -raw_count(signal) / 2 : 0;
  return signal.bits == 32 ? std::numeric_limits<float>::lowest() : std::numeric_limits<double>::lowest();
}

SignalValue highest_raw(const Signal& signal) {
  return signal.type == SignalType::ieee_float ? -lowest_raw(signal)
                                               : lowest_raw(signal) + raw_count(signal) - 1;
}

SignalValue read_raw(const Signal& signal, Data data) {
  std::uint64_t pattern = 0;
  for (int index = 0; index < signal.bits; ++index) {
    const int place = place_of(signal, index);
    pattern |= std::uint64_t{(data[place / 8] >> place % 8) & 1U} << index;
  }
  if (signal.type == SignalType::ieee_float) {
    return signal.bits == 32 ? std::bit_cast<float>(static_cast<std::uint32_t>(pattern))
                             : std::bit_cast<double>(pattern);
  }
  const auto raw = static_cast<SignalValue>(pattern);
  return raw > highest_raw(signal) ? raw - raw_count(signal) : raw;
}

std::uint64_t pattern_of(const Signal& signal, SignalValue raw) {
  if (signal.type != SignalType::ieee_float)
    return static_cast<std::uint64_t>(raw < 0 ? raw + raw_count(signal) : raw);
  return signal.bits == 32 ? std::bit_cast<std::uint32_t>(static_cast<float>(raw))
                           : std::bit_cast<std::uint64_t>(static_cast<double>(raw));
}

// `raw_of` gives a multiplexer's raw value.
bool is_present(const Signal& signal, std::span<const Signal> signals, const auto& raw_of) {
  for (const Signal* inner = &signal; !inner->multiplexer.empty();) {
    const Signal& outer = *find_signal(signals, inner->multiplexer);
    const SignalValue raw = raw_of(outer);
    const auto holds = [&](const RawRange& range) { return raw >= range.first && raw <= range.last; };
    if (std::ranges::none_of(inner->when, holds)) return false;
    inner = &outer;
  }
  return true;
}

std::optional<std::string> multiplexing_flaw(const Signal& signal, std::span<const Signal> signals) {
  if (signal.multiplexer.empty() != signal.when.empty()) return "multiplexer and when go together";
  int depth = 0;
  for (const Signal* inner = &signal; !inner->multiplexer.empty();) {
    const Signal* outer = find_signal(signals, inner->multiplexer);
    if (outer == nullptr) return fmt::format("its multiplexer {} is missing", inner->multiplexer);
    if (++depth > kDeepestMultiplexing)
      return fmt::format("its multiplexers form a loop, or are more than {} deep", kDeepestMultiplexing);
    inner = outer;
  }
  return std::nullopt;
}

SignalValue raw_for(const Signal& signal, SignalValue value) {
  SignalValue raw = (value - signal.offset) / signal.scale;
  if (signal.type != SignalType::ieee_float) raw = std::round(raw);
  if (signal.holds_raw(raw)) return raw;
  const auto [low, high] =
      std::minmax({signal.value_of(lowest_raw(signal)), signal.value_of(highest_raw(signal))});
  throw std::invalid_argument(fmt::format("signal {} holds {} to {}, not {}", signal.name,
                                          static_cast<double>(low), static_cast<double>(high),
                                          static_cast<double>(value)));
}

// A message being filled in, which knows the signal that took each bit.
class Packer {
 public:
  explicit Packer(int bytes) : data_(bytes), owners_(8 * data_.size()) {}

  [[nodiscard]] bool has_room(const Signal& signal) const {
    for (int index = 0; index < signal.bits; ++index) {
      if (owners_[place_of(signal, index)] != nullptr) return false;
    }
    return true;
  }

  void put(const Signal& signal, SignalValue raw) {
    const std::uint64_t pattern = pattern_of(signal, raw);
    for (int index = 0; index < signal.bits; ++index) {
      const int place = place_of(signal, index);
      const bool bit = ((pattern >> index) & 1U) != 0;
      if (owners_[place] != nullptr && bit != (((data_[place / 8] >> place % 8) & 1U) != 0)) {
        throw std::invalid_argument(fmt::format("signals {} and {} share bits, and their values disagree",
                                                owners_[place]->name, signal.name));
      }
      owners_[place] = &signal;
      data_[place / 8] |= static_cast<int>(bit) << place % 8;
    }
  }

  [[nodiscard]] const std::vector<std::uint8_t>& data() const { return data_; }

 private:
  std::vector<std::uint8_t> data_;
  std::vector<const Signal*> owners_;
};

}  // namespace

bool Signal::is_whole() const {
  if (type == SignalType::ieee_float || scale != std::trunc(scale) || offset != std::trunc(offset))
    return false;
  const auto [low, high] = std::minmax({lowest_raw(*this) * scale, highest_raw(*this) * scale});
  return low + offset >= INT64_MIN && high + offset <= UINT64_MAX;
}

bool Signal::holds_raw(SignalValue raw) const {
  const bool in_range = raw >= lowest_raw(*this) && raw <= highest_raw(*this);
  return type == SignalType::ieee_float ? in_range || !std::isfinite(raw)
                                        : in_range && raw == std::trunc(raw);
}

// A scale of 0.1 means a tenth, not the double nearest to it, so that 401 * 0.1 - 40 is 0.1.
SignalValue Signal::value_of(SignalValue raw) const {
  double power = 1;
  for (int decimals = 0; decimals <= std::numeric_limits<double>::digits10; ++decimals, power *= 10) {
    const double whole_scale = std::round(scale * power);
    const double whole_offset = std::round(offset * power);
    if (whole_scale / power == scale && whole_offset / power == offset)
      return (raw * whole_scale + whole_offset) / power;
  }
  return raw * scale + offset;
}

const Signal* find_signal(std::span<const Signal> signals, std::string_view name) {
  const auto found = std::ranges::find(signals, name, &Signal::name);
  return found == signals.end() ? nullptr : &*found;
}

std::optional<std::string> signal_flaw(const Signal& signal, std::span<const Signal> signals, int bytes) {
  if (find_signal(signals, signal.name) != &signal) return "an earlier signal has the same name";
  if (signal.bits < 1 || signal.bits > kMaxSignalBits)
    return fmt::format("it has {} bits, not 1 to {}", signal.bits, kMaxSignalBits);
  if (signal.type == SignalType::ieee_float && signal.bits != 32 && signal.bits != 64)
    return fmt::format("a float has 32 or 64 bits, not {}", signal.bits);
  if (signal.start_bit < 0 || signal.start_bit >= 8 * bytes || bytes_needed(signal) > bytes)
    return fmt::format("it does not lie within the message's {} bytes", bytes);
  if (signal.scale == 0) return "its scale is 0";
  if (!signal.holds_raw(signal.initial_raw))
    return fmt::format("its initial raw value {} does not fit", signal.initial_raw);
  return multiplexing_flaw(signal, signals);
}

std::vector<Reading> decode(std::span<const Signal> signals, Data data) {
  const auto raw_of = [&](const Signal& signal) {
    return std::cmp_less(data.size(), bytes_needed(signal)) ? std::nanl("") : read_raw(signal, data);
  };
  std::vector<Reading> readings;
  for (const Signal& signal : signals) {
    if (std::cmp_less_equal(bytes_needed(signal), data.size()) && is_present(signal, signals, raw_of))
      readings.push_back({&signal, signal.value_of(read_raw(signal, data))});
  }
  return readings;
}

std::vector<std::uint8_t> encode(std::span<const Signal> signals, int bytes, const SignalValues& values) {
  const auto raw_of = [&](const Signal& signal) -> SignalValue {
    const auto given = values.find(signal.name);
    return given == values.end() ? signal.initial_raw : raw_for(signal, given->second);
  };
  Packer packer(bytes);
  for (const auto& [name, value] : values) {
    const Signal* signal = find_signal(signals, name);
    if (signal == nullptr) throw std::invalid_argument(fmt::format("there is no signal {}", name));
    if (!is_present(*signal, signals, raw_of)) {
      throw std::invalid_argument(
          fmt::format("signal {} is not selected by its multiplexer {}", name, signal->multiplexer));
    }
    packer.put(*signal, raw_of(*signal));
  }
  for (const Signal& signal : signals) {
    if (packer.has_room(signal) && is_present(signal, signals, raw_of))
      packer.put(signal, signal.initial_raw);
  }
  return packer.data();
}

}  // namespace kestrel::vehicle
