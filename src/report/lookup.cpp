#include "report/lookup.hpp"

#include <functional>

#include "record/bodies.hpp"

namespace kestrel::report {
namespace {

using record::Event;
using record::EventKind;

// A message is looked for within this time of another line that is about it.
constexpr Nanos kSearchSpan = std::chrono::seconds(10);

bool carries(const record::HistoryEntry& entry, const Event& submit) {
  return entry.stream == submit.stream && entry.size == submit.size && entry.data == submit.data;
}

struct SubmitFinder final : record::Observer {
  void on_body(ByteSpan body) override { bodies.add(body); }
  void on_progress(Nanos /*at*/) override { bodies.clear(); }
  void on_event(const Event& event) override {
    if (event.kind == EventKind::excluded || event.stream != stream) return;
    if (event.kind == EventKind::submit) {
      const ByteSpan payload = bodies.payload(event);
      if (wants(event)) found.push_back({event, {payload.begin(), payload.end()}});
      return;
    }
    const auto own = std::find_if(found.rbegin(), found.rend(), [&](const Submit& submit) {
      return submit.event.n == event.n && submit.event.life == event.life;
    });
    if (own != found.rend()) own->outcome = event;
  }

  StreamId stream = 0;
  std::function<bool(const Event&)> wants;
  record::Bodies bodies;
  std::vector<Submit> found;
};

std::vector<Submit> find_submits(const record::Reader& reader, StreamId stream, Nanos from, Nanos to,
                                 std::function<bool(const Event&)> wants) {
  SubmitFinder finder;
  finder.stream = stream;
  finder.wants = std::move(wants);
  reader.replay(finder, {.attempts = false, .from = from, .to = to});
  return std::move(finder.found);
}

using ArrivalTest =
    std::function<bool(const record::Delivery&, record::Position, const record::HistoryEntry&)>;

struct ArrivalFinder final : record::Observer {
  void on_delivery(const record::Delivery& delivery) override {
    for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
      if (!found && wants(delivery, position++, entry)) found = {delivery.at, entry};
    }
  }

  ArrivalTest wants;
  std::optional<Arrival> found;
};

std::optional<Arrival> first_arrival(const record::Reader& reader, Nanos from, Nanos to, ArrivalTest wants) {
  ArrivalFinder finder;
  finder.wants = std::move(wants);
  record::Playback playback(reader, finder, {.attempts = false, .from = from, .to = to});
  while (!finder.found && playback.step()) {
  }
  return finder.found;
}

std::optional<record::Position> position_of(const Submit& submit) {
  if (!submit.outcome || submit.outcome->kind != EventKind::accept) return std::nullopt;
  return submit.outcome->position;
}

}  // namespace

std::vector<Submit> find_numbered(const record::Reader& reader, StreamId stream, std::uint64_t n) {
  return find_submits(reader, stream, kLongAgo, kNever, [&](const Event& event) { return event.n == n; });
}

std::optional<Submit> find_next(const record::Reader& reader, StreamId stream, Nanos from) {
  const Nanos to = from + reader.info().vehicle.streams[stream].period + kSearchSpan;
  bool seen = false;
  const std::vector<Submit> found = find_submits(reader, stream, from, to, [&](const Event& event) {
    return event.at >= from && !std::exchange(seen, true);
  });
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::optional<Arrival> find_position(const record::Reader& reader, record::Position position) {
  return first_arrival(reader, kLongAgo, kNever,
                       [&](const auto&, record::Position other, const auto&) { return other == position; });
}

// Only an accept ties a message to its position. A sender that crashed has left none, and then the bytes
// decide.
std::optional<Submit> find_origin(const record::Reader& reader, record::Position position,
                                  const Arrival& arrival) {
  std::optional<Submit> likely;
  for (const Submit& submit : find_submits(
           reader, arrival.entry.stream, arrival.at - kSearchSpan, arrival.at + kSearchSpan,
           [&](const Event& event) { return event.at <= arrival.at && carries(arrival.entry, event); })) {
    if (position_of(submit) == position) return submit;
    if (!submit.outcome || submit.outcome->kind == EventKind::unknown) likely = submit;
  }
  return likely;
}

std::optional<Arrival> find_arrival(const record::Reader& reader, const Submit& submit, NodeId node) {
  const std::optional<record::Position> own = position_of(submit);
  return first_arrival(reader, submit.event.at, submit.event.at + kSearchSpan,
                       [&](const record::Delivery& delivery, record::Position position, const auto& entry) {
                         return contains(delivery.nodes, node) && delivery.at >= submit.event.at &&
                                (own ? position == own : carries(entry, submit.event));
                       });
}

}  // namespace kestrel::report
