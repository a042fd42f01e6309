// A node's own place in the group: how it gets a log, joins, shows that it is alive and leaves, and what its
// application is told. It reads and commands the Follower, and knows nothing of a computer's duties.
#pragma once

#include "protocol/core/bus/babble_watch.hpp"
#include "protocol/core/follower.hpp"
#include "protocol/core/group/joiner.hpp"
#include "protocol/core/group/life_signs.hpp"
#include "protocol/core/group/rinse.hpp"
#include "protocol/core/log/fetcher.hpp"
#include "protocol/core/log/read_index.hpp"

namespace kestrel::protocol::core {

class Member {
 public:
  Member(Follower& node, Arena& arena);

  // Before the Follower hears of it.
  void on_event(const can::Event& event);
  // Of an ask or a part of a page. Returns the page, if that ends one.
  ByteSpan on_page_part(Decoded what, const can::Event& event);
  struct Founding {
    Ruling ruling = Ruling::keep;  // on the log that it has
    Era era = 0;                   // that it is to follow, if any
  };
  Founding on_founding(const can::Event& event);
  void on_step(const Heard& heard);
  // `safe`: how far the era's entries are on f+1 disks.
  void on_log(Position safe);
  void on_log_lost();
  // Returns the view among them that admits this node, or kNoPosition.
  Position deliver(Position first, std::span<const Entry> entries);

  // Of a leaver. `is_spared`: the group can go on without it.
  void wind_up(bool is_spared);
  void tell_excluded();
  // Returns when to call again.
  KESTREL_ONCE Nanos want(Consent consent);

  // Its open messages are then looked for on the disks.
  void give_up_membership();
  // With a new nonce, since a guardian would hold back a goodbye that is like its last.
  void withdraw_request();
  void submit(Nanos since, StreamId stream, Serial serial, ByteSpan data);
  // False if it is fetching already.
  bool fetch(Query query, Range range);
  void stop();

  // It has nothing to do about its membership, and so needs no Consent.
  [[nodiscard]] bool stays() const { return node_.is_member() && !node_.membership.leaves() && rinse.done(); }
  // It may have missed frames, and a jam keeps it from finding out.
  [[nodiscard]] bool is_lost_in_jam() const;
  [[nodiscard]] Status status() const;
  [[nodiscard]] NodeSet elders() const { return elders_; }

  PageReaders pages;  // only a computer reads them while it has no log
  Joiner joiner;
  Rinse rinse;
  Fetcher fetcher;
  LifeSigns life_signs;

 private:
  void end_membership(bool removed = true);
  void poll_life_sign();
  void speak_for_itself(Consent consent);
  Nanos tell_left(bool is_spared);
  KESTREL_ONCE bool has_wound_up() { return node_.membership.has_wound_up(context_.now, owes_outcomes()); }
  void draw_nonce() { nonce_ = static_cast<std::uint32_t>(context_.draw()); }

  [[nodiscard]] bool may_share_rinse(bool has_vote) const;
  // In the log's last view, or for the next.
  [[nodiscard]] KESTREL_ONCE bool is_listed() const {
    return contains(node_.machine.roster().view() | node_.machine.roster().joining(), context_.self);
  }
  // Otherwise it could be admitted just as it loses its log, and would have to be removed again.
  [[nodiscard]] bool is_in_step() const { return node_.trusted() && !node_.chain.hopeless(); }
  [[nodiscard]] bool owes_outcomes() const { return !node_.outbox.empty() || !node_.receipts.empty(); }

  Follower& node_;
  Context& context_ = node_.context;
  NodeSet elders_ = 0;
  BabbleWatch babble_watch_;
  ReadIndex read_index_;     // of the last fetch
  std::uint32_t nonce_ = 0;  // for its next request to join
};

}  // namespace kestrel::protocol::core
