#include "watch/stretch.hpp"

#include <fmt/format.h>

#include "report/plotter.hpp"
#include "report/wording.hpp"

namespace kestrel::watch {
namespace {

using report::micros;
using vehicle::FaultKind;

// An answer must fit in one of a pool's messages.
constexpr std::size_t kMostLiveCurves = 24;
constexpr std::size_t kMostMarks = 400;

// Times each message at its accept, which is the line that ties its submit to its deliveries.
class Stopwatch {
 public:
  // One that was submitted before `reading_from` is timed from then.
  Stopwatch(const vehicle::Vehicle& vehicle, Nanos reading_from)
      : submits_(vehicle.streams.size()), reading_from_(reading_from) {}

  // After a gap in the record.
  void resume_at(Nanos at) { reading_from_ = std::max(reading_from_, at); }

  void on_delivery(const record::Delivery& delivery) {
    for (record::Position position = delivery.first; position < delivery.first + delivery.entries.size();
         ++position)
      deliveries_[position % deliveries_.size()] = {position, delivery.at};
  }

  // From the submit to the last delivery so far.
  std::optional<Nanos> on_event(const record::Event& event) {
    if (event.kind == record::EventKind::excluded) return std::nullopt;
    if (event.kind == record::EventKind::submit) {
      submits_[event.stream][event.n] = event.at;
      return std::nullopt;
    }
    const auto submit = submits_[event.stream].extract(event.n);
    const auto [position, delivered] = deliveries_[event.position % deliveries_.size()];
    if (event.kind != record::EventKind::accept || position != event.position || delivered < reading_from_)
      return std::nullopt;
    return delivered - (submit ? submit.mapped() : reading_from_);
  }

 private:
  std::vector<std::map<std::uint64_t, Nanos>> submits_;  // that are open, by stream and number
  std::vector<std::pair<record::Position, Nanos>> deliveries_{1 << 14, {0, kLongAgo}};
  Nanos reading_from_;
};

class StretchReader final : public record::Observer {
 public:
  StretchReader(const vehicle::Vehicle& vehicle, const report::Grid& grid, Nanos reading_from,
                report::Plotter& plotter)
      : vehicle_(vehicle),
        grid_{grid.from, grid.to, kStepsPerLoad * grid.step},
        plotter_(plotter),
        stopwatch_(vehicle, reading_from),
        steps_(static_cast<std::size_t>((grid.to - grid.from) / grid_.step) + 1,
               {{}, std::vector<Nanos>(vehicle.classes.size())}) {}

  void on_checkpoint(const record::Checkpoint& checkpoint) override { stopwatch_.resume_at(checkpoint.at); }
  void on_body(ByteSpan body) override { plotter_.on_body(body); }
  void on_progress(Nanos at) override { plotter_.on_progress(at); }

  void on_event(const record::Event& event) override {
    const std::optional<Nanos> took = stopwatch_.on_event(event);
    if (!grid_.holds(event.at)) return;
    if (event.kind == record::EventKind::excluded)
      mark(event.at, "view", vehicle_.nodes[event.node].name + " is excluded");
    if (!took) return;
    Nanos& worst = step_at(event.at).worst[vehicle_.streams[event.stream].class_index];
    worst = std::max(worst, *took);
  }

  void on_delivery(const record::Delivery& delivery) override {
    plotter_.on_delivery(delivery);
    stopwatch_.on_delivery(delivery);
    for (const record::HistoryEntry& entry : news_.in(delivery)) {
      if (entry.is_view()) mark(delivery.at, "view", report::view_text(vehicle_, entry.members()));
    }
  }

  void on_fault(const record::Fault& fault) override {
    mark_fault(fault, report::fault_text(vehicle_, fault));
  }

  void on_segment(const record::SegmentLine& line) override {
    if (line.kind == record::SegmentLine::Kind::fault)
      mark_fault(line.fault, report::fault_text(vehicle_, line));
  }

  void mark_gap(const record::Gap& gap) {
    for (Nanos at = grid_.from; Step & step : steps_) {
      step.dropped |= at < gap.to && at + grid_.step > gap.from;
      at += grid_.step;
    }
    marks_.push_back({{"t", micros(std::max(gap.from, grid_.from))},
                      {"until", micros(std::min(gap.to, grid_.to))},
                      {"kind", "gap"},
                      {"text", "--keep has dropped the record until " + report::instant_text(gap.to)}});
  }

  void mark_fault(const record::Fault& fault, std::string text) {
    if (fault.kind == FaultKind::omission) return;  // the load shows those
    const bool mends = fault.kind == FaultKind::restart || fault.kind == FaultKind::resume ||
                       fault.kind == FaultKind::repair;
    if (fault.until != kNever) text += ", for " + report::span_text(fault.until - fault.at);
    mark(fault.at, mends ? "restart" : "fault", text, fault.until);
  }

  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& attempt : attempts) {
      // The segments of a cut cable carry frames at once; that time counts once.
      Nanos& counted = counted_until_[attempt.bus];
      const Nanos end = std::min(attempt.end, grid_.to);
      for (counted = std::max({counted, attempt.start, grid_.from}); counted < end;) {
        const Nanos part = std::min(end - counted, grid_.step - (counted - grid_.from) % grid_.step);
        Carried& carried = step_at(counted).buses[attempt.bus];
        carried.busy += part;
        if (attempt.error != record::WireError::none) carried.failed += part;
        counted += part;
      }
    }
  }

  [[nodiscard]] report::Json result() const {
    report::Json curves = plotter_.curves();
    for (std::size_t index = 0; index < vehicle_.classes.size(); ++index) {
      const vehicle::MessageClass& declared = vehicle_.classes[index];
      report::Json& curve = curves.emplace_back(percent_curve(
          "Slowest delivery, in percent of its deadline", declared.name,
          [&](const Step& step, bool /*whole*/) {
            return step.worst[index] == Nanos{0} ? -1 : Seconds(step.worst[index]) / declared.deadline;
          }));
      curve["limit"] = 100;
    }
    for (const auto& [what, time] : {std::pair{"", &Carried::busy}, {", failed frames", &Carried::failed}}) {
      for (BusId bus = 0; bus < kBusCount; ++bus) {
        curves.push_back(percent_curve("Bus load", fmt::format("bus {:c}{}", 'a' + bus, what),
                                       [&, time = time](const Step& step, bool whole) {
                                         return whole ? Seconds(step.buses[bus].*time) / grid_.step : -1;
                                       }));
      }
    }
    return {{"curves", curves}, {"marks", marks_}};
  }

 private:
  struct Carried {
    Nanos busy{};
    Nanos failed{};
  };
  struct Step {
    std::array<Carried, kBusCount> buses;
    std::vector<Nanos> worst;  // by class
    bool dropped = false;
  };

  Step& step_at(Nanos at) { return steps_[static_cast<std::size_t>((at - grid_.from) / grid_.step)]; }

  void mark(Nanos at, const char* kind, const std::string& text, Nanos until = kNever) {
    if (!grid_.holds(at) || marks_.size() > kMostMarks) return;
    marks_.push_back(
        {{"t", micros(at)},
         {"until", micros(until == kNever ? at : until)},
         {"kind", kind},
         {"text", marks_.size() < kMostMarks ? text : "more follows than fits here; zoom in to see it"}});
  }

  // A negative share gives no point.
  [[nodiscard]] report::Json percent_curve(const char* chart, const std::string& name,
                                           const auto& share_of) const {
    report::Json points = report::Json::array();
    for (Nanos at = grid_.from; const Step& step : steps_) {
      at += grid_.step;
      const double share = share_of(step, at <= grid_.to && !step.dropped);
      if (share >= 0) points.push_back({micros(at - grid_.step / 2), std::ceil(1000 * share) / 10});
    }
    return {{"chart", chart},
            {"name", name},
            {"unit", "%"},
            {"range", {0, 100}},
            {"period", micros(2 * grid_.step)},
            {"points", points}};
  }

  const vehicle::Vehicle& vehicle_;
  report::Grid grid_;
  report::Plotter& plotter_;
  Stopwatch stopwatch_;
  std::vector<Step> steps_;
  std::array<Nanos, kBusCount> counted_until_{};
  report::FirstDeliveries news_;
  report::Json marks_ = report::Json::array();
};

}  // namespace

report::Json read_stretch(const std::filesystem::path& folder, const record::Reader& reader,
                          const report::Grid& grid, std::span<const std::string> plot) {
  using namespace std::chrono_literals;
  const vehicle::Vehicle& vehicle = reader.info().vehicle;
  report::Plotter plotter(folder, vehicle, report::quantities_named(vehicle, plot, kMostLiveCurves), grid);
  // Far enough back that a message whose submit is not seen still shows as late.
  const Nanos from = grid.from - std::min<Nanos>(vehicle.classes.back().deadline, 10s) - 250ms;
  StretchReader stretch(vehicle, grid, from, plotter);
  reader.replay(stretch, {.attempts = false, .from = from, .to = grid.to});
  reader.replay(stretch, {.history = false, .from = grid.from, .to = grid.to});
  for (const record::Gap& gap : reader.gaps_between(grid.from, grid.to)) stretch.mark_gap(gap);
  return stretch.result();
}

}  // namespace kestrel::watch
