#include "link/node_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include <csignal>
#include <cstdlib>

#include "link/acceptor.hpp"
#include "link/board.hpp"
#include "link/stamp.hpp"
#include "link/stepper.hpp"
#include "node/traffic.hpp"

namespace kestrel::link {
namespace {

std::string from_environment(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// While this is on, the kernel kills this process the moment the bus closes its end, be it for a scripted
// crash or because the bus died: asleep, stopped or in an endless loop, it cannot outlive its place on the
// bus.
void die_with(const Channel& channel, bool on) {
  checked(::fcntl(channel.fd(), F_SETOWN, ::getpid()), "fcntl");
  checked(::fcntl(channel.fd(), F_SETSIG, SIGKILL), "fcntl");
  checked(::fcntl(channel.fd(), F_SETFL, on ? O_ASYNC : 0), "fcntl");
  if (on && channel.hung_up()) std::raise(SIGKILL);
}

// The bus is told of whatever the software throws, and it is then thrown on.
template <class Answer>
void take_turn(node::Software& software, const node::Turn& turn, node::EventRing log, const Stamper& stamper,
               Answer answer) {
  node::Reply reply;
  software.prefetch();
  try {
    reply = software.take(turn, log);
  } catch (const std::exception& error) {
    answer(Thrown(error.what(), stamper.at()), true);
    throw;
  }
  answer(reply, turn.order == node::Order::stop);
}

void serve_on_board(node::Software& software, const Stamper& stamper, NodeId node, const Channel& channel,
                    Fd memory, const Fd& bell) {
  Board board(std::move(memory));
  // The tail end of the bus's send of the welcome would set it off too. That is over by the first turn.
  std::array<pollfd, 2> first_turn_or_hangup{{{bell.get(), POLLIN, 0}, {channel.fd(), POLLRDHUP, 0}}};
  while (::poll(first_turn_or_hangup.data(), first_turn_or_hangup.size(), -1) < 0) continue;
  die_with(channel, true);
  for (bool over = false; !over;) {
    take_turn(software, board.await_turn(node, bell), board.ring(), stamper,
              [&](const auto& answer, bool last) {
                over = last;
                if (last) die_with(channel, false);
                board.answer(node, answer);
              });
  }
}

void serve_on_socket(node::Software& software, const Stamper& stamper, Channel& channel) {
  std::vector<wire::Report> ring;
  std::vector<std::byte> outbox;
  try {
    for (bool over = false; !over;) {
      const node::Turn turn = decode_turn(*channel.receive(Channel::kForever), ring);
      take_turn(software, turn, ring, stamper, [&](const auto& answer, bool last) {
        over = last;
        outbox.resize(encoded_size(answer));
        encode(answer, outbox.data());
        channel.send(outbox);
      });
    }
  } catch (const LinkError&) {
    std::raise(SIGKILL);
  }
}

std::pair<Channel, Welcome> attach(const Attachment& attachment, const std::string& name, bool wants_setup) {
  return greet_bus(attachment.bus, {.role = Role::node,
                                    .token = attachment.token,
                                    .names = {name},
                                    .pid = ::getpid(),
                                    .wants_setup = wants_setup,
                                    .wants_shared_memory = attachment.shared_memory});
}

void serve(const Attachment& attachment, Channel& channel, const node::Setup& setup,
           const deploy::Deployment& deployment, NodeId node, node::Application& application) {
  allow_stepping_by(credentials_of_peer(channel.fd()).pid);
  const bool has_disk = setup.vehicle.nodes[node].is_computer();
  if (has_disk && attachment.dir.empty()) throw LinkError("a computer needs a folder for its disk");
  node::Software software(setup, deployment, node,
                          has_disk ? disk::file_medium(disk::disk_folder(attachment.dir, node)) : nullptr,
                          application);
  Stamper stamper;
  if (!setup.vehicle.nodes[node].program.empty())
    software.before_callback = std::bind_front(&Stamper::move_to, &stamper);
  if (std::vector<Fd> fast_path = channel.take_attached(); fast_path.size() == 2) {
    serve_on_board(software, stamper, node, channel, std::move(fast_path[0]), fast_path[1]);
  } else {
    serve_on_socket(software, stamper, channel);
  }
}

}  // namespace

void Attachment::put_in_environment(const std::string& node) const {
  ::setenv("KESTREL_BUS", bus.c_str(), 1);
  ::setenv("KESTREL_TOKEN", token.c_str(), 1);
  ::setenv("KESTREL_DIR", dir.c_str(), 1);
  ::setenv("KESTREL_TRANSPORT", shared_memory ? "shared" : "socket", 1);
  ::setenv("KESTREL_NODE", node.c_str(), 1);
}

void serve_node(const Attachment& attachment, const node::Setup& setup, const deploy::Deployment& deployment,
                NodeId node) {
  Channel channel = attach(attachment, setup.vehicle.nodes[node].name, false).first;
  node::Traffic traffic({.seed = setup.seed, .payload = setup.payload});
  serve(attachment, channel, setup, deployment, node, traffic);
}

void serve_program(node::Application& application) {
  Attachment attachment{from_environment("KESTREL_BUS"), from_environment("KESTREL_TOKEN"),
                        from_environment("KESTREL_DIR"), from_environment("KESTREL_TRANSPORT") != "socket"};
  const std::string name = from_environment("KESTREL_NODE");
  if (attachment.bus.empty() || name.empty()) {
    throw LinkError(
        "this is a node's program: name it as a node's `program` in a vehicle file and use `kestrel run`, "
        "or set KESTREL_BUS and KESTREL_NODE");
  }
  if (attachment.dir.empty() && !attachment.bus.starts_with(kTcpScheme)) attachment.dir = attachment.bus;
  auto [channel, welcome] = attach(attachment, name, true);
  const node::Setup& setup = welcome.setup.value();
  serve(attachment, channel, setup, *deploy::deploy(setup.vehicle, setup.protocol),
        setup.vehicle.find_node(name).value(), application);
}

}  // namespace kestrel::link
