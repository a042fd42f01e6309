#include "link/tree_link.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <cstring>

#include "link/board.hpp"
#include "link/late_states.hpp"
#include "link/node_process.hpp"
#include "link/self_copy.hpp"
#include "link/stamp.hpp"
#include "os/child.hpp"

namespace kestrel::link {
namespace {

using Kind = Letter::Kind;

struct LetterHead {
  std::int64_t kind;
  std::int64_t number;
};

// Meanwhile the program cannot tell that it has a child, nor lose its status.
class OwnChild {
 public:
  OwnChild() {
    const struct sigaction plain {};
    ::sigaction(SIGCHLD, &plain, &programs_);
  }
  OwnChild(const OwnChild&) = delete;
  OwnChild& operator=(const OwnChild&) = delete;
  ~OwnChild() { ::sigaction(SIGCHLD, &programs_, nullptr); }

 private:
  struct sigaction programs_ {};
};

// The copy returns at once, with the new socket and bell in place of the old. The program itself returns
// when that has ended.
void obey_copy(const Letter& letter, Channel& channel, std::vector<int> own) {
  const std::vector<Fd> given = channel.take_attached();
  const std::vector<int> replaced = own;
  for (const Fd& one : given) own.push_back(one.get());
  const std::string_view folders = letter.text();
  const OwnChild own_child;
  const SelfCopy copy =
      copy_self(own, folders.substr(0, folders.find('\0')), folders.substr(folders.find('\0') + 1));
  if (copy.pid == 0) {
    for (std::size_t index = 0; index < given.size(); ++index)
      checked(::dup3(given[index].get(), replaced.at(index), O_CLOEXEC), "dup3");
    return;
  }
  Channel to_branch(Fd(::fcntl(given.at(0).get(), F_DUPFD_CLOEXEC, 0)), kLongestLetter);
  Letter{Kind::copied, copy.pid, std::as_bytes(std::span(copy.obstacle))}.send(to_branch);
  if (copy.pid < 0) return;
  // The bus hangs up to have the copy killed.
  os::Child child = os::Child::adopt(copy.pid).value();
  std::array<pollfd, 2> ends{{{child.descriptor(), POLLIN, 0}, {to_branch.fd(), POLLRDHUP, 0}}};
  TEMP_FAILURE_RETRY(::poll(ends.data(), ends.size(), -1));
  child.kill();
  // To close it would not do, since a process that the copy has forked may have it too.
  const std::shared_ptr<void> hung_up(nullptr, [&](void*) { ::shutdown(to_branch.fd(), SHUT_RDWR); });
  try {
    Letter{Kind::ended, child.wait()}.send(to_branch);
  } catch (const LinkError&) {
    return;  // the branch is over
  }
}

}  // namespace

void Letter::send(Channel& channel, std::span<const int> attached) const {
  const LetterHead head{static_cast<std::int64_t>(kind), number};
  std::vector<std::byte> bytes(sizeof head + body.size());
  std::memcpy(bytes.data(), &head, sizeof head);
  std::ranges::copy(body, bytes.begin() + sizeof head);
  channel.send(bytes, attached);
}

Letter Letter::receive(Channel& channel, std::chrono::milliseconds patience) {
  const std::optional<Message> message = channel.receive(patience);
  if (!message) throw Stalled();
  if (message->size() < sizeof(LetterHead)) throw LinkError("its message has too few bytes");
  const auto& head = *reinterpret_cast<const LetterHead*>(message->data());
  return {static_cast<Kind>(head.kind), head.number, message->subspan(sizeof head)};
}

std::array<Channel, 2> channel_pair() {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  return {Channel(Fd(ends[0]), kLongestLetter), Channel(Fd(ends[1]), kLongestLetter)};
}

void send_disk(Channel& channel, disk::Medium& disk) {
  for (const disk::SegmentId segment : disk.segments()) {
    const disk::Buffer bytes = disk.read(segment, 0, disk.size(segment));
    Letter{Kind::segment, segment, std::as_bytes(std::span(bytes))}.send(channel);
  }
  Letter{Kind::end}.send(channel);
}

void receive_disk(Channel& channel, disk::Medium& disk, std::chrono::milliseconds patience) {
  for (const disk::SegmentId segment : disk.segments()) disk.remove(segment);
  for (Letter next{}; (next = Letter::receive(channel, patience)).kind != Kind::end;) {
    if (next.kind != Kind::segment || !disk.write(next.number, 0, next.items<std::uint8_t>()))
      throw LinkError("its disk did not come whole");
  }
}

bool is_in_tree() { return std::getenv(kTreeVariable) != nullptr; }

void serve_in_tree(node::Application& application) {
  // Never freed, since states may be given at exit.
  Channel& channel = *new Channel(Fd(std::stoi(std::getenv(kTreeVariable))), kLongestLetter);
  ::fcntl(channel.fd(), F_SETFD, FD_CLOEXEC);
  divert_late_states([&channel](const Hello& states) {
    const std::string text = encode(states);
    Letter{Kind::late_states, 0, std::as_bytes(std::span(text))}.send(channel);
  });
  buffer_output_by_line();
  channel.send(encode(Hello{.pid = ::getpid()}));
  const node::Setup setup = decode_welcome(channel.receive(Channel::kForever).value()).setup.value();
  const NodeId node = setup.vehicle.find_node(Attachment::node_in_environment()).value();
  std::vector<Fd> given = channel.take_attached();
  Board board(std::move(given.at(0)));
  const Fd& bell = given.at(1);
  const auto disk = setup.vehicle.nodes[node].is_computer() ? disk::memory_medium() : nullptr;
  if (disk) receive_disk(channel, *disk, Channel::kForever);
  const auto deployment = deploy::deploy(setup.vehicle, setup.protocol);
  node::Software software(setup, *deployment, node, disk, application);
  software.before_callback = [](Nanos, std::uint32_t) {};
  software.on_lines = std::bind_front(&Board::add_piece, &board, node);
  for (node::Order order{}; order != node::Order::stop;) {
    const node::Turn& turn = board.await_turn(node, bell);
    if (turn.until == kReadLetter) {
      obey_copy(Letter::receive(channel), channel, {channel.fd(), bell.get(), board.fd()});
      continue;
    }
    order = turn.order;
    board.answer(node, software.take(turn, board.ring()));
    if (disk && (order == node::Order::lose_power || order == node::Order::stop)) send_disk(channel, *disk);
  }
}

void serve_in_tree(Channel& channel, const vehicle::Plant& declared, node::LocalPlant& plant) {
  buffer_output_by_line();
  plant.on_failed_check = [&] {
    const record::ProgramFailure& check = plant.failures().front();
    Letter{Kind::failed_check, check.at.count(), std::as_bytes(std::span(check.error))}.send(channel);
  };
  for (std::vector<double> values;;) {
    const Letter letter = Letter::receive(channel);
    if (letter.kind == Kind::end) return;
    if (letter.kind == Kind::copy) {
      obey_copy(letter, channel, {channel.fd()});
      continue;
    }
    const auto outputs = plant.advance(Nanos{letter.number}, letter.items<node::InputChange>());
    values.assign(outputs.begin(), outputs.end());
    values.insert(values.end(), plant.resting().begin(), plant.resting().end());
    values.resize(declared.values.size());
    Letter{Kind::outputs, 0, std::as_bytes(std::span(values))}.send(channel);
  }
}

}  // namespace kestrel::link
