#include "report/named.hpp"

#include <fmt/format.h>

#include <charconv>

#include "vehicle/input_error.hpp"

namespace kestrel::report {
namespace {

using record::EventKind;
using vehicle::InputError;

std::optional<StreamId> stream_named(std::string_view name, const vehicle::Vehicle& vehicle) {
  const auto found = std::ranges::find(vehicle.streams, name, &vehicle::Stream::name);
  if (found == vehicle.streams.end()) return std::nullopt;
  return static_cast<StreamId>(found - vehicle.streams.begin());
}

// A verdict writes "imu.rate #12", and a stream's own name may have a '#' in it.
Named parse_one(std::string_view name, const vehicle::Vehicle& vehicle) {
  if (const auto stream = stream_named(name, vehicle)) return {*stream, {}};
  const std::size_t mark = std::min(name.rfind('#'), name.size());
  std::string_view front = name.substr(0, mark);
  if (front.ends_with(' ') && !stream_named(front, vehicle)) front.remove_suffix(1);
  const auto stream = stream_named(front, vehicle);
  if (!stream) throw InputError(fmt::format("--why: the vehicle has no stream {:?}", front));
  std::uint64_t n = 0;
  const char* end = name.data() + name.size();
  if (const auto parsed = std::from_chars(name.data() + mark + 1, end, n);
      parsed.ec != std::errc{} || parsed.ptr != end)
    throw InputError(fmt::format("--why takes STREAM or STREAM#NUMBER, not {:?}", name));
  return {*stream, n};
}

// The submits and outcomes of those messages.
struct Lines final : record::Observer {
  explicit Lines(std::span<const Named> asked) : named(asked) {}

  void on_event(const record::Event& event) override {
    const auto names_it = [&](const Named& one) { return one.stream == event.stream && one.n == event.n; };
    if (event.kind != EventKind::excluded && std::ranges::any_of(named, names_it)) events.push_back(event);
  }

  std::span<const Named> named;
  std::vector<record::Event> events;
};

Moment moment_of_submit(const record::Event& submit, const Lines& lines, const vehicle::Vehicle& vehicle,
                        const verify::Verdict& verdict) {
  const vehicle::Stream& stream = vehicle.streams[submit.stream];
  std::string title = fmt::format("{} #{}", stream.name, submit.n);
  if (submit.life > 1) title += fmt::format(" of life {}", submit.life);
  for (const verify::TimedMessage& timed : verdict.watched) {
    if (timed.stream == submit.stream && timed.n == submit.n && timed.submitted == submit.at)
      return moment_of(title, timed);
  }
  const auto outcome = std::ranges::find_if(lines.events, [&](const record::Event& one) {
    return one.kind != EventKind::submit && one.stream == submit.stream && one.n == submit.n &&
           one.life == submit.life;
  });
  const bool ended = outcome != lines.events.end();
  const Nanos waited = ended ? outcome->at - submit.at : vehicle.deadline(stream);
  Moment moment = moment_of(title, {submit.at, waited, submit.n, submit.stream});
  moment.undelivered = ended ? record::name_of(outcome->kind, record::kEventNames) : "no outcome";
  if (ended && outcome->kind == EventKind::refuse)
    moment.undelivered += fmt::format(" ({})", record::name_of(outcome->reason, kRefusalNames));
  return moment;
}

}  // namespace

std::vector<Named> parse_named(std::span<const std::string> names, const vehicle::Vehicle& vehicle) {
  std::vector<Named> named;
  for (const std::string& name : names) named.push_back(parse_one(name, vehicle));
  return named;
}

std::vector<Moment> named_moments(std::span<const Named> named, const record::Reader& reader,
                                  const verify::Verdict& verdict) {
  const vehicle::Vehicle& vehicle = reader.info().vehicle;
  Lines lines(named);
  if (!named.empty()) reader.replay(lines, {.attempts = false});
  std::vector<Moment> moments;
  for (const auto& [stream, n] : named) {
    const std::size_t before = moments.size();
    const std::string& name = vehicle.streams[stream].name;
    const verify::TimedMessage& slowest = verdict.streams[stream].slowest;
    if (!n && slowest.latency > Nanos{0}) moments.push_back(moment_of("Slowest of " + name, slowest));
    for (const record::Event& event : lines.events) {
      if (event.kind == EventKind::submit && event.stream == stream && event.n == n)
        moments.push_back(moment_of_submit(event, lines, vehicle, verdict));
    }
    if (moments.size() > before) continue;
    throw InputError(n ? fmt::format("--why: {} #{} was never submitted", name, *n)
                       : fmt::format("--why: no message of {} went between correct nodes", name));
  }
  return moments;
}

}  // namespace kestrel::report
