#include "report/run_data.hpp"

#include "deploy/deployment.hpp"
#include "report/incidents.hpp"
#include "report/moments.hpp"
#include "store/disk_marks.hpp"
#include "verify/checker.hpp"
#include "verify/summary.hpp"

namespace kestrel::report {
namespace {

constexpr int kLoadSteps = 250;

std::int64_t micros(Nanos time) { return std::chrono::round<std::chrono::microseconds>(time).count(); }

Json indexes(NodeSet nodes) {
  Json list = Json::array();
  for_each_node(nodes, [&](NodeId node) { list.push_back(node); });
  return list;
}

// One pass over the attempts gives the load over time and the frames of every moment.
class WireWatcher final : public record::Observer {
 public:
  WireWatcher(const record::RunInfo& info, Nanos length, const std::vector<Moment>& moments)
      : moments_(moments),
        step_(std::max(length / kLoadSteps, 2000 * info.vehicle.bit_time())),
        busy_(static_cast<std::size_t>(length / step_)),
        frames_(moments.size(), Json::array()) {}

  void on_attempts(std::span<const record::Attempt> attempts) override {
    if (attempts.empty()) return;
    for (const record::Attempt& attempt : attempts) {
      const auto index = static_cast<std::size_t>(attempt.start / step_);
      if (index < busy_.size())
        busy_[index][attempt.bus][verify::use_of(attempt)] += attempt.end - attempt.start;
    }
    const Nanos first = std::ranges::min(attempts, {}, &record::Attempt::start).start;
    const Nanos last = std::ranges::max(attempts, {}, &record::Attempt::end).end;
    for (std::size_t index = 0; index < moments_.size(); ++index) {
      const Moment& moment = moments_[index];
      if (moment.to < first || moment.from > last) continue;
      for (const record::Attempt& attempt : attempts) {
        if (attempt.end > moment.from && attempt.start < moment.to)
          frames_[index].push_back(row(attempt, moment.from));
      }
    }
  }

  [[nodiscard]] Json load() const {
    Json permille = Json::array();
    for (std::size_t bus = 0; bus < kBusCount; ++bus) {
      for (std::size_t use = 0; use < verify::kUseCount; ++use) {
        Json& series = permille[bus][use] = Json::array();
        for (const auto& step : busy_) series.push_back((1000 * step[bus][use] + step_ / 2) / step_);
      }
    }
    return {{"step", static_cast<double>(step_.count()) / 1000}, {"permille", permille}};
  }
  [[nodiscard]] const Json& frames(std::size_t moment) const { return frames_[moment]; }
  [[nodiscard]] const std::vector<std::string>& kinds() const { return kinds_; }

 private:
  // In the order that frames.js unpacks.
  Json row(const record::Attempt& attempt, Nanos origin) {
    const std::string_view kind = attempt.kind.data();
    const auto known = std::ranges::find(kinds_, kind) - kinds_.begin();
    if (known == std::ssize(kinds_)) kinds_.emplace_back(kind);
    Json fields =
        Json::array({micros(attempt.start - origin), micros(attempt.end - attempt.start), attempt.bus,
                     attempt.purpose, known, attempt.stream == record::kNoStream ? -1 : attempt.stream,
                     attempt.frame.id, attempt.view().size(), indexes(attempt.senders)});
    if (attempt.error != record::WireError::none || !attempt.sent) {
      fields.push_back({{"kind", name_of(attempt.error, record::kWireErrorNames)},
                        {"bit", attempt.error_bit},
                        {"partly", attempt.accepted}});
    }
    return fields;
  }

  const std::vector<Moment>& moments_;
  Nanos step_;
  std::vector<verify::ByBusAndUse<Nanos>> busy_;
  std::vector<Json> frames_;
  std::vector<std::string> kinds_;
};

Json names_of(const auto& things) {
  Json names = Json::array();
  for (const auto& thing : things) names.push_back(thing.name);
  return names;
}

Json latency_of(const vehicle::Vehicle& vehicle, const verify::Verdict& verdict) {
  Json classes;
  for (std::size_t index = 0; const verify::ClassLatency& latency : verdict.latency) {
    Json worst = Json::array();
    for (const Nanos one : latency.worst_by_step) worst.push_back(micros(one));
    classes[vehicle.classes[index++].name] = {{"step", micros(latency.step)}, {"worst", worst}};
  }
  return classes;
}

void add_incidents(Json& detail, const Incidents& incidents, Nanos end) {
  const auto until = [&](Nanos at) { return micros(std::min(at, end)); };
  for (const char* list : {"faults", "absences", "views"}) detail[list] = Json::array();
  for (const record::Fault& fault : incidents.faults) {
    detail["faults"].push_back(
        Json::array({micros(fault.at), fault.until < kNever ? until(fault.until) : -1, name_of(fault.kind),
                     fault.node == kNoNode ? -1 : fault.node, fault.buses}));
  }
  for (const Absence& absence : incidents.absences) {
    detail["absences"].push_back({absence.node, micros(absence.from), until(absence.to)});
  }
  for (const auto& [at, members] : incidents.views)
    detail["views"].push_back({micros(at), std::popcount(members)});
  detail["shortened"] = incidents.shortened;
}

}  // namespace

CheckedRun::CheckedRun(const std::filesystem::path& directory, std::span<const std::string> why)
    : name(std::filesystem::canonical(directory).filename()),
      reader(directory),
      named(parse_named(why, reader.info().vehicle)) {
  verify::Checker checker(reader.info());
  for (const auto& [stream, n] : named) {
    if (n) checker.watch(stream, *n);
  }
  reader.replay(checker);
  verdict = checker.finish(store::gathered_log(directory, reader.info()));
}

Json outline_of(const CheckedRun& run) {
  Json summary = Json::parse(verify::summary_json(run.reader.info(), run.verdict));
  summary["seed"] = std::to_string(run.reader.info().seed);  // JavaScript would round a large one
  return {{"name", run.name}, {"summary", summary}};
}

Json detail_of(const CheckedRun& run, std::size_t most_moments) {
  const record::RunInfo& info = run.reader.info();
  Incidents incidents(most_moments);
  run.reader.replay(incidents, {.attempts = false});
  std::vector<Moment> moments = named_moments(run.named, run.reader, run.verdict);
  std::ranges::move(choose_moments(info.vehicle, run.verdict, incidents.faults, most_moments),
                    std::back_inserter(moments));
  WireWatcher wire(info, run.verdict.end.at, moments);
  run.reader.replay(wire, {.history = false});

  Json detail{{"nodes", names_of(info.vehicle.nodes)},
              {"streams", names_of(info.vehicle.streams)},
              {"kinds", wire.kinds()},
              {"latency", latency_of(info.vehicle, run.verdict)},
              {"load", wire.load()},
              {"beyond", Json::array()},
              {"seen", Json::array()},
              {"moments", Json::array()}};
  for (const verify::StreamLatency& stream : run.verdict.streams) {
    const auto rounded_up = [](Nanos time) {
      return std::chrono::ceil<std::chrono::microseconds>(time).count();
    };
    detail["seen"].push_back({{"within", rounded_up(stream.worst_within_bound)},
                              {"worst", rounded_up(stream.slowest.latency)},
                              {"n", stream.slowest.n}});
  }
  add_incidents(detail, incidents, run.verdict.end.at);
  for (const verify::Stretch& stretch : run.verdict.beyond_bound) {
    detail["beyond"].push_back({micros(stretch.from), micros(stretch.to), stretch.cause});
  }
  for (std::size_t index = 0; const Moment& moment : moments) {
    Json& entry = detail["moments"].emplace_back(Json{{"title", moment.title},
                                                      {"at", micros(moment.at)},
                                                      {"breach", moment.breach},
                                                      {"from", micros(moment.from)},
                                                      {"to", micros(moment.to)},
                                                      {"frames", wire.frames(index++)}});
    if (const auto& message = moment.message) {
      entry["message"] = {{"stream", message->stream},
                          {"n", message->n},
                          {"undelivered", moment.undelivered},
                          {"parts", deploy::frames_of(info.vehicle, info.vehicle.streams[message->stream])},
                          {"submitted", micros(message->submitted)},
                          {"latency", micros(message->latency)},
                          {"deadline", micros(info.vehicle.deadline(info.vehicle.streams[message->stream]))}};
    }
  }
  return detail;
}

}  // namespace kestrel::report
