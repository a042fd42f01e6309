#include "branch/crew.hpp"

#include <poll.h>

#include "link/late_states.hpp"
#include "link/node_process.hpp"

namespace kestrel::branch {
namespace {

constexpr std::chrono::milliseconds kLookPeriod{5};
// A program that has run away may give pieces without end.
constexpr int kPiecesLikeAWait = 1000;

// With the payloads that follow it.
std::span<wire::Report> slots_of(std::span<wire::Report> ring) {
  return {ring.data(), node::slots_for_ring(ring.size())};
}

}  // namespace

Crew::Crew(const node::Setup& setup, const deploy::Deployment& deployment, link::Media media,
           std::filesystem::path folder)
    : setup_(setup),
      media_(std::move(media)),
      folder_(std::move(folder)),
      board_(link::event_ring_size(setup.vehicle.hardware.rx_queue)),
      local_(setup, deployment, media_) {
  if (programmed_ != 0) local_.use_ring(board_.ring());
}

NodeSet Crew::launch(NodeSet nodes) {
  local_.launch(nodes & ~programmed_);
  for_each_node(nodes & programmed_, [&](NodeId node) {
    const vehicle::Node& named = setup_.vehicle.nodes[node];
    programs_.erase(node);
    programs_.try_emplace(node, named.name, named.program, link::layout_of_node(setup_.seed, node), [&] {
      link::Attachment{.dir = folder_}.put_in_environment(named.name);
      offer_folders_in(folder_);
    });
  });
  const std::string welcome = (nodes & programmed_) != 0 ? encode(link::Welcome{.setup = setup_}) : "";
  for_each_node(nodes & programmed_, [&](NodeId node) {
    Program& program = programs_.at(node);
    program.await_hello();
    program.channel().send(welcome, std::array{board_.fd(), program.bell().get()});
    if (media_[node]) link::send_disk(program.channel(), *media_[node]);
  });
  return nodes;
}

// One that has been stopped goes on to its own end.
void Crew::kill(NodeId node) {
  if (!has_program(node)) return local_.kill(node);
  if (asked_[node].turn.order == node::Order::stop) return;
  programs_.at(node).kill();
  programs_.erase(node);
}

void Crew::post(NodeId node, const node::Turn& turn) {
  if (!has_program(node)) return local_.post(node, turn);
  asked_[node].advance(node, turn);
  board_.post(node, turn, programs_.at(node).bell());
}

std::optional<node::Reply> Crew::collect(NodeId node) {
  if (!has_program(node)) return local_.collect(node);
  link::Channel& channel = programs_.at(node).channel();
  bool has_spoken = false;
  for (int waits = 0, pieces = 0; waits < kPatience / kLookPeriod;) {
    const std::optional<link::Message> message = board_.await_reply(node, kLookPeriod);
    if (!message) {
      // One that has answered just now may be sending its disk.
      if (os::is_ready(channel.fd(), POLLIN) && std::exchange(has_spoken, true)) throw link::Closed();
      ++waits;
      continue;
    }
    const node::Reply reply = link::decode_reply(*message, setup_.vehicle, asked_[node]);
    if (reply.node_state == nullptr) {
      on_piece(node, reply);
      if (++pieces % kPiecesLikeAWait == 0) ++waits;
      continue;
    }
    const node::Order order = asked_[node].turn.order;
    if (media_[node] && (order == node::Order::lose_power || order == node::Order::stop))
      link::receive_disk(channel, *media_[node], kPatience);
    return reply;
  }
  throw link::Stalled();
}

std::vector<record::ProgramFailure> Crew::finish() {
  for (auto& [node, program] : programs_) {
    program.await_exit([&, node = node](const link::Letter& letter) {
      const std::vector<node::Claim> claims =
          link::claims_of(link::decode_hello(letter.body).states, asked_[node]);
      node::Reply piece;
      piece.claims = claims;
      on_piece(node, piece);
    });
  }
  return {};
}

void Crew::ask_for_copies(const std::string& folders) {
  if (programmed_ == 0) return;
  trunks_ring_.assign(slots_of(board_.ring()).begin(), slots_of(board_.ring()).end());
  for (auto& [node, program] : programs_) {
    program.ask_for_copy(folders, true);
    board_.post(node, {.until = link::kReadLetter}, program.bell());
    board_.withdraw(node);
  }
}

// A branch that has died may have left turns unanswered.
void Crew::take_back_board() {
  std::ranges::copy(trunks_ring_, board_.ring().begin());
  for_each_node(programmed_, [&](NodeId node) { board_.withdraw(node); });
}

}  // namespace kestrel::branch
