#include "dbc/timing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace kestrel::dbc {
namespace {

using namespace std::chrono_literals;

struct SendType {
  bool cyclic = true;
  bool events = false;  // something other than the cycle can send it
};

// Tools name send types freely. Whatever is left of a name once the words for a plain cycle are taken out is
// taken to mean events, so a name that we do not know gets a remark and not a wrong rate.
SendType classify(std::string name) {
  std::erase_if(name, [](unsigned char letter) { return std::isalnum(letter) == 0; });
  for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
  const auto take = [&](std::initializer_list<std::string_view> words) {
    const std::size_t size = name.size();
    for (const std::string_view word : words) {
      if (const std::size_t at = name.find(word); at != std::string::npos) name.erase(at, word.size());
    }
    return name.size() != size;
  };
  if (name.empty() || take({"nomsgsendtype", "nosigsendtype", "notused", "leerstring"})) return {};
  if (name.starts_with("acycl") || name.starts_with("aperiod") || name.starts_with("azykl") ||
      take({"noncycl", "notcycl", "nocycl", "uncycl", "nonperiod", "notperiod", "noperiod", "nichtzykl"}))
    return {.cyclic = false, .events = true};
  if (!take({"cyclical", "cyclic", "cycle", "periodical", "periodic", "period", "zyklisch"}))
    return {.cyclic = false, .events = true};
  take({"fixed", "enabled", "ifactive"});
  return {.cyclic = true, .events = !name.empty() && name != "x"};
}

double in_ms(Nanos time) { return std::chrono::duration<double, std::milli>(time).count(); }

// kNever if it is not set, or is 0.
Nanos time_of(const Attributes& attributes, std::string_view name) {
  const double ms = attributes.quantity(name);
  if (ms == 0) return kNever;
  if (ms < 0.001) throw Mistake{attributes.get(name).line, fmt::format("{} is {} ms, below 1 us", name, ms)};
  return Nanos{std::llround(ms * 1e6)};
}

// The shortest cycle time that the file sets for the message or a signal, and the shortest that it defaults.
struct Cycles {
  Nanos stated = kNever;
  Nanos by_default = kNever;

  void add(const Attributes& attributes, std::string_view name) {
    Nanos& shortest = attributes.get(name).is_default ? by_default : stated;
    shortest = std::min(shortest, time_of(attributes, name));
  }
};

// The send type, of the message or else of a signal, that lets events send the message.
std::optional<std::string> event_source(const Message& message) {
  const std::string type = message.attributes.get(kSendType).value;
  if (classify(type).events) return "its send type " + shown(type);
  for (const Signal& signal : message.signals) {
    const std::string own = signal.attributes.get(kSignalSendType).value;
    if (classify(own).events) return fmt::format("the send type {} of {}", shown(own), signal.layout.name);
  }
  return std::nullopt;
}

std::optional<Nanos> period_of(const Message& message, std::optional<Nanos> default_period,
                               std::vector<Remark>& remarks) {
  Cycles cycles;
  cycles.add(message.attributes, kCycleTime);
  cycles.add(message.attributes, kExactCycleTime);
  const Nanos own = cycles.stated;
  for (const Signal& signal : message.signals) cycles.add(signal.attributes, kSignalCycleTime);
  if (cycles.stated < own && own != kNever) {
    remarks.push_back({message.line, false,
                       fmt::format("{} has a signal with a cycle of {} ms, which replaces its own {} ms",
                                   message.name, in_ms(cycles.stated), in_ms(own))});
  }
  if (cycles.stated != kNever) return cycles.stated;

  const Attribute cycle = message.attributes.get(kCycleTime);
  const bool defaulted = cycles.by_default != kNever && (cycle.line == 0 || cycle.is_default);
  const std::string type = message.attributes.get(kSendType).value;
  if (defaulted && classify(type).cyclic) return cycles.by_default;
  if (!default_period) {
    const std::string note =
        defaulted ? fmt::format(" (the default does not apply to send type {})", shown(type)) : "";
    remarks.push_back(
        {message.line, true,
         fmt::format("{} is left out: no cycle time{}; --default-period supplies one", message.name, note)});
  }
  return default_period;
}

}  // namespace

std::optional<Timing> timing_of(const Message& message, std::optional<Nanos> default_period,
                                std::vector<Remark>& remarks) {
  const auto period = period_of(message, default_period, remarks);
  if (!period) return std::nullopt;
  const auto events = event_source(message);
  const Nanos fast = time_of(message.attributes, kFastCycleTime);
  const Nanos delay = events ? time_of(message.attributes, kDelayTime) : kNever;
  const Nanos gap = std::min(fast, delay);
  if (gap < *period) {
    remarks.push_back(
        {message.line, false,
         fmt::format("{} can be sent every {} ms ({}), so it is sporadic, with {} ms as its mean gap",
                     message.name, in_ms(gap), gap == delay ? kDelayTime : kFastCycleTime, in_ms(*period))});
    return Timing{*period, gap};
  }
  if (events && delay == kNever) {
    remarks.push_back(
        {message.line, false,
         fmt::format("{} is declared every {} ms, but {} may send it more often and it has no {}; "
                     "give the stream a min_gap_ms",
                     message.name, in_ms(*period), *events, kDelayTime)});
  }
  return Timing{*period, std::nullopt};
}

}  // namespace kestrel::dbc
