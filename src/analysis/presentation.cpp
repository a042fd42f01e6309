#include "analysis/presentation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "analysis/margins.hpp"

namespace kestrel::analysis {
namespace {

using vehicle::Vehicle;

double micros(Nanos time) { return static_cast<double>(time.count()) / 1e3; }

std::string millis(Nanos time) {
  if (time == kNever) return "unbounded";
  return fmt::format("{:.3f} ms", micros(std::chrono::ceil<std::chrono::microseconds>(time)) / 1e3);
}

std::vector<StreamId> worst_of_each_class(const Vehicle& vehicle, const Analysis& analysis) {
  std::vector<StreamId> worst(vehicle.classes.size(), kMaxStreams);
  for (StreamId id = 0; id < vehicle.streams.size(); ++id) {
    StreamId& held = worst[vehicle.streams[id].class_index];
    if (held == kMaxStreams || analysis.streams[id].worst > analysis.streams[held].worst) held = id;
  }
  std::erase(worst, kMaxStreams);
  return worst;
}

std::string table(const Vehicle& vehicle, const Analysis& analysis, bool every_stream) {
  std::vector<StreamId> rows = worst_of_each_class(vehicle, analysis);
  if (every_stream) {
    rows.clear();
    for (StreamId id = 0; id < vehicle.streams.size(); ++id) rows.push_back(id);
  }
  std::size_t width = 14;
  for (const StreamId id : rows) width = std::max(width, vehicle.streams[id].name.size() + 2);
  const auto row = [&](std::string_view label, std::string_view name, Nanos worst, Nanos deadline) {
    return fmt::format("{:<12} {:<{}}{:>11} {:>11}  {}\n", label, name, width, millis(worst),
                       millis(deadline), worst <= deadline ? "ok" : "MISSED");
  };
  std::string text = fmt::format("{:<12} {:<{}}{:>11} {:>11}\n", "class",
                                 every_stream ? "stream" : "worst stream", width, "bound", "deadline");
  for (const StreamId id : rows) {
    const vehicle::Stream& stream = vehicle.streams[id];
    text += row(vehicle.classes[stream.class_index].name, stream.name, analysis.streams[id].worst,
                vehicle.deadline(stream));
  }
  if (analysis.removal) text += row("removal", "a failed node", *analysis.removal, vehicle.bound.removal);
  return text;
}

std::string breakdown(const Vehicle& vehicle, const Analysis& analysis, StreamId id) {
  const StreamBound& bound = analysis.streams[id];
  if (bound.worst == kNever) {
    return fmt::format("{} has no bound: it, or a stream that outranks it, can fall ever further behind.\n",
                       vehicle.streams[id].name);
  }
  std::string text = fmt::format("Where the {} of {} go:\n", millis(bound.worst), vehicle.streams[id].name);
  for (const Term& term : bound.terms) {
    if (term.time != Nanos{0}) text += fmt::format("  {:>10}  {}\n", millis(term.time), term.cause);
  }
  return text;
}

std::string sustained(const Vehicle& vehicle, std::string_view protocol) {
  std::string text = "The most omissions (k) under which a class meets its deadline:\n       ";
  for (const vehicle::MessageClass& of_class : vehicle.classes) text += fmt::format("  {:>4}", of_class.name);
  text += "   all\n";
  const auto cell = [](int k, std::size_t width) {
    return fmt::format("  {:>{}}",
                       k < 0 ? "none" : fmt::format("{}{}", k, k == kMostOmissionsTried ? "+" : ""),
                       std::max<std::size_t>(width, 4));
  };
  for (int f = 0; const std::vector<int>& row : sustainable_omissions(vehicle, protocol)) {
    text += fmt::format("  f = {}", f++);
    for (std::size_t i = 0; i < row.size(); ++i) text += cell(row[i], vehicle.classes[i].name.size());
    text += cell(row.empty() ? kMostOmissionsTried : std::ranges::min(row), 0) + "\n";
  }
  return text;
}

std::string first_miss(const Vehicle& vehicle, const Analysis& analysis) {
  const std::vector<StreamId> missed = misses(vehicle, analysis);
  const vehicle::Stream& stream = vehicle.streams[missed[0]];
  return fmt::format("{} of {} streams are not proved to meet their deadlines, first {} ({} against {})",
                     missed.size(), vehicle.streams.size(), stream.name,
                     millis(analysis.streams[missed[0]].worst), millis(vehicle.deadline(stream)));
}

}  // namespace

std::string to_text(const Vehicle& vehicle, std::string_view protocol, const Analysis& analysis,
                    bool every_stream) {
  std::string text =
      fmt::format("{} under {}, on one bus, with k = {} in {:g} ms and f = {}\n", vehicle.name, protocol,
                  vehicle.bound.omissions, micros(vehicle.bound.window) / 1e3, vehicle.bound.crashes);
  text += fmt::format("Application load {:.1f}%, and up to {:.1f}% in all\n\n",
                      100 * vehicle.application_load(), 100 * analysis.load);
  text += table(vehicle, analysis, every_stream) + "\n";
  std::vector<StreamId> shown = misses(vehicle, analysis);
  if (shown.empty()) shown = worst_of_each_class(vehicle, analysis);
  if (!shown.empty()) text += breakdown(vehicle, analysis, shown[0]) + "\n";
  text += sustained(vehicle, protocol) + "\nAssumptions:\n";
  for (const std::string& line : analysis.assumptions) text += fmt::format("  {}\n", line);
  if (schedulable(vehicle, analysis)) return text + "\nSchedulable: every stream meets its deadline.\n";

  text += fmt::format("\nNot schedulable: {}.\n", first_miss(vehicle, analysis));
  const std::vector<std::string> changes = advice(vehicle, protocol, analysis);
  if (changes.empty())
    return text + "No single change helps: move streams to a less urgent class, or drop some.\n";
  return text + fmt::format("Any one of these would bring that class within its deadline:\n  - {}\n",
                            fmt::join(changes, "\n  - "));
}

std::string to_json(const Vehicle& vehicle, std::string_view protocol, const Analysis& analysis) {
  nlohmann::ordered_json json = {{"schedulable", schedulable(vehicle, analysis)},
                                 {"protocol", protocol},
                                 {"load", analysis.load},
                                 {"assumptions", analysis.assumptions},
                                 {"max_omissions", sustainable_omissions(vehicle, protocol)}};
  if (analysis.removal) json["removal_us"] = micros(*analysis.removal);
  if (!schedulable(vehicle, analysis)) json["advice"] = advice(vehicle, protocol, analysis);
  auto& streams = json["streams"] = nlohmann::ordered_json::array();
  for (StreamId id = 0; id < vehicle.streams.size(); ++id) {
    const vehicle::Stream& stream = vehicle.streams[id];
    const StreamBound& bound = analysis.streams[id];
    auto terms = nlohmann::ordered_json::object();
    for (const Term& term : bound.terms) terms[std::string(term.cause)] = micros(term.time);
    streams.push_back({{"name", stream.name},
                       {"class", vehicle.classes[stream.class_index].name},
                       {"worst_us", micros(bound.worst)},
                       {"deadline_us", micros(vehicle.deadline(stream))},
                       {"if_senders_see_errors_us", micros(bound.worst)},
                       {"bounded", bound.worst != kNever},
                       {"terms_us", terms}});
  }
  return json.dump(2) + "\n";
}

std::optional<std::string> warning(const Vehicle& vehicle, std::string_view protocol) {
  if (!can_analyze(protocol)) return std::nullopt;
  const Analysis analysis = analyze(vehicle, protocol);
  if (schedulable(vehicle, analysis)) return std::nullopt;
  return fmt::format("under the declared faults, {}; 'kestrel analyze' says what would help",
                     first_miss(vehicle, analysis));
}

}  // namespace kestrel::analysis
