#include "watch/metrics.hpp"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "watch/condition.hpp"

namespace kestrel::watch {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;

// A number of a fleet::Line. A vehicle that lacks it has no such series.
struct Figure {
  const char* name;
  const char* place;  // in the line's JSON
  const char* help;
};

constexpr auto kFigures = std::to_array<Figure>({
    {"vehicle_time_seconds", "/time_s", "Bus time that the vehicle has run."},
    {"vehicle_lag_seconds", "/gauges/lag_s", "How far a paced vehicle is behind the wall clock."},
    {"messages_submitted_total", "/gauges/submitted", "Messages that applications have submitted."},
    {"messages_accepted_total", "/gauges/accepted", "Messages that were accepted."},
    {"messages_refused_total", "/gauges/refused", "Messages that were refused."},
    {"messages_late_total", "/gauges/late", "Messages that some node flagged late."},
    {"violations_total", "/violations", "Breaches of the promises."},
    {"omissions_total", "/gauges/omissions", "Frames destroyed or missed."},
    {"group_restarts_total", "/gauges/group_restarts", "Restarts of the whole group."},
    {"exclusions_total", "/gauges/exclusions", "Times that a running node lost its membership."},
    {"log_entries_short_of_copies", "/gauges/log/short_of_copies",
     "Entries of the log with fewer than f+1 copies."},
    {"log_entries_to_refill", "/gauges/log/to_refill", "Entries of the log that some disk still lacks."},
});
constexpr auto kLiveFigures = std::to_array<Figure>({
    {"vehicle_silence_seconds", "/silence_s",
     "Wall time since the vehicle's bus process was last heard from."},
    {"members", "/members", "Nodes in the view."},
    {"nodes", "/nodes", "Nodes that the vehicle has."},
});

class Families {
 public:
  void add_vehicle(const NamedLine& named) {
    const fleet::Line& line = named.line;
    vehicle_ = named.name;
    for (const std::string_view condition : kConditions) {
      add("vehicle_condition", "1 for the condition that the vehicle is in, and 0 for the others.",
          condition == condition_of(line) ? 1 : 0, {{"condition", std::string(condition)}});
    }
    add("vehicle_running", "1 from the vehicle's start until its run has ended.", line.under_way() ? 1 : 0);
    if (line.gauges.empty() && !line.failed()) return;
    add("program_failed", "1 once a user's program has failed.", line.program_failed ? 1 : 0);
    for (const std::string_view promise : verify::kPromiseNames) {
      add("promise_broken", "1 once the promise has been broken. 0 does not mean that it was judged.",
          std::ranges::count(line.broken, promise) != 0 ? 1 : 0, {{"promise", std::string(promise)}});
    }
    if (line.gauges.empty()) return;
    add_figures(line, kFigures);
    if (line.under_way()) add_figures(line, kLiveFigures);
    for (const char* bus : {"a", "b"}) {
      add("bus_load_ratio",
          "Share of the bus's time in use: over the last second, or over a run that has ended.",
          line.gauges.at("bus_load").at(bus), {{"bus", bus}});
      if (!line.gauges.contains("bus_state") || line.gauges["bus_state"].at(bus) == "absent") continue;
      add("bus_working", "0 while the bus is down, split, jammed, silent or disturbed.",
          line.gauges["bus_state"].at(bus) == "working" ? 1 : 0, {{"bus", bus}});
    }
    for (const auto& [name, times] : line.gauges.at("latency_us").items())
      add_class({{"class", name}}, times);
  }

  [[nodiscard]] std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  using Labels = std::vector<ClientMetric::Label>;

  ClientMetric& new_series(const std::string& name, const char* help, MetricType type, Labels labels) {
    auto family = std::ranges::find(families_, "kestrel_" + name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {"kestrel_" + name, help, type, {}});
    labels.insert(labels.begin(), {"vehicle", vehicle_});
    ClientMetric& series = family->metric.emplace_back();
    series.label = std::move(labels);
    return series;
  }

  void add(const std::string& name, const char* help, double value, const Labels& labels = {}) {
    const bool counts = name.ends_with("_total");
    ClientMetric& series = new_series(name, help, counts ? MetricType::Counter : MetricType::Gauge, labels);
    (counts ? series.counter.value : series.gauge.value) = value;
  }

  void add_figures(const shard::Json& line, std::span<const Figure> figures) {
    for (const auto& [name, place, help] : figures) {
      if (const shard::Json::json_pointer pointer(place); line.contains(pointer))
        add(name, help, line[pointer]);
    }
  }

  void add_class(const Labels& labels, const shard::Json& times) {
    const auto seconds = [](const shard::Json& micros) { return micros.get<double>() / 1e6; };
    add("delivery_deadline_seconds", "The class's deadline.", seconds(times.at("deadline")), labels);
    add("delivery_worst_seconds", "The class's slowest delivery so far.", seconds(times.at("max")), labels);
    if (!times.contains("within")) return;
    ClientMetric::Histogram& histogram =
        new_series("delivery_seconds", "Time from a submit to its delivery at the last correct node.",
                   MetricType::Histogram, labels)
            .histogram;
    histogram.sample_count = times.at("messages");
    histogram.sample_sum = seconds(times.at("total"));
    for (const shard::Json& bucket : times["within"])
      histogram.bucket.push_back({bucket.at(1), seconds(bucket.at(0))});
  }

  std::vector<prometheus::MetricFamily> families_;
  std::string vehicle_;
};

}  // namespace

std::string metrics_text(std::span<const NamedLine> roll) {
  Families families;
  for (const NamedLine& named : roll) families.add_vehicle(named);
  return families.text();
}

}  // namespace kestrel::watch
