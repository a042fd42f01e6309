#include "ground/xtce_layout.hpp"

#include <set>

namespace kestrel::ground {
namespace {

using vehicle::Signal;
using vehicle::SignalValue;

constexpr int kLongestGap = 32;  // as every reader's integers hold

int first_bit_of(const Signal& signal) {
  if (signal.byte_order == vehicle::ByteOrder::big) return signal.start_bit ^ 7;
  return is_swapped(signal) ? signal.start_bit : (signal.start_bit + signal.bits - 1) ^ 7;
}

// It stops at one more than kMostCases.
std::set<SignalValue> settings_of(const Signal& multiplexer, std::span<const Signal> signals) {
  std::set<SignalValue> raws;
  for (const auto& [raw, label] : multiplexer.labels) raws.insert(raw);
  for (const Signal& signal : signals) {
    if (signal.multiplexer != multiplexer.name) continue;
    for (const auto [first, last] : signal.when) {
      for (std::size_t step = 0; step <= kMostCases && first + step <= last; ++step)
        raws.insert(first + step);
    }
  }
  return raws;
}

void add_cases(std::vector<Case>& cases, const vehicle::Stream& stream, const vehicle::SignalValues& set,
               const std::string& suffix) {
  Case found{suffix, {}, {}};
  try {
    found.data = encode_raw(stream.signals, stream.bytes, set);
  } catch (const std::invalid_argument&) {
    return;  // no message has those values
  }
  for (const auto [signal, raw] : decode_raw(stream.signals, found.data)) {
    if (set.contains(signal->name)) continue;
    found.arguments.push_back(signal);
    const bool is_next = (signal->multiplexer.empty() || set.contains(signal->multiplexer)) &&
                         std::ranges::count(stream.signals, signal->name, &Signal::multiplexer) != 0;
    if (!is_next) continue;
    for (const SignalValue setting : settings_of(*signal, stream.signals)) {
      if (cases.size() > kMostCases) return;
      vehicle::SignalValues more = set;
      more[signal->name] = setting;
      const auto label = signal->labels.find(setting);
      add_cases(
          cases, stream, more,
          suffix + '_' + (label != signal->labels.end() ? label->second : vehicle::number_text(setting)));
    }
    return;
  }
  cases.push_back(std::move(found));
}

}  // namespace

bool is_swapped(const Signal& signal) {
  return signal.byte_order == vehicle::ByteOrder::little && signal.start_bit % 8 + signal.bits > 8;
}

bool straddles(const Signal& signal) {
  return is_swapped(signal) && (signal.start_bit | signal.bits) % 8 != 0;
}

std::vector<Place> lay_out(std::span<const Signal* const> signals, int bytes, bool conditional) {
  std::vector<Place> wanted;
  for (const Signal* signal : signals) wanted.push_back({signal, first_bit_of(*signal), signal->bits, false});
  std::ranges::stable_sort(wanted, {}, &Place::first_bit);

  std::vector<Place> places;
  int reached = 0;
  const auto fill_to = [&](int bit) {
    for (; reached < bit; reached += places.back().bits)
      places.push_back({nullptr, reached, std::min(bit - reached, kLongestGap)});
  };
  std::set<std::string_view> placed{""};
  const auto can_follow = [&](const Place& one) {
    return !conditional || placed.contains(one.signal->multiplexer);
  };
  std::erase_if(wanted, [&](const Place& one) {
    if (straddles(*one.signal) || one.first_bit < reached ||
        (conditional && !one.signal->multiplexer.empty()))
      return false;
    fill_to(one.first_bit);
    places.push_back({one.signal, reached, one.bits});
    placed.insert(one.signal->name);
    reached += one.bits;
    return true;
  });
  fill_to(8 * bytes);
  while (!wanted.empty()) {
    std::erase_if(wanted, [&](const Place& one) {
      if (!can_follow(one)) return false;
      places.push_back(one);
      placed.insert(one.signal->name);
      return true;
    });
  }
  return places;
}

std::vector<Place> lay_out_command(std::span<const Signal* const> arguments, int bytes) {
  std::vector<Place> places = lay_out(arguments, bytes, false);
  bool swapped = false;
  const auto is_at_risk = [&](const Place& place) {
    if (place.signal != nullptr) swapped = is_swapped(*place.signal);
    return place.signal == nullptr && swapped && (place.first_bit | place.bits) % 8 != 0;
  };
  if (std::ranges::none_of(places, is_at_risk)) return places;
  std::ranges::stable_partition(places, [](const Place& place) { return place.signal == nullptr; });
  for (Place& place : places) place.in_sequence = false;
  return places;
}

std::vector<Case> cases_of(const vehicle::Stream& stream) {
  std::vector<Case> cases;
  add_cases(cases, stream, {}, "");
  if (cases.size() > kMostCases) cases.clear();
  return cases;
}

}  // namespace kestrel::ground
