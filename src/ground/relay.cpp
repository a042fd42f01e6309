#include "ground/relay.hpp"

#include <fmt/format.h>

#include "link/address.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::ground {
namespace {

// Of datagrams, or of the bus's batches, before the other vehicles have their turn.
constexpr int kShare = 64;
// Their notes fit the channel's backlog, so a bus that stands still costs no more memory than that.
constexpr std::size_t kMostOpen = NoteChannel::kMostBacklog / (sizeof(Note) + kMaxMessageBytes);

}  // namespace

Relay::Relay(os::EventLoop& loop, std::filesystem::path folder, os::Fd commands, const Endpoint& ground,
             Senders& senders)
    : loop_(loop),
      folder_(std::move(folder)),
      commands_(std::move(commands)),
      downlink_(ground),
      senders_(senders) {
  watch_commands();
}

void Relay::watch_commands() {
  commands_watch_ = loop_.on_readable(commands_.get(), [this] { commands_ready_ = true; });
}

void Relay::watch_bus(link::Channel bus) {
  bus_watch_ = loop_.on_readable(bus.fd(), [this] { bus_ready_ = true; });
  bus_.emplace(std::move(bus));
  bus_ready_ = true;
}

void Relay::seek(const link::Hello& hello) try {
  link::Channel bus(link::connect_to(folder_), link::kLongestWelcome);
  bus.send(encode(hello));
  watch_bus(std::move(bus));
  state_ = State::greeting;
  // Until the bus has said which commands there are, they wait in the socket.
  commands_watch_.reset();
  commands_ready_ = false;
} catch (const link::LinkError&) {  // NOLINT(bugprone-empty-catch): it is sought again
}

void Relay::adopt(link::Channel bus, const link::Welcome& welcome) {
  watch_bus(std::move(bus));
  begin(welcome);
}

void Relay::begin(const link::Welcome& welcome) {
  if (!welcome.setup) throw vehicle::InputError(fmt::format("{}: {}", folder_.string(), welcome.error));
  vehicle_ = welcome.setup->vehicle;
  apids_ = Apids(vehicle_);
  state_ = State::linked;
  watch_commands();
}

bool Relay::work() {
  if (bus_ready_) hear_bus();
  if (commands_ready_) hear_commands();
  if (bus_) bus_->flush();
  flush();
  return bus_ready_ || commands_ready_;
}

void Relay::flush() { counts_.dropped += downlink_.flush(); }

void Relay::hear_bus() try {
  if (state_ == State::greeting) {
    const std::optional<link::Message> welcome = bus_->channel().receive({});
    bus_ready_ = welcome.has_value();
    if (welcome) begin(link::decode_welcome(*welcome));
  }
  const std::function<void(const Note&, ByteSpan)> take = std::bind_front(&Relay::take_note, this);
  for (int batch = 0; batch < kShare && bus_ready_; ++batch) bus_ready_ = bus_->receive(take);
} catch (const link::LinkError&) {
  counts_.is_cut_short = !has_heard_the_end_;
  end();
}

void Relay::take_note(const Note& note, ByteSpan bytes) {
  time_ = std::max(time_, note.stamp.at);
  if (note.kind == Note::Kind::message) {
    ++counts_.messages;
    put_telemetry(downlink_.next(), apids_.of(note.stream), note.number, note.stamp, bytes);
  } else if (note.kind == Note::Kind::dropped) {
    counts_.messages += note.stamp.position;
    counts_.dropped += note.stamp.position;
  } else if (note.kind == Note::Kind::end) {
    has_heard_the_end_ = winding_down_ = true;
    answer_open({Verdict::refused, Reason::no_run});
  } else if (const auto command = open_.extract(note.number)) {
    answer(command.mapped(), note.outcome, note.stamp);
  }
}

void Relay::hear_commands() {
  struct Datagram {
    std::array<std::uint8_t, kPrimaryHeaderBytes + kMaxMessageBytes + 1>
        room;  // a longer one is too long too
    ssize_t size;
    sockaddr_storage from;
  };
  std::array<Datagram, kShare> datagrams;
  std::size_t count = 0;
  while (count < datagrams.size() && commands_ready_) {
    auto& [room, size, from] = datagrams[count];
    socklen_t length = sizeof from;
    size =
        ::recvfrom(commands_.get(), room.data(), room.size(), 0, reinterpret_cast<sockaddr*>(&from), &length);
    commands_ready_ = size >= 0;
    count += commands_ready_ ? 1 : 0;
  }
  senders_.look_again();
  for (const Datagram& one : std::span(datagrams).first(count))
    take_command(std::span(one.room).first(one.size), Endpoint(one.from));
}

void Relay::take_command(ByteSpan datagram, const Endpoint& from) {
  const Label label = label_of(datagram);
  if (!senders_.may_command(from)) return answer(label, {Verdict::rejected, Reason::bad_user}, {time_});
  if (vehicle_.nodes.empty()) return answer(label, {Verdict::refused, Reason::no_run}, {});
  const std::variant<Command, Reason> read = read_command(datagram, vehicle_, apids_);
  if (const Reason* flaw = std::get_if<Reason>(&read))
    return answer(label, {Verdict::rejected, *flaw}, {time_});
  if (!bus_ || winding_down_) return answer(label, {Verdict::refused, Reason::no_run}, {time_});
  if (open_.size() >= kMostOpen)
    return answer(label, {Verdict::refused, reason_of(Refusal::queue_full)}, {time_});
  const auto& [stream, data] = std::get<Command>(read);
  bus_->add({.number = next_number_, .stream = stream}, data);
  open_.emplace(next_number_++, label);
}

void Relay::answer(Label command, Outcome outcome, Stamp stamp) {
  ++counts_.outcomes.at(static_cast<std::size_t>(outcome.verdict));
  put_outcome(downlink_.next(), answers_++, stamp, command, outcome,
              counts_.outcomes[static_cast<std::size_t>(Verdict::rejected)]);
}

void Relay::answer_open(Outcome outcome) {
  for (const auto& [number, command] : std::exchange(open_, {})) answer(command, outcome, {time_});
}

void Relay::end() {
  answer_open({Verdict::unknown, Reason::link_lost});
  bus_watch_.reset();
  bus_.reset();
  bus_ready_ = false;
  state_ = State::over;
  watch_commands();
}

void Relay::close() {
  end();
  // A ground system that never stops sending must not keep the link from ending.
  commands_ready_ = true;
  for (std::size_t taken = 0; commands_ready_ && taken < kMostOpen; taken += kShare) hear_commands();
  flush();
}

}  // namespace kestrel::ground
