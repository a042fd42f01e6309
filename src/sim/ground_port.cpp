#include "sim/ground_port.hpp"

#include <poll.h>

#include "vehicle/named.hpp"

namespace kestrel::sim {
namespace {

using ground::Reason;
using ground::Verdict;

// A command that would wait longer for its stream's rate is refused, since it would be stale.
constexpr Nanos kLongestSpacing = std::chrono::seconds(1);
// One sync covers the commands that are due this soon.
constexpr Nanos kForesight = std::chrono::milliseconds(15);
// After a sync the run goes on for so many times as long before the next, so that a flood cannot slow it
// much.
constexpr int kRunsPerSync = 4;
// But no further than this, in vehicle time.
constexpr Nanos kLongestPause = std::chrono::milliseconds(10);
// At the run's end, for a link that has stopped reading its last notes.
constexpr std::chrono::seconds kLastPatience{5};

Nanos gap_of(const vehicle::Stream& stream) { return stream.min_gap.value_or(stream.period); }
Nanos share_of(const vehicle::Stream& stream) { return gap_of(stream) / stream.burst; }

}  // namespace

void GroundPort::visit(bool held) {
  while (auto client = acceptor_.next(link::Role::ground, link::Role::ground)) greet(std::move(*client));
  if (!tapping_) return;
  std::erase_if(links_, [](const auto& link) { return !link->watch; });
  if (simulation_.under_way()) {
    for (Command& command : std::exchange(heard_, {})) queue(std::move(command));
    if (held || simulation_.vehicle_time() >= synced_at_ + kLongestPause ||
        link::WallClock::now() >= next_sync_)
      send(take_due());
    refuse_the_unsent();
    // A node's turns are put off for as long as the wire does not need them.
    NodeSet nodes = 0;
    for (const auto& link : links_) nodes |= only(link->node);
    for (const auto& [message, command] : open_) nodes |= only(stream_of(command.stream).sender);
    simulation_.engine().catch_up(nodes);
    give_up_on_the_dead();
  }
  for (const auto& link : links_) {
    // Not at each visit to a link that has stopped, whose backlog would grow without end.
    if (link->notes.backlog() < ground::NoteChannel::kMostBacklog) tell_of_drops(*link);
    link->notes.flush();
  }
}

void GroundPort::tell_of_drops(Link& link) {
  if (link.dropped == 0) return;
  link.notes.add(
      {.stamp = {.position = std::exchange(link.dropped, 0)}, .kind = ground::Note::Kind::dropped});
}

void GroundPort::greet(link::Client client) {
  if (!client.peer.same_user || !journalist_)
    return client.answer({.error = "a link needs a vehicle that flies on this machine, and not for a pool"});
  const vehicle::Vehicle& vehicle = setup_.vehicle;
  const std::vector<std::string>& names = client.hello.names;
  std::vector<bool> wanted(vehicle.streams.size());
  NodeId node = kNoNode;
  try {
    node =
        static_cast<NodeId>(vehicle::index_named(vehicle.nodes, names.empty() ? "" : names[0], "node", "as"));
    if (vehicle.nodes[node].retired)
      throw vehicle::InputError(fmt::format("--as: {:?} is retired", names[0]));
    for (const std::string& name : std::span(names).subspan(1)) {
      const std::size_t id = vehicle::index_named(vehicle.streams, name, "stream");
      if (const vehicle::Stream& stream = vehicle.streams[id]; stream.retired || !stream.is_declared())
        throw vehicle::InputError(fmt::format("--stream: {:?} is {}, and has no packets", name,
                                              stream.is_declared() ? "retired" : "one of Kestrel's own"));
      wanted[id] = true;
    }
  } catch (const vehicle::InputError& error) {
    return client.answer({.error = error.what()});
  }
  for (StreamId id = 0; id < wanted.size(); ++id)
    wanted[id] = (wanted[id] || names.size() == 1) && !vehicle.is_hidden(id);
  client.answer({.setup = setup_});
  const auto link =
      std::make_shared<Link>(Link{ground::NoteChannel(std::move(client.channel)), node, std::move(wanted),
                                  std::vector<std::uint32_t>(vehicle.streams.size())});
  link->watch = acceptor_.loop().on_readable(link->notes.channel().fd(),
                                             [this, weak = std::weak_ptr(link)] { hear(weak.lock()); });
  links_.push_back(link);
  if (!std::exchange(tapping_, true)) simulation_.line_taps().push_back(this);
}

// The bus may be in the middle of a node's turn.
void GroundPort::hear(const std::shared_ptr<Link>& link) try {
  const auto take = [&](const ground::Note& note, ByteSpan data) {
    if (note.stream >= link->wanted.size() || !stream_of(note.stream).ground ||
        std::ssize(data) != stream_of(note.stream).bytes)
      throw link::LinkError("its command is malformed");
    heard_.push_back({link, note.number, note.stream, {data.begin(), data.end()}});
  };
  while (link->notes.receive(take)) continue;
} catch (const link::LinkError&) {
  link->watch.reset();
}

Nanos GroundPort::due(StreamId stream, const Lane& lane) const {
  return lane.free_at - gap_of(stream_of(stream)) + share_of(stream_of(stream));
}

void GroundPort::queue(Command command) {
  Lane& lane = lanes_[command.stream];
  const Nanos now = simulation_.vehicle_time();
  const Nanos share = share_of(stream_of(command.stream));
  const Nanos paid_at = std::max(lane.free_at, now) + (std::ssize(lane.waiting) + 1) * share;
  if (paid_at - gap_of(stream_of(command.stream)) > now + kLongestSpacing)
    return answer(command, {Verdict::refused, ground::reason_of(Refusal::over_rate)});
  lane.waiting.push_back(std::move(command));
}

std::vector<GroundPort::Command> GroundPort::take_due() {
  std::vector<Command> commands;
  const Nanos now = simulation_.vehicle_time();
  for (auto& [stream, lane] : lanes_) {
    for (; !lane.waiting.empty() && due(stream, lane) <= now + kForesight; lane.waiting.pop_front()) {
      Command& command = lane.waiting.front();
      command.at = std::max(due(stream, lane), now);
      if (is_over(command.at) || !contains(simulation_.engine().running(), stream_of(stream).sender)) {
        refuse(command);
      } else if (!command.from.expired()) {
        lane.free_at = std::max(lane.free_at, command.at) + share_of(stream_of(stream));
        commands.push_back(std::move(command));
      }
    }
  }
  // Those of one instant keep the order in which they came.
  std::ranges::stable_sort(commands, {}, [](const Command& one) { return std::pair(one.at, one.number); });
  return commands;
}

// They are not among the run's intrusions, which would grow without end.
void GroundPort::send(std::vector<Command> commands) {
  if (commands.empty()) return;
  std::vector<Intrusion> sends;
  for (Command& command : commands) {
    vehicle::Fault& fault = sends.emplace_back().fault;
    fault.kind = vehicle::FaultKind::send;
    fault.at = elapsed_at(command.at);
    fault.stream = command.stream;
    fault.data = command.data;
    planned_.emplace(command.at, std::move(command));
  }
  const link::WallClock::time_point began = link::WallClock::now();
  journalist_(sends);
  const link::WallClock::time_point synced = link::WallClock::now();
  next_sync_ = synced + kRunsPerSync * (synced - began);
  synced_at_ = simulation_.vehicle_time();
  for (const Intrusion& one : sends) simulation_.foresee(one);
}

void GroundPort::refuse(const Command& command) {
  answer(command, {Verdict::refused, is_over(command.at) ? Reason::no_run : Reason::sender_down});
}

void GroundPort::refuse_the_unsent() {
  while (!planned_.empty() && planned_.begin()->first <= simulation_.vehicle_time())
    refuse(planned_.extract(planned_.begin()).mapped());
}

// Only its sender would have been told.
void GroundPort::give_up_on_the_dead() {
  std::erase_if(open_, [this](const auto& open) {
    const NodeId sender = stream_of(open.second.stream).sender;
    if (contains(simulation_.engine().alive(), sender) && simulation_.life(sender) == std::get<1>(open.first))
      return false;
    answer(open.second, {Verdict::unknown, Reason::sender_down});
    return true;
  });
}

void GroundPort::on_lines(const node::Reply& lines) {
  for (const auto& link : links_) {
    for_each_message(lines, only(link->node),
                     [&](const record::Batch& by, record::Position position,
                         const record::HistoryEntry& entry, ByteSpan bytes) {
                       const StreamId stream = setup_.vehicle.original(entry.stream);
                       if (!link->wanted[stream]) return;
                       const std::uint32_t count = link->counts[stream]++;
                       if (link->notes.backlog() >= ground::NoteChannel::kMostBacklog)
                         return void(++link->dropped);
                       tell_of_drops(*link);
                       link->notes.add({.stamp = {by.at, position},
                                        .number = count,
                                        .stream = stream,
                                        .kind = ground::Note::Kind::message},
                                       bytes);
                     });
  }
  if (!planned_.empty() || !open_.empty())
    std::ranges::for_each(lines.events, std::bind_front(&GroundPort::on_event, this));
}

// A scenario may send on the same stream at the same instant.
void GroundPort::on_submit(const record::Event& submit) {
  const auto [first, end] = planned_.equal_range(submit.at);
  const auto found = std::find_if(first, end, [&](const auto& one) {
    record::Event own;
    record::set_payload(own, one.second.data);
    return one.second.stream == submit.stream && own.data == submit.data;
  });
  if (found != end)
    open_.emplace(Message{submit.stream, submit.life, submit.n}, std::move(planned_.extract(found).mapped()));
}

void GroundPort::on_event(const record::Event& event) {
  using enum record::EventKind;
  if (event.kind == submit) return on_submit(event);
  if (event.kind == excluded) return;
  const auto open = open_.extract({event.stream, event.life, event.n});
  if (!open) return;
  ground::Outcome outcome{Verdict::unknown};
  if (event.kind == accept) outcome = {Verdict::accepted, Reason::none, event.late};
  if (event.kind == refuse) outcome = {Verdict::refused, ground::reason_of(event.reason)};
  answer(open.mapped(), outcome, ground::Stamp{event.at, event.position});
}

void GroundPort::answer(const Command& command, ground::Outcome outcome, std::optional<ground::Stamp> stamp) {
  if (const auto link = command.from.lock()) {
    link->notes.add({.stamp = stamp.value_or(ground::Stamp{simulation_.vehicle_time()}),
                     .number = command.number,
                     .kind = ground::Note::Kind::outcome,
                     .outcome = outcome});
  }
}

void GroundPort::finish() {
  give_up_on_the_dead();
  for (const auto& link : std::exchange(links_, {})) {
    ground::NoteChannel& notes = link->notes;
    tell_of_drops(*link);
    notes.add({.stamp = {simulation_.vehicle_time()}, .kind = ground::Note::Kind::end});
    do {
      notes.flush();
    } while (notes.backlog() != 0 && os::is_ready(notes.channel().fd(), POLLOUT, kLastPatience));
  }
}

}  // namespace kestrel::sim
