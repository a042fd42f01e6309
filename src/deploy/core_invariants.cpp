#include "deploy/core_invariants.hpp"

#include <fmt/format.h>

namespace kestrel::deploy {
namespace {

using protocol::core::Chain;
using protocol::core::Length;

// About 50 MB, and two minutes of a full bus. After that, each stack is only checked by itself.
constexpr std::size_t kMostLogs = 1'000'000;

}  // namespace

void CoreInvariants::fail(NodeId node, const char* invariant) const {
  throw BrokenInvariant(fmt::format("{} broke the invariant that {}", vehicle_.nodes[node].name, invariant));
}

void CoreInvariants::check(const State& now, Seen& seen) {
  const Chain& chain = now.chain;
  require(!now.member || (now.has_log && chain.trusted() && contains(now.view, now.node)), now.node,
          "a member is in the confirmed view of its log");
  require(!now.votes || now.has_log, now.node, "a voter has a log");
  if (!now.has_log) {
    seen = {};
    check_data(now, seen, false);
    return;
  }
  const Seen before =
      std::exchange(seen, {now.machine.era(), chain.length(), chain.confirmed(), now.machine.digest(),
                           now.votes, chain.trusted(), now.machine.takes_data(), chain.cleared()});
  require(seen.length == now.machine.length() && seen.digest == chain.digest(seen.length), now.node,
          "the chain and the state machine hold one log");
  require(seen.confirmed <= seen.length, now.node, "no more is confirmed than the log holds");
  require(!chain.trusted() || chain.given() <= chain.position(seen.confirmed), now.node,
          "only what is confirmed is delivered");

  const bool extends =
      before.era == seen.era && before.length <= seen.length && chain.digest(before.length) == before.digest;
  require(extends || !before.voted || !now.votes || before.era != seen.era, now.node,
          "a voter's log only grows");
  check_data(now, before, extends);
  if (logs_.size() >= kMostLogs) return;
  if (contains(computers_, now.node) && (before.digest != seen.digest || before.voted != seen.voted))
    note_held(now, extends ? before.length : chain.term_from());
  if (chain.trusted() && (!extends || before.confirmed != seen.confirmed))
    check_confirmed(now, extends && before.trusted ? before.confirmed : seen.confirmed);
}

void CoreInvariants::check_disk(const protocol::core::Follower& node, DiskInvariants::Seen& seen) {
  if (!vehicle_.hardware.disk_retention) return;
  if (node.trusted()) disks_.note_log(node.chain, seen);
  disks_.note_safe(node.frontier.safe_range());
  require(disks_.check_limit(node.context.self, *node.context.ports.store, seen), node.context.self);
}

void CoreInvariants::check_data(const State& now, const Seen& before, bool extends) {
  if (now.event == nullptr) return;
  const Chain& chain = now.chain;
  const bool stepped = extends && chain.length() == before.length + 1;
  const bool taken = stepped && chain.sender_at(chain.length()) != kNoNode;
  require(!taken || before.took_data, now.node,
          "data is void until a carry's release, and among too few members");
  const bool received = now.event->kind == can::EventKind::received;
  if (received && !contains(computers_, now.node)) return;
  require(data_.check_frame(now.node, *now.event, chain, taken, now.alone), now.node);
  if (stepped && !received && chain.term_from() == chain.length())
    require(data_.check_carry(now.node, chain, before.cleared), now.node);
}

void CoreInvariants::note_held(const State& now, Length from) {
  Log* log = &prefix(now, from);
  for (Length length = from + 1; length <= now.chain.length(); ++length) {
    Log* const shorter = std::exchange(log, &prefix(now, length));
    log->shorter = shorter;
  }
  if (!now.votes) return;
  for (; log != nullptr && !contains(log->voters, now.node); log = log->shorter)
    log->voters |= only(now.node);
}

void CoreInvariants::check_confirmed(const State& now, Length from) {
  const Chain& chain = now.chain;
  Log& log = prefix(now, chain.confirmed());
  if (log.checked) return;
  log.checked = from < chain.confirmed();
  require(2 * std::popcount(log.voters) > std::popcount(computers_), now.node,
          "a majority of the computers has held each confirmed log, with a vote");
  for (Length length = from; length < chain.confirmed(); ++length) {
    const std::uint64_t next = chain.digest(length + 1);
    const std::uint64_t known = std::exchange(prefix(now, length).next, next);
    require(known == 0 || known == next, now.node, "a confirmed log goes on in only one way");
  }
}

}  // namespace kestrel::deploy
