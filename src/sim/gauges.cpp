#include "sim/gauges.hpp"

#include <nlohmann/json.hpp>

#include "sim/vitals.hpp"

namespace kestrel::sim {

Gauges::Gauges(const vehicle::Vehicle& vehicle, const Standing& standing, const verify::Verdict& so_far,
               Nanos behind, Nanos most_behind)
    : lag(behind),
      worst_lag(most_behind),
      tally(so_far.tally),
      buses(standing.health.buses),
      load(standing.load),
      short_of_copies(standing.shortfall.short_of_copies),
      to_refill(standing.shortfall.to_refill) {
  for (std::size_t index = 0; index < vehicle.classes.size(); ++index) {
    const verify::ClassLatency& latency = so_far.latency[index];
    classes[index] = {.messages = latency.count,
                      .total = latency.total,
                      .median = latency.percentile(0.5),
                      .p99 = latency.percentile(0.99),
                      .worst = latency.worst};
    std::ranges::transform(kBucketPercents, classes[index].within.begin(), [&](int percent) {
      return latency.count_within(vehicle.classes[index].deadline * percent / 100);
    });
  }
}

nlohmann::json Gauges::describe(const vehicle::Vehicle& vehicle) const {
  const auto micros = [](Nanos time) { return std::chrono::ceil<std::chrono::microseconds>(time).count(); };
  nlohmann::json described{{"lag_s", Seconds(lag).count()},
                           {"worst_lag_s", Seconds(worst_lag).count()},
                           {"submitted", tally.submitted},
                           {"accepted", tally.accepted},
                           {"refused", tally.refused},
                           {"late", tally.late},
                           {"omissions", tally.omissions},
                           {"group_restarts", tally.group_restarts},
                           {"exclusions", tally.exclusions},
                           {"bus_state", {{"a", name_of(buses[0])}, {"b", name_of(buses[1])}}},
                           {"bus_load", {{"a", load[0]}, {"b", load[1]}}},
                           {"log", {{"short_of_copies", short_of_copies}, {"to_refill", to_refill}}}};
  for (std::size_t index = 0; const vehicle::MessageClass& declared : vehicle.classes) {
    const Class& times = classes[index++];
    nlohmann::json buckets = nlohmann::json::array();
    for (std::size_t bucket = 0; const int percent : kBucketPercents)
      buckets.push_back({(declared.deadline * percent / 100).count() / 1e3, times.within[bucket++]});
    described["latency_us"][declared.name] = {{"deadline", micros(declared.deadline)},
                                              {"messages", times.messages},
                                              {"p50", micros(times.median)},
                                              {"p99", micros(times.p99)},
                                              {"max", micros(times.worst)},
                                              {"total", micros(times.total)},
                                              {"within", buckets}};
  }
  return described;
}

}  // namespace kestrel::sim
