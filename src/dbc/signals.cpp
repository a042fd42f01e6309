#include "dbc/signals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel::dbc {
namespace {

using vehicle::parse_raw;
using vehicle::SignalType;
using vehicle::SignalValue;

constexpr std::string_view kSignalForm =
    "SG_ NAME : START|BITS@1+ (SCALE,OFFSET) [MIN|MAX] \"UNIT\" RECEIVERS";

void read_or_flaw(Signal& signal, const auto& read) {
  try {
    read();
  } catch (const Mistake& mistake) {
    signal.flaw = mistake.line == signal.line ? mistake.cause
                                              : fmt::format("on line {}, {}", mistake.line, mistake.cause);
  }
}

// "M" is a multiplexer, "m3" is present when its multiplexer is 3, and "m3M" is both.
void read_multiplex_mark(const Statement& statement, Signal& signal) {
  std::string_view mark = statement.words[2];
  signal.is_multiplexer = mark == "m" || mark.ends_with('M');
  if (signal.is_multiplexer) mark.remove_suffix(1);
  if (mark.empty()) return;
  const auto raw = parse_raw(mark.substr(1));
  statement.expect(mark.starts_with('m') && raw, "M, m0 or m0M before the colon");
  signal.layout.when = {{*raw, *raw}};
}

// A limit with an exponent is a double, which tools write with too few digits: even just out of its range.
SignalValue limit(const Statement& statement, std::size_t index, std::string_view what) {
  const std::string word(statement.words[index]);
  const double nearest = std::strtod(word.c_str(), nullptr);
  if (std::isinf(nearest)) return std::copysign(std::numeric_limits<double>::max(), nearest);
  const SignalValue exact = statement.number(index, what);
  return word.find_first_of("eE") == std::string::npos ? exact : nearest;
}

// Returns the index of the first receiver.
std::size_t read_layout(const Statement& statement, Signal& signal) {
  const auto& words = statement.words;
  statement.expect(words.size() >= 10, kSignalForm);
  const bool marked = !parse_integer(words[2]);
  if (marked) read_multiplex_mark(statement, signal);
  const std::size_t at = marked ? 3 : 2;
  const std::string_view format = words[at + 2];
  // The byte before a string's content is its quote. A decimal comma would put a number where the unit is.
  statement.expect(words.size() > at + 7 && words[at + 7].data()[-1] == '"', kSignalForm);
  statement.expect(format == "0+" || format == "0-" || format == "1+" || format == "1-",
                   "@0+, @0-, @1+ or @1-");
  vehicle::Signal& layout = signal.layout;
  layout.start_bit = static_cast<int>(statement.count(at, "start bit"));
  layout.bits = static_cast<int>(statement.count(at + 1, "length"));
  layout.byte_order = format[0] == '0' ? vehicle::ByteOrder::big : vehicle::ByteOrder::little;
  layout.type = format[1] == '-' ? SignalType::signed_integer : SignalType::unsigned_integer;
  layout.scale = static_cast<double>(statement.number(at + 3, "scale"));
  layout.offset = statement.number(at + 4, "offset");
  layout.minimum = limit(statement, at + 5, "minimum");
  layout.maximum = limit(statement, at + 6, "maximum");
  layout.unit = statement.text(at + 7, "unit");
  return at + 8;
}

// As vehicle::signal_flaw, or that no value of a sound multiplexer selects it.
std::optional<std::string> flaw_of(const vehicle::Signal& signal, std::span<const vehicle::Signal> signals,
                                   int bytes) {
  if (auto flaw = signal_flaw(signal, signals, bytes)) return flaw;
  if (signal.when.empty()) return std::nullopt;
  const vehicle::Signal& multiplexer = *find_signal(signals, signal.multiplexer);
  if (signal_flaw(multiplexer, signals, bytes)) return std::nullopt;
  const vehicle::RawRange held = multiplexer.raw_range();
  const auto overlaps = [&](const auto& range) {
    return range.first <= held.last && range.last >= held.first;
  };
  if (std::ranges::any_of(signal.when, overlaps)) return std::nullopt;
  return fmt::format("its multiplexer {} can never be {}", signal.multiplexer,
                     vehicle::number_text(signal.when[0].first));
}

void check_labels(const Signal& source, const vehicle::Signal& signal, std::vector<Remark>& remarks) {
  std::vector<std::string> strays;
  for (const auto& [raw, label] : signal.labels) {
    if (!signal.holds_raw(raw)) strays.push_back(vehicle::number_text(raw));
  }
  if (strays.empty()) return;
  remarks.push_back({source.line, false,
                     fmt::format("{} has labels for raw values that it cannot hold: {}", signal.name,
                                 fmt::join(strays, ", "))});
}

void take_start_value(const Signal& source, vehicle::Signal& signal, std::vector<Remark>& remarks) {
  const Attribute start = source.attributes.get(kSignalStartValue);
  if (start.value.empty()) return;
  const auto written = vehicle::parse_number(start.value);
  if (written && signal.holds_raw(signal.signed_raw(*written))) {
    signal.initial_raw = signal.signed_raw(*written);
    return;
  }
  remarks.push_back({start.line, false,
                     fmt::format("{} cannot hold its {} {}, and starts at raw 0", signal.name,
                                 kSignalStartValue, shown(start.value))});
}

// Without SG_MUL_VAL_, a message has one multiplexer. Nothing if that does not settle it.
const Signal* multiplexer_of(const Signal& signal, const Message& message) {
  const Signal* found = nullptr;
  for (const Signal& other : message.signals) {
    if (other.layout.name == signal.layout.multiplexer) return &other;
    if (!signal.layout.multiplexer.empty() || !other.is_multiplexer || &other == &signal) continue;
    if (found != nullptr) return nullptr;
    found = &other;
  }
  return found;
}

std::string long_name(const Signal& signal) {
  return signal.attributes.name_or(kSignalLongName, signal.layout.name);
}

}  // namespace

Signal read_signal(const Statement& statement, std::vector<std::string_view>& receivers) {
  statement.expect(statement.words.size() > 1, kSignalForm);
  Signal signal{.line = statement.line, .layout = {.name = statement.name(1, "signal")}};
  read_or_flaw(signal, [&] {
    const auto first = static_cast<std::ptrdiff_t>(read_layout(statement, signal));
    receivers.assign(statement.words.begin() + first, statement.words.end());
  });
  return signal;
}

void read_value_type(const Statement& statement, Signal& signal) {
  read_or_flaw(signal, [&] {
    const std::string_view type = statement.words.back();
    statement.expect(statement.words.size() == 4 && (type == "0" || type == "1" || type == "2"),
                     "SIG_VALTYPE_ IDENTIFIER SIGNAL : 0, 1 or 2;");
    if (type != "0") signal.layout.type = SignalType::ieee_float;
  });
}

void read_multiplexing(const Statement& statement, Signal& signal) {
  constexpr std::string_view kForm = "SG_MUL_VAL_ IDENTIFIER SIGNAL MULTIPLEXER FIRST-LAST, ...;";
  read_or_flaw(signal, [&] {
    statement.expect(statement.words.size() > 4, kForm);
    const std::string multiplexer = statement.name(3, "multiplexer");
    if (signal.layout.multiplexer.empty()) signal.layout.when.clear();
    const std::string earlier = std::exchange(signal.layout.multiplexer, multiplexer);
    statement.expect(earlier.empty() || earlier == multiplexer, "one multiplexer for a signal");
    for (const std::string_view range : std::span(statement.words).subspan(4)) {
      const std::size_t dash = range.find('-', 1);
      const auto first = parse_raw(range.substr(0, dash));
      const auto last = parse_raw(range.substr(dash + 1));
      statement.expect(first && last && *first <= *last, kForm);
      signal.layout.when.push_back({*first, *last});
    }
  });
}

void read_labels(const Statement& statement, std::size_t first, Signal& signal,
                 std::vector<Remark>& remarks) {
  const auto& words = statement.words;
  for (std::size_t index = first; index < words.size(); index += 2) {
    try {
      const auto raw = parse_raw(words[index]);
      statement.expect(raw && index + 1 < words.size(), "a whole number of up to 64 bits and its label");
      const std::string label = statement.text(index + 1, "label");
      statement.expect(signal.layout.labels.emplace(*raw, label).first->second == label,
                       "one label for a value");
    } catch (const Mistake& mistake) {
      remarks.push_back({statement.line, false,
                         fmt::format("{} loses the label at {}: {}", signal.layout.name, shown(words[index]),
                                     mistake.cause)});
    }
  }
}

std::vector<vehicle::Signal> usable_signals(const Message& message, std::vector<Remark>& remarks) {
  std::vector<vehicle::Signal> signals;
  std::vector<const Signal*> sources;
  const auto drop = [&](const Signal& source, std::string_view cause) {
    remarks.push_back({source.line, true,
                       fmt::format("{} loses the signal {}: {}", message.name, source.layout.name, cause)});
  };
  for (const Signal& source : message.signals) {
    const Signal* multiplexer = source.layout.when.empty() ? nullptr : multiplexer_of(source, message);
    if (source.flaw) {
      drop(source, *source.flaw);
    } else if (!source.layout.when.empty() && multiplexer == nullptr) {
      drop(source, "the file does not say which signal is its multiplexer");
    } else {
      sources.push_back(&source);
      signals.push_back(source.layout);
      signals.back().name = long_name(source);
      if (multiplexer != nullptr) signals.back().multiplexer = long_name(*multiplexer);
    }
  }
  vehicle::sign_bit_patterns(signals);
  // A multiplexer that is dropped takes its signals with it, so go round until nothing changes.
  for (std::size_t before = 0; std::exchange(before, signals.size()) != signals.size();) {
    for (auto index = std::ssize(signals) - 1; index >= 0; --index) {
      const auto flaw = flaw_of(signals[index], signals, static_cast<int>(message.bytes));
      if (!flaw) continue;
      drop(*sources[index], *flaw);
      signals.erase(signals.begin() + index);
      sources.erase(sources.begin() + index);
    }
  }
  for (std::size_t index = 0; index < signals.size(); ++index) {
    check_labels(*sources[index], signals[index], remarks);
    take_start_value(*sources[index], signals[index], remarks);
  }
  return signals;
}

}  // namespace kestrel::dbc
