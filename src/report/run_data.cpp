#include "report/run_data.hpp"

#include <fmt/format.h>

#include "report/answers.hpp"
#include "report/explanation.hpp"
#include "report/incidents.hpp"
#include "report/plotter.hpp"
#include "store/stored_verdict.hpp"
#include "vehicle/input_error.hpp"
#include "verify/checker.hpp"
#include "verify/summary.hpp"

namespace kestrel::report {
namespace {

// These keep the page to a few megabytes, however long the run or large the fleet.
constexpr int kLoadSteps = 250;
constexpr std::size_t kMostMoments = 240;
constexpr std::size_t kMostCurves = 48;
constexpr std::size_t kMostStepsOfACurve = 4000;
constexpr std::size_t kMostStepsOfAllCurves = 60'000;

Json indexes(NodeSet nodes) {
  Json list = Json::array();
  for_each_node(nodes, [&](NodeId node) { list.push_back(node); });
  return list;
}

// One pass over the attempts gives the load over time and the frames of every moment.
class WireWatcher final : public record::Observer {
 public:
  WireWatcher(const record::RunInfo& info, Nanos from, Nanos length, const std::vector<Moment>& moments)
      : moments_(moments),
        from_(from),
        step_(std::max(length / kLoadSteps, 2000 * info.vehicle.bit_time())),
        busy_(static_cast<std::size_t>(length / step_)),
        frames_(moments.size(), Json::array()),
        attempts_(moments.size()) {}

  void on_attempts(std::span<const record::Attempt> attempts) override {
    if (attempts.empty()) return;
    for (const record::Attempt& attempt : attempts) {
      const auto index = static_cast<std::size_t>((attempt.start - from_) / step_);
      if (attempt.start >= from_ && index < busy_.size())
        busy_[index][attempt.bus][verify::use_of(attempt)] += attempt.end - attempt.start;
    }
    const Nanos first = std::ranges::min(attempts, {}, &record::Attempt::start).start;
    const Nanos last = std::ranges::max(attempts, {}, &record::Attempt::end).end;
    for (std::size_t index = 0; index < moments_.size(); ++index) {
      const Moment& moment = moments_[index];
      if (moment.to < first || moment.from > last) continue;
      for (const record::Attempt& attempt : attempts) {
        if (attempt.end <= moment.from || attempt.start >= moment.to) continue;
        frames_[index].push_back(row(attempt, moment.from));
        if (moment.message) attempts_[index].push_back(attempt);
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
    return {
        {"from", micros(from_)}, {"step", static_cast<double>(step_.count()) / 1000}, {"permille", permille}};
  }
  [[nodiscard]] const Json& frames(std::size_t moment) const { return frames_[moment]; }
  // Only of a moment that is about a message.
  [[nodiscard]] std::span<const record::Attempt> attempts(std::size_t moment) const {
    return attempts_[moment];
  }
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
  Nanos from_;
  Nanos step_;
  std::vector<verify::ByBusAndUse<Nanos>> busy_;
  std::vector<Json> frames_;
  std::vector<std::vector<record::Attempt>> attempts_;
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

// Of what the page shows: the wish, or else where a record begins whose start has been dropped.
Nanos start_of(const CheckedRun& run, const Wishes& wishes) {
  const std::vector<record::Gap> gaps = run.reader.gaps_between(wishes.from, wishes.from + Nanos{1});
  const bool moves = !gaps.empty() && gaps.front().to < wishes.to;
  return std::min(moves ? gaps.front().to : wishes.from, run.verdict.end.at);
}

Json plots_of(const CheckedRun& run, const Wishes& wishes, std::size_t runs) {
  const vehicle::Vehicle& vehicle = run.reader.info().vehicle;
  const Nanos end = run.verdict.end.at;
  if (wishes.from > end && runs == 1)
    throw vehicle::InputError(
        fmt::format("--from-ms is past the run's end, at {:.3f} s", Seconds(end).count()));
  std::vector<Quantity> quantities =
      wishes.plot.empty() ? quantities_of(vehicle) : quantities_named(vehicle, wishes.plot, kMostCurves);
  const std::size_t left_out = quantities.size() - std::min(quantities.size(), kMostCurves);
  quantities.resize(quantities.size() - left_out);
  const std::size_t steps =
      std::min(kMostStepsOfACurve, kMostStepsOfAllCurves / (runs * quantities.size() + 1));
  Grid grid{start_of(run, wishes), std::min(wishes.to, end + Nanos{1})};
  grid.step = (grid.to - grid.from) / static_cast<int>(steps) + Nanos{1};
  Plotter plotter(run.folder, vehicle, std::move(quantities), grid);
  if (plotter.needs_history())
    run.reader.replay(plotter, {.attempts = false, .from = grid.from, .to = grid.to});
  return {{"curves", plotter.curves()},
          {"from", micros(grid.from)},
          {"to", micros(grid.to)},
          {"step", micros(grid.step)},
          {"left_out", left_out}};
}

}  // namespace

CheckedRun::CheckedRun(const std::filesystem::path& directory, const Wishes& wishes)
    : folder(directory), reader(directory) {
  // For a window of a long run, the verdict is taken from the newest checkpoint, and the disks are not read.
  const bool quick = (wishes.from > Nanos{0} || wishes.to < kNever) && reader.extent().volume > 0;
  if (!quick) {
    verdict = store::stored_verdict(directory, reader);
    return;
  }
  verify::Checker checker(reader.info());
  reader.replay(checker, {.from = reader.checkpoint_before(kNever)});
  verdict = checker.finish({});
  verdict.dropped = reader.gaps();
}

Json outline_of(const CheckedRun& run) {
  Json summary = Json::parse(verify::summary_json(run.reader.info(), run.verdict));
  summary["seed"] = std::to_string(run.reader.info().seed);  // JavaScript would round a large one
  return {{"name", canonical(run.folder).filename().string()}, {"summary", summary}};
}

Json detail_of(const CheckedRun& run, const Wishes& wishes, std::size_t runs) {
  const std::size_t most_moments = kMostMoments / runs;
  const record::RunInfo& info = run.reader.info();
  const Nanos from = start_of(run, wishes);
  const Nanos to = std::min(wishes.to, run.verdict.end.at);
  std::vector<Moment> moments = answer(parse_questions(wishes.why, info.vehicle), run.reader, run.verdict);
  const std::size_t asked = moments.size();
  // A question may be about another time.
  Nanos first = from;
  Nanos last = to;
  for (const Moment& moment : moments) {
    first = std::min(first, moment.from);
    last = std::max(last, moment.to);
  }
  first = run.reader.checkpoint_before(first);
  Incidents incidents(most_moments);
  run.reader.replay(incidents, {.attempts = false, .from = first, .to = last});
  for (Moment& moment : choose_moments(info.vehicle, run.verdict, incidents.faults, most_moments)) {
    const bool dropped = !run.reader.gaps_between(moment.from, moment.to).empty();
    if (!dropped && moment.from >= first && moment.to >= from && moment.at <= to) {
      last = std::max(last, moment.to);
      moments.push_back(std::move(moment));
    }
  }
  WireWatcher wire(info, from, to - from, moments);
  run.reader.replay(wire, {.history = false, .from = first, .to = last});

  Json detail{{"nodes", names_of(info.vehicle.nodes)},
              {"streams", names_of(info.vehicle.streams)},
              {"kinds", wire.kinds()},
              {"latency", latency_of(info.vehicle, run.verdict)},
              {"load", wire.load()},
              {"plots", plots_of(run, wishes, runs)},
              {"asked", asked},
              {"from", micros(from)},
              {"to", micros(to)},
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
    Json& entry = detail["moments"].emplace_back(
        Json{{"title", moment.title},
             {"at", micros(moment.at)},
             {"mark", moment.mark},
             {"why", explain(info.vehicle, info.protocol, moment, wire.attempts(index), incidents.faults)},
             {"from", micros(moment.from)},
             {"to", micros(moment.to)},
             {"frames", wire.frames(index++)}});
    if (const auto& message = moment.message) {
      entry["message"] = {{"stream", message->stream},
                          {"n", message->n},
                          {"undelivered", moment.undelivered},
                          {"submitted", micros(message->submitted)},
                          {"latency", micros(message->latency)},
                          {"deadline", micros(info.vehicle.deadline(info.vehicle.streams[message->stream]))}};
    }
  }
  return detail;
}

}  // namespace kestrel::report
