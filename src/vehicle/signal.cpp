#include "vehicle/signal.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "vehicle/rounding.hpp"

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

SignalValue steps_spanned(const Signal& signal) {
  return raw_count(signal) + std::abs(signal.offset / signal.scale);
}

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

int depth_of(const Signal& signal, std::span<const Signal> signals) {
  return signal.multiplexer.empty() ? 0 : 1 + depth_of(*find_signal(signals, signal.multiplexer), signals);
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

bool is_64_bit_whole(SignalValue number) {
  return number == std::trunc(number) && number >= INT64_MIN && number <= UINT64_MAX;
}

Scaling scaling_of(const Signal& signal) {
  const auto shifted = [](SignalValue number, double power) -> std::optional<SignalValue> {
    if (number == std::trunc(number)) return number * power;
    const double whole = std::round(static_cast<double>(number) * power);
    return whole / power == number ? std::optional(whole) : std::nullopt;
  };
  double power = 1;
  for (int decimals = 0; decimals <= std::numeric_limits<double>::digits10; ++decimals, power *= 10) {
    const auto scale = shifted(signal.scale, power);
    const auto offset = shifted(signal.offset, power);
    if (scale && offset) return {*scale, *offset, power, decimals};
  }
  return {signal.scale, signal.offset};
}

std::vector<RawRange> signed_ranges(const Signal& multiplexer, const std::vector<RawRange>& written) {
  if (multiplexer.type != SignalType::signed_integer) return written;
  const SignalValue count = raw_count(multiplexer);
  std::vector<RawRange> ranges;
  for (const auto [first, last] : written) {
    if (last < count / 2 || first >= count) {
      ranges.push_back({first, last});
      continue;
    }
    if (first < count / 2) ranges.push_back({first, count / 2 - 1});
    ranges.push_back({std::max(first, count / 2) - count, std::min(last, count - 1) - count});
  }
  return ranges;
}

// A message being filled in, which knows the signal that took each bit.
class Packer {
 public:
  explicit Packer(int bytes) : data_(bytes), owners_(8 * data_.size()) {}

  // Gives the bits that no signal has taken yet their initial value.
  void fill(const Signal& signal) {
    const std::uint64_t pattern = signal.pattern_of(signal.initial_raw);
    for (int index = 0; index < signal.bits; ++index) {
      const int place = place_of(signal, index);
      if (owners_[place] != nullptr) continue;
      owners_[place] = &signal;
      data_[place / 8] |= static_cast<int>((pattern >> index) & 1U) << place % 8;
    }
  }

  void put(const Signal& signal, SignalValue raw) {
    const std::uint64_t pattern = signal.pattern_of(raw);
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

bool Signal::is_wide() const { return type != SignalType::ieee_float && steps_spanned(*this) > 0x1p48; }

int Signal::lowest_bit() const { return place_of(*this, 0); }

Scaling Signal::scaling() const { return scaling_of(*this); }

RawRange Signal::raw_range() const { return {lowest_raw(*this), highest_raw(*this)}; }

SignalValue Signal::signed_raw(SignalValue written) const {
  const SignalValue count = raw_count(*this);
  const bool is_pattern = type == SignalType::signed_integer && written >= count / 2 && written < count;
  return is_pattern ? written - count : written;
}

std::uint64_t Signal::pattern_of(SignalValue raw) const {
  if (type != SignalType::ieee_float)
    return static_cast<std::uint64_t>(raw < 0 ? raw + raw_count(*this) : raw);
  return bits == 32 ? std::bit_cast<std::uint32_t>(static_cast<float>(raw))
                    : std::bit_cast<std::uint64_t>(static_cast<double>(raw));
}

SignalValue Signal::half_step() const {
  return is_wide() ? 0.5 : 0.5 - std::clamp(steps_spanned(*this) * 0x1p-48L, 0x1p-32L, 0x1p-10L);
}

// The product may need more than 64 bits although the sum does not. fma is exact, but slow.
SignalValue Signal::value_of(SignalValue raw) const {
  const Scaling by = scaling_of(*this);
  return (is_wide() ? std::fma(raw, by.scale, by.offset) : raw * by.scale + by.offset) / by.power;
}

std::string Signal::text_of(SignalValue raw) const {
  if (!is_wide()) return number_text(value_of(raw));
  const Scaling by = scaling_of(*this);
  const auto fits = [](SignalValue part, double limit) {
    return part == std::trunc(part) && std::abs(part) < limit;
  };
  if (!fits(by.scale, 0x1p62) || !fits(by.offset, 0x1p126)) return fmt::to_string(value_of(raw));
  const auto sum =
      static_cast<__int128_t>(raw) * static_cast<__int128_t>(by.scale) + static_cast<__int128_t>(by.offset);
  std::string digits = fmt::format("{:0{}}", sum < 0 ? -sum : sum, by.decimals + 1);
  if (by.decimals > 0) digits.insert(digits.end() - by.decimals, '.');
  return sum < 0 ? '-' + digits : digits;
}

SignalValue Signal::nearest_raw(SignalValue value) const {
  const Scaling by = scaling_of(*this);
  SignalValue raw = (value * by.power - by.offset) / by.scale;
  if (type != SignalType::ieee_float) {
    const SignalValue rest = std::modf(raw, &raw);
    if (std::abs(rest) >= half_step()) raw += std::copysign(1.0L, rest);
  } else if (holds_raw(raw)) {
    // In doubles, as generated C must do it, so that the last bit is the same.
    const auto narrow = [](SignalValue number) {
      const volatile auto unfused = static_cast<double>(number);
      return unfused;
    };
    const double as_in_c = (narrow(narrow(value) * narrow(by.power)) - narrow(by.offset)) / narrow(by.scale);
    if (std::isfinite(as_in_c)) raw = as_in_c;
  }
  return raw;
}

SignalValue Signal::raw_of(SignalValue value) const {
  const SignalValue raw = nearest_raw(value);
  if (!holds_raw(raw)) throw misfit(number_text(value));
  return raw;
}

std::optional<SignalValue> Signal::raw_of_label(std::string_view label) const {
  const auto found = std::ranges::find_if(
      labels, [&](const auto& each) { return each.second == label && holds_raw(each.first); });
  return found == labels.end() ? std::nullopt : std::optional(found->first);
}

std::invalid_argument Signal::misfit(std::string_view value) const {
  auto [low, high] = raw_range();
  if (scale < 0) std::swap(low, high);
  return std::invalid_argument(
      fmt::format("signal {} holds {} to {}, not {}", name, text_of(low), text_of(high), value));
}

std::optional<SignalValue> parse_raw(std::string_view text) {
  const auto number = parse_number(text);
  return number && is_64_bit_whole(*number) ? number : std::nullopt;
}

std::optional<SignalValue> parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double nearest = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), nearest);
  if (error != std::errc{} || end != text.end() || !std::isfinite(nearest)) return std::nullopt;
  const SignalValue exact = std::strtold(std::string(text).c_str(), nullptr);
  return std::abs(exact) >= 0x1p53 && std::abs(exact) < 0x1p64 ? std::round(exact) : nearest;
}

std::string number_text(SignalValue number) {
  if (!is_64_bit_whole(number)) return fmt::to_string(static_cast<double>(number));
  return number < 0 ? fmt::to_string(static_cast<std::int64_t>(number))
                    : fmt::to_string(static_cast<std::uint64_t>(number));
}

void sign_bit_patterns(std::span<Signal> signals) {
  for (Signal& signal : signals) {
    for (const auto& [written, label] : std::exchange(signal.labels, {})) {
      const SignalValue raw = signal.signed_raw(written);
      signal.labels.emplace(signal.labels.contains(raw) ? written : raw, label);
    }
    if (signal.when.empty()) continue;
    if (const Signal* multiplexer = find_signal(signals, signal.multiplexer))
      signal.when = signed_ranges(*multiplexer, signal.when);
  }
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
    return fmt::format("its initial raw value {} does not fit", number_text(signal.initial_raw));
  return multiplexing_flaw(signal, signals);
}

std::vector<Reading> decode_raw(std::span<const Signal> signals, Data data) {
  const auto raw_of = [&](const Signal& signal) {
    return std::cmp_less(data.size(), bytes_needed(signal)) ? std::nanl("") : read_raw(signal, data);
  };
  std::vector<Reading> readings;
  for (const Signal& signal : signals) {
    if (std::cmp_less_equal(bytes_needed(signal), data.size()) && is_present(signal, signals, raw_of))
      readings.push_back({&signal, read_raw(signal, data)});
  }
  return readings;
}

std::vector<Reading> decode(std::span<const Signal> signals, Data data) {
  const Rounding nearest(FE_TONEAREST);
  std::vector<Reading> readings = decode_raw(signals, data);
  for (auto& [signal, value] : readings) value = signal->value_of(value);
  return readings;
}

std::string signals_text(std::span<const Signal> signals, Data data, std::size_t most) {
  std::string text;
  for (const auto [signal, raw] : decode_raw(signals, data)) {
    if (most-- == 0) return text + ", ...";
    text += fmt::format("{}{} = {}", text.empty() ? "" : ", ", signal->name, signal->text_of(raw));
    if (!signal->unit.empty()) text += ' ' + signal->unit;
  }
  return text;
}

std::vector<std::uint8_t> encode_raw(std::span<const Signal> signals, int bytes, const SignalValues& raws) {
  const Rounding nearest(FE_TONEAREST);
  Packer packer(bytes);
  for (const auto& [name, raw] : raws) {
    const Signal* signal = find_signal(signals, name);
    if (signal == nullptr) throw std::invalid_argument(fmt::format("there is no signal {}", name));
    if (!signal->holds_raw(raw)) throw signal->misfit("raw " + number_text(raw));
    packer.put(*signal, raw);
  }
  // Another signal may set a multiplexer's bits, and a receiver goes by those. So outer signals come first.
  const auto raw_of = [&](const Signal& multiplexer) { return read_raw(multiplexer, packer.data()); };
  std::vector<std::tuple<int, bool, const Signal*>> order;
  order.reserve(signals.size());
  // Of two initial values for one bit the first counts, but 0 is only the default and gives way.
  for (const Signal& signal : signals)
    order.emplace_back(depth_of(signal, signals), signal.initial_raw == 0, &signal);
  std::ranges::sort(order);
  for (const auto& [depth, by_default, signal] : order) {
    if (is_present(*signal, signals, raw_of)) {
      packer.fill(*signal);
    } else if (raws.contains(signal->name)) {
      throw std::invalid_argument(
          fmt::format("signal {} is not selected by its multiplexer {}", signal->name, signal->multiplexer));
    }
  }
  return packer.data();
}

std::vector<std::uint8_t> encode(std::span<const Signal> signals, int bytes, const SignalValues& values) {
  const Rounding nearest(FE_TONEAREST);
  SignalValues raws = values;
  for (auto& [name, value] : raws) {
    if (const Signal* signal = find_signal(signals, name)) value = signal->raw_of(value);
  }
  return encode_raw(signals, bytes, raws);
}

}  // namespace kestrel::vehicle
