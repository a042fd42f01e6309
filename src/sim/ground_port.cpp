#include "sim/ground_port.hpp"

#include <poll.h>

#include "vehicle/named.hpp"

namespace kestrel::sim {
namespace {

using ground::Reason;
using ground::Verdict;

// A command that would wait longer for its stream's rate is refused, since it would be stale.
constexpr Nanos kLongestSpacing = std::chrono::seconds(1);
// For a link to read its last notes.
constexpr std::chrono::milliseconds kLastPatience{500};

Nanos gap_of(const vehicle::Stream& stream) { return stream.min_gap.value_or(stream.period); }
Nanos share_of(const vehicle::Stream& stream) { return gap_of(stream) / stream.burst; }

}  // namespace

void GroundPort::visit() {
  while (auto client = acceptor_.next(link::Role::ground, link::Role::ground)) greet(std::move(*client));
  if (!tapping_) return;
  std::erase_if(links_, [](const auto& link) { return !link->watch; });
  if (simulation_.under_way()) {
    for (Command& command : std::exchange(heard_, {})) queue(std::move(command));
    send(take_due());
    // A node's turns are put off for as long as the wire does not need them.
    NodeSet nodes = 0;
    for (const auto& link : links_) nodes |= only(link->node);
    for (const auto& [message, command] : open_) nodes |= only(stream_of(command.stream).sender);
    simulation_.engine().catch_up(nodes);
    give_up_on_the_dead();
  }
  for (const auto& link : links_) link->notes.flush();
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
    for (const std::string& name : std::span(names).subspan(1))
      wanted[vehicle::index_named(vehicle.streams, name, "stream")] = true;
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
  const bool over = simulation_.elapsed() >= simulation_.duration();
  for (auto& [stream, lane] : lanes_) {
    for (; !lane.waiting.empty() && (over || due(stream, lane) <= now); lane.waiting.pop_front()) {
      Command& command = lane.waiting.front();
      if (over || !contains(simulation_.engine().running(), stream_of(stream).sender)) {
        answer(command, {Verdict::refused, over ? Reason::no_run : Reason::sender_down});
      } else if (!command.from.expired()) {
        lane.free_at = std::max(lane.free_at, now) + share_of(stream_of(stream));
        commands.push_back(std::move(command));
      }
    }
  }
  // Those of one instant keep the order in which they came.
  std::ranges::stable_sort(commands, {}, &Command::number);
  return commands;
}

// They are journalled together, and are not among the run's intrusions, which would grow without end.
void GroundPort::send(std::vector<Command> commands) {
  if (commands.empty()) return;
  std::vector<Intrusion> sends(commands.size());
  for (std::size_t index = 0; Intrusion & one : sends) {
    one.fault.kind = vehicle::FaultKind::send;
    one.fault.at = simulation_.elapsed();
    one.fault.stream = commands[index].stream;
    one.fault.data = std::move(commands[index++].data);
  }
  journalist_(sends);
  for (std::size_t index = 0; Intrusion & one : sends) {
    one.fault.at = {};
    sending_ = std::move(commands[index++]);
    simulation_.inject(one.fault);
    if (const auto unsent = std::exchange(sending_, {}))
      answer(*unsent, {Verdict::refused, Reason::sender_down});
  }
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
                       link->notes.add({.stamp = {by.at, position},
                                        .number = count,
                                        .stream = stream,
                                        .kind = ground::Note::Kind::message},
                                       bytes);
                     });
  }
  if (sending_ || !open_.empty())
    std::ranges::for_each(lines.events, std::bind_front(&GroundPort::on_event, this));
}

void GroundPort::on_event(const record::Event& event) {
  using enum record::EventKind;
  const Message message{event.stream, event.life, event.n};
  if (event.kind == submit && sending_ && sending_->stream == event.stream)
    open_.emplace(message, *std::exchange(sending_, {}));
  if (event.kind == submit || event.kind == excluded) return;
  const auto open = open_.extract(message);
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
  const link::WallClock::time_point last = link::WallClock::now() + kLastPatience;
  for (const auto& link : std::exchange(links_, {})) {
    ground::NoteChannel& notes = link->notes;
    notes.add({.stamp = {simulation_.vehicle_time(), link->dropped}, .kind = ground::Note::Kind::end});
    for (notes.flush(); notes.backlog() != 0 && link::WallClock::now() < last; notes.flush())
      os::is_ready(notes.channel().fd(), POLLOUT, kLastPatience / 10);
  }
}

}  // namespace kestrel::sim
