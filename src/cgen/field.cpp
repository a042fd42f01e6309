#include "cgen/field.hpp"

#include <fmt/format.h>

#include <cmath>

#include "cgen/text.hpp"

namespace kestrel::cgen {

using vehicle::RawRange;
using vehicle::SignalType;
using vehicle::SignalValue;

const std::string_view kHelpers = R"(
// A signal has `bits` bits. Its lowest is bit `low` of the message, and its next byte is `step` further on.
static inline uint64_t kestrel_bits_get(const uint8_t* data, int low, int bits, int step) {
  uint64_t pattern = 0;
  for (int at = low / 8, shift = low % 8, done = 0; done < bits; at += step, done += 8 - shift, shift = 0)
    pattern |= (uint64_t)(data[at] >> shift) << done;
  return pattern & (UINT64_MAX >> (64 - bits));
}

// Fixes a signal's bits, unless it has its initial value. Fails if another has fixed one to the other value.
static inline bool kestrel_bits_put(uint8_t* data, uint8_t* fixed, int low, int bits, int step,
                                    uint64_t pattern, uint64_t initial) {
  const uint64_t all = UINT64_MAX >> (64 - bits);
  if ((pattern & all) == initial) return true;
  for (int at = low / 8, shift = low % 8, done = 0; done < bits; at += step, done += 8 - shift, shift = 0) {
    const int mask = (int)((all >> done << shift) & 0xFF);
    const int ones = (int)((pattern >> done << shift) & 0xFF) & mask;
    if (((data[at] ^ ones) & mask & fixed[at]) != 0) return false;
    data[at] = (uint8_t)((data[at] & ~mask) | ones);
    fixed[at] = (uint8_t)(fixed[at] | mask);
  }
  return true;
}

// Gives its initial value to those of its bits that are neither fixed nor filled, and marks all as filled.
static inline void kestrel_bits_fill(uint8_t* data, const uint8_t* fixed, uint8_t* filled, int low, int bits,
                                     int step, uint64_t initial) {
  const uint64_t all = UINT64_MAX >> (64 - bits);
  for (int at = low / 8, shift = low % 8, done = 0; done < bits; at += step, done += 8 - shift, shift = 0) {
    const int ones = (int)((initial >> done << shift) & 0xFF);
    data[at] = (uint8_t)(data[at] | (ones & ~(fixed[at] | filled[at])));
    filled[at] = (uint8_t)(filled[at] | (all >> done << shift));
  }
}

static inline int64_t kestrel_bits_to_signed(uint64_t pattern, int bits) {
  const uint64_t sign = (uint64_t)1 << (bits - 1);
  return (pattern & sign) != 0 ? -(int64_t)(~pattern & (sign - 1)) - 1 : (int64_t)pattern;
}

static inline uint64_t kestrel_bits_of_nearest(double raw, double half) {
  const int64_t whole = (int64_t)raw;
  return (uint64_t)(whole + (raw - (double)whole >= half) - (raw - (double)whole <= -half));
}

// Keeps the compiler from fusing, reordering or widening the sums around it.
static inline double kestrel_as_written(double number) {
  const volatile double kept = number;
  return kept;
}

static inline float kestrel_bits_to_float(uint64_t pattern) {
  const uint32_t word = (uint32_t)pattern;
  float number;
  memcpy(&number, &word, sizeof number);
  return number;
}

static inline double kestrel_bits_to_double(uint64_t pattern) {
  double number;
  memcpy(&number, &pattern, sizeof number);
  return number;
}

static inline uint64_t kestrel_bits_of_float(float number) {
  uint32_t word;
  memcpy(&word, &number, sizeof word);
  return word;
}

static inline uint64_t kestrel_bits_of_double(double number) {
  uint64_t word;
  memcpy(&word, &number, sizeof word);
  return word;
}

// A cast alone would follow the program's rounding mode.
static inline float kestrel_nearest_float(double number) {
  const uint64_t word = kestrel_bits_of_double(number), cut = ((uint64_t)1 << 29) - 1;
  const bool is_normal = number >= (double)FLT_MIN || number <= -(double)FLT_MIN;
  return (float)(is_normal ? kestrel_bits_to_double((word + cut / 2 + (word >> 29 & 1)) & ~cut) : number);
}
)";

namespace {

std::string integer_literal(SignalValue number) {
  if (number == INT64_MIN) return "INT64_MIN";
  return vehicle::number_text(number) + (number > INT64_MAX ? "U" : "");
}

// It is exact, so that neither a compiler's options nor a rounding mode can change it.
std::string double_literal(SignalValue number) {
  const auto nearest = static_cast<double>(number);
  if (std::isinf(nearest)) return nearest < 0 ? "(DBL_MAX * -2)" : "(DBL_MAX * 2)";
  if (nearest == std::trunc(nearest) && std::abs(nearest) < 0x1p63)
    return "(double)" + integer_literal(nearest);
  const std::string digits = fmt::format("{:.767g}", nearest);  // C++14 has no hexadecimal floats
  return fmt::format("(double){}{}L", digits, digits.find('.') == std::string::npos ? ".0" : "");
}

std::string as_written(const std::string& number) { return "kestrel_as_written(" + number + ')'; }

std::string times(const std::string& number, SignalValue factor) {
  return factor == 1 ? number : as_written(number + " * " + double_literal(factor));
}

std::string divided_by(const std::string& number, SignalValue divisor) {
  return divisor == 1 ? number : as_written(number + " / " + as_written(double_literal(divisor)));
}

std::string shifted_by(const std::string& number, SignalValue offset) {
  if (offset == 0) return number;
  return as_written(
      fmt::format("{} {} {}", number, offset < 0 ? '-' : '+', double_literal(std::abs(offset))));
}

// Adds to an expression of type uint64_t, modulo 2^64.
std::string plus(const std::string& term, SignalValue addend) {
  if (addend == 0) return term;
  return fmt::format("({} {} {}U)", term, addend < 0 ? '-' : '+', vehicle::number_text(std::abs(addend)));
}

// It leaves out what holds for all that is `possible`, since compilers warn of that. So it may be empty.
std::string is_within(const std::string& number, RawRange range, RawRange possible) {
  if (range.first == range.last) return number + " == " + integer_literal(range.first);
  std::vector<std::string> tests;
  if (range.first > possible.first) tests.push_back(number + " >= " + integer_literal(range.first));
  if (range.last < possible.last) tests.push_back(number + " <= " + integer_literal(range.last));
  return fmt::format("{}", fmt::join(tests, " && "));
}

RawRange range_of_integer(int bits, bool is_signed) {
  const SignalValue count = std::ldexp(SignalValue{1}, bits);
  return is_signed ? RawRange{-count / 2, count / 2 - 1} : RawRange{0, count - 1};
}

bool covers(RawRange outer, RawRange inner) { return outer.first <= inner.first && inner.last <= outer.last; }

}  // namespace

Field::Field(const vehicle::Signal& signal) : signal_(&signal), range_(signal.raw_range()) {
  const RawRange shifted{range_.first + signal.offset, range_.last + signal.offset};
  if (signal.type == SignalType::ieee_float) {
    kind_ = Kind::real;
  } else if (signal.is_whole() && signal.scale == 1 &&
             covers(range_of_integer(64, shifted.first < 0), shifted)) {
    offset_ = signal.offset;
    range_ = shifted;
  } else if (!signal.is_wide()) {
    kind_ = Kind::scaled;
  }
}

int Field::type_bits() const {
  int bits = 8;
  while (!covers(range_of_integer(bits, range_.first < 0), range_)) bits *= 2;
  return bits;
}

RawRange Field::type_range() const { return range_of_integer(type_bits(), range_.first < 0); }

std::string Field::type() const {
  if (kind_ == Kind::integer) return fmt::format("{}int{}_t", range_.first < 0 ? "" : "u", type_bits());
  return kind_ == Kind::real && signal_->bits == 32 && !is_scaled() ? "float" : "double";
}

std::string Field::description() const {
  std::string text = literal(signal_->name);
  if (kind_ == Kind::integer && (signal_->scale != 1 || signal_->offset != offset_)) {
    text += fmt::format(", raw: its value is this times {} plus {}", signal_->scale,
                        vehicle::number_text(signal_->offset));
  } else if (kind_ != Kind::real) {
    auto [low, high] = signal_->raw_range();
    if (signal_->scale < 0) std::swap(low, high);
    text += fmt::format(", from {} to {}", signal_->text_of(low), signal_->text_of(high));
  }
  return signal_->unit.empty() ? text : text + ", in " + literal(signal_->unit);
}

std::string Field::place() const {
  return fmt::format("{}, {}, {}", signal_->lowest_bit(), signal_->bits,
                     signal_->byte_order == vehicle::ByteOrder::little ? 1 : -1);
}

std::string Field::scale(const std::string& raw) const {
  const vehicle::Scaling by = signal_->scaling();
  return divided_by(shifted_by(times(raw, by.scale), by.offset), by.power);
}

std::string Field::unscale(const std::string& value) const {
  const vehicle::Scaling by = signal_->scaling();
  return divided_by(shifted_by(times(value, by.power), -by.offset), by.scale);
}

std::set<SignalValue> Field::named_raws() const {
  std::set<SignalValue> raws{signal_->initial_raw};
  for (const auto& [raw, label] : signal_->labels) {
    if (signal_->holds_raw(raw)) raws.insert(raw);
  }
  return raws;
}

std::string Field::constant(SignalValue raw) const {
  if (kind_ == Kind::integer) return integer_literal(raw + offset_);
  const bool is_float = kind_ == Kind::real && signal_->bits == 32;
  const std::string number = double_literal(signal_->value_of(is_float ? static_cast<float>(raw) : raw));
  return is_float && !is_scaled() ? "(float)" + number : number;
}

std::string Field::constant_pattern(SignalValue raw) const {
  return fmt::format("{:#x}U", signal_->pattern_of(raw));
}

std::string Field::read_pattern() const { return fmt::format("kestrel_bits_get(data, {})", place()); }

std::string Field::read_raw() const {
  std::string bits = read_pattern();
  if (signal_->type == SignalType::unsigned_integer) return bits;
  if (kind_ != Kind::real) return fmt::format("kestrel_bits_to_signed({}, {})", bits, signal_->bits);
  return fmt::format("kestrel_bits_to_{}({})", signal_->bits == 32 ? "float" : "double", bits);
}

std::string Field::read() const {
  if (kind_ != Kind::integer) {
    if (!is_scaled()) return read_raw();
    std::string named;
    for (const SignalValue raw : named_raws())
      named += fmt::format("{} == {} ? {} :\n      ", read_pattern(), constant_pattern(raw), constant(raw));
    return named + scale("(double)" + read_raw());
  }
  std::string value = read_raw();
  if (offset_ != 0) value = plus("(uint64_t)" + value, offset_);
  if (offset_ != 0 && range_.first < 0) value = fmt::format("kestrel_bits_to_signed({}, 64)", value);
  return fmt::format("({}){}", type(), value);
}

std::string Field::is_in(const std::vector<RawRange>& ranges) const {
  const RawRange possible = signal_->raw_range();
  std::vector<std::string> tests;
  for (const RawRange& range : ranges) {
    if (range.last < possible.first || range.first > possible.last) continue;
    const std::string test = is_within(read_raw(), range, possible);
    if (test.empty()) return "true";
    tests.push_back('(' + test + ')');
  }
  if (tests.size() > 1) return fmt::format("({})", fmt::join(tests, " || "));
  return tests.empty() ? "false" : tests.front();
}

std::string Field::misfit(const std::string& value) const {
  if (kind_ == Kind::integer) {
    const std::string fits = is_within(value, range_, type_range());
    return fits.empty() ? "" : "!(" + fits + ')';
  }
  // Written so that a NaN fits no integer, and any float.
  if (kind_ == Kind::scaled) {
    return fmt::format("!({0} > {1} && {0} < {2})", unscale(value),
                       double_literal(range_.first - signal_->half_step()),
                       double_literal(range_.last + signal_->half_step()));
  }
  if (!is_scaled()) return "";
  return fmt::format("{0} >= -DBL_MAX && {0} <= DBL_MAX && ({1} < -{2} || {1} > {2})", value, unscale(value),
                     double_literal(range_.last));
}

std::string Field::pattern(const std::string& value) const {
  if (kind_ == Kind::integer) return plus("(uint64_t)" + value, -offset_);
  if (kind_ == Kind::scaled)
    return fmt::format("kestrel_bits_of_nearest({}, {})", unscale(value),
                       double_literal(signal_->half_step()));
  if (!is_scaled()) return fmt::format("kestrel_bits_of_{}({})", type(), value);
  std::string named;
  for (const SignalValue raw : named_raws())
    named += fmt::format("{} == {} ? {} :\n      ", value, constant(raw), constant_pattern(raw));
  if (signal_->bits == 32)
    return fmt::format("{}kestrel_bits_of_float(kestrel_nearest_float({}))", named, unscale(value));
  return fmt::format("{}kestrel_bits_of_double({})", named, unscale(value));
}

}  // namespace kestrel::cgen
