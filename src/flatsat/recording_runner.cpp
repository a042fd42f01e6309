#include "flatsat/recording_runner.hpp"

#include <fmt/format.h>

#include "node/misuse.hpp"
#include "os/output.hpp"

namespace kestrel::flatsat {
namespace {

std::invalid_argument no_plant(std::string_view name) {
  return std::invalid_argument(fmt::format("on a real interface there is no plant, and so no {}", name));
}

}  // namespace

RecordingRunner::RecordingRunner(const firmware::Boot& boot, const vehicle::Vehicle& vehicle,
                                 node::Application& application, protocol::core::Arena& arena,
                                 LifeRecord& record)
    : Runner(boot, vehicle, application, arena),
      record_(record),
      numbers_(vehicle.streams.size()),
      request_memory_(node::RequestQueue::memory_for(kQueueBytes)) {
  requests_.use(request_memory_);
}

void RecordingRunner::on_misuse(node::Misuse what, StreamId stream, std::size_t size) const {
  node::throw_misuse(vehicle_, node_, what, stream, size);
}

bool RecordingRunner::admit(StreamId stream, node::Serial n, ByteSpan data) {
  record_.add(event(record::EventKind::submit, stream, n), data);
  if (!requests_.has_room(data)) {
    request_memory_.resize(2 * request_memory_.size());
    requests_.use(request_memory_);
  }
  return true;
}

void RecordingRunner::tell_leaving() {
  record_.add(record::Fault{.at = now_, .kind = record::FaultKind::leave});
  application_.on_leaving();
}

void RecordingRunner::tell_left() {
  record_.add(record::Fault{.at = now_, .kind = record::FaultKind::left});
  application_.on_left();
}

double RecordingRunner::sense(std::string_view output) const { throw no_plant(output); }

void RecordingRunner::actuate(std::string_view input, double /*value*/) { throw no_plant(input); }

void RecordingRunner::check(bool condition, std::string_view what) {
  if (condition || std::exchange(check_failed_, true)) return;
  say(fmt::format("failed its check: {}", what));
  record_.note_failure("assertion", what);
}

void RecordingRunner::on_deliver(node::Position first, std::span<const protocol::Entry> entries) {
  for (node::Position position = first; const protocol::Entry& entry : entries) {
    record_.add(now_, position++, {.stream = entry.stream, .late = entry.late}, entry.bytes());
    if (!entry.is_view()) continue;
    std::vector<std::string_view> names;
    for_each_node(entry.members(), [&](NodeId member) { names.push_back(vehicle_.nodes[member].name); });
    say(fmt::format("the members are {}", fmt::join(names, ", ")));
  }
  if (clock_error()) record_.note_vehicle_time(now_, application_clock_.read(now_).now);
  Runner::on_deliver(first, entries);
}

void RecordingRunner::on_accept(StreamId stream, node::Serial n, node::Position position, bool late) {
  record::Event accept = event(record::EventKind::accept, stream, n);
  accept.position = position;
  accept.late = late;
  record_.add(accept);
  application_.on_accept(stream, n, position, late);
}

void RecordingRunner::on_refuse(StreamId stream, node::Serial n, Refusal reason) {
  record::Event refusal = event(record::EventKind::refuse, stream, n);
  refusal.reason = reason;
  record_.add(refusal);
  application_.on_refuse(stream, n, reason);
}

void RecordingRunner::on_unknown(StreamId stream, node::Serial n) {
  record_.add(event(record::EventKind::unknown, stream, n));
  application_.on_unknown(stream, n);
}

void RecordingRunner::on_excluded() {
  record_.add(record::Event{.at = now_, .kind = record::EventKind::excluded});
  say("no longer a member");
  Runner::on_excluded();
}

void RecordingRunner::on_wrong_plan() {
  record_.add(record::Fault{.at = now_, .kind = record::FaultKind::plan_refused});
  say("cannot join, since the group on this bus runs another vehicle file or another release");
  application_.on_wrong_plan();
}

record::Event RecordingRunner::event(record::EventKind kind, StreamId stream, node::Serial n) {
  return {.at = now_, .n = numbers_[stream].widen(n), .stream = stream, .kind = kind};
}

void RecordingRunner::say(std::string_view news) const {
  os::remark(fmt::format("kestrel: {}: {}\n", vehicle_.nodes[node_].name, news));
}

}  // namespace kestrel::flatsat
