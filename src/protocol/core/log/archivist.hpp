// A computer's disk: it takes each step to the parts that write, announce, mend, copy and serve the entries.
#pragma once

#include "protocol/core/group/founder.hpp"
#include "protocol/core/group/growth.hpp"
#include "protocol/core/group/vote.hpp"
#include "protocol/core/log/closer.hpp"
#include "protocol/core/log/own_reader.hpp"
#include "protocol/core/log/page_server.hpp"
#include "protocol/core/log/scribe.hpp"
#include "protocol/core/log/scrubber.hpp"
#include "protocol/core/member.hpp"

namespace kestrel::protocol::core {

class Archivist {
 public:
  Archivist(Follower& node, Member& member, const Vote& vote, const Founder& founder, Arena& arena);

  void on_synced(bool ok);
  // Any but data that comes while it has a log.
  void on_frame(Decoded what, const can::Event& event);
  void on_page(Seat seat, ByteSpan bytes);
  void on_step(const Heard& heard);
  void on_count(const Heard& heard);
  // They are about to be delivered. Returns whether any is a view.
  bool on_entries(Position first, std::span<const Entry> entries);
  // That frame was a founding, or ended a snapshot.
  void on_log(const Heard& heard);
  // A disk needs no log to count towards an accept. Without one, this is another computer's word on the era
  // at work, which holds `until` then. Returns whether it has taken that.
  bool on_told(Range safe, Position end, Nanos until);
  void on_vote_lost() { growth_.on_log_lost(); }
  // Only while the scribe withholds some.
  void write_withheld();
  void let_go_if_it_must() {
    if (must_let_go()) scribe.hold_from(node_.machine.position());
  }
  void want(Timers& timers, bool snapshot_passes);

  // Before on_frame, of an ask.
  [[nodiscard]] bool is_banner_owed(const can::Event& event) const;
  // Once a majority has stepped down the era ends, and the next can accept messages again.
  [[nodiscard]] bool must_end_era() const {
    return growth_.must_end() || (node_.is_member() && mender.hopeless()) ||
           (node_.has_log() && scribe.is_deserted(members()));
  }
  // The last member may fail before it delivers what is waiting. So that is kept only if a member has kept
  // it.
  [[nodiscard]] bool must_let_go() const {
    return !node_.is_member() && node_.chain.given() < node_.machine.position();
  }
  // See Witness.
  [[nodiscard]] bool is_marked() const { return journal.witness.is_marked() || journal.failing(); }
  [[nodiscard]] bool is_whole() const { return node_.trusted() && scribe.follows_on(); }
  // A computer that has just joined writes what came before only once another disk has announced that.
  [[nodiscard]] bool is_awaited_by_joiner() const {
    return node_.frontier.stored() < last_admission_ && !journal.failing();
  }
  // The other disks may be too few to accept a message.
  [[nodiscard]] bool is_disk_needed() const {
    return journal.brisk() || makes_up_for_failing_disks() || told_end() ||
           std::popcount(other_disks()) <= context_.plan.crashes;
  }
  [[nodiscard]] bool makes_up_for_failing_disks() const {
    return journal.some_disk_fails() && !journal.failing() &&
           std::popcount<SeatSet>(other_disks() & ~journal.failing_disks()) <= context_.plan.crashes;
  }
  // It is the last member. The other voters may write only what another disk has had.
  [[nodiscard]] bool tells_what_is_written() const {
    return node_.view_seats == seat_bit(context_.seat) && context_.plan.seats() > 1 && node_.is_member();
  }
  // Its question may be waiting for the refill to leave the bus idle.
  [[nodiscard]] bool owes_survey() const { return closer_.has_work(); }
  [[nodiscard]] std::optional<Position> told_end() const {
    return !node_.has_log() && context_.now < told_until_ ? std::optional(told_end_) : std::nullopt;
  }
  [[nodiscard]] Lister lister() const;
  [[nodiscard]] Shortfall shortfall() const;

  Journal journal;
  PageServers servers;
  Mender mender;
  Scribe scribe;
  Refiller refiller;

 private:
  void note_kin(Decoded what, const can::Event& event);
  void note_founder(Decoded what);
  void on_ask(Decoded what, const can::Event& event);
  // `seats`: whose disks can be asked from now on.
  void on_disks(SeatSet changed, SeatSet seats);
  void grow_era(Position at);

  // Until then no group with another plan can be at work, and take asks and pages for its data.
  [[nodiscard]] Nanos copies_until() const;
  [[nodiscard]] Refiller::Group group() const {
    if (node_.trusted() && node_.disk_seats() != 0)
      return {node_.disk_seats(), node_.chain.given(), false, journal.some_disk_fails()};
    return {.forms = node_.has_log(),
            .is_heard = founder_.hears_majority(),
            .joins = (member_.joiner.collecting() || node_.has_log()) &&
                     (founder_.hears_majority() || journal.blank())};
  }
  [[nodiscard]] bool lends_mailbox() const;
  [[nodiscard]] SeatSet other_disks() const { return node_.disk_seats() & ~seat_bit(context_.seat); }
  [[nodiscard]] NodeSet members() const { return node_.view & node_.machine.roster().staying(); }
  // Those that are members if the log says so. A carry leaves voters that have given their membership up, and
  // their vouches outrank their goodbyes. But goodbyes outrank a snapshot.
  [[nodiscard]] SeatSet candid() const {
    return node_.machine.heirs() != 0 || node_.line.last_idle() < heirs_until_ ? served_since_carry_
                                                                               : kAllSeats;
  }
  [[nodiscard]] NodeSet members_in_round() const;
  [[nodiscard]] std::optional<Position> confirmed_end() const {
    return node_.trusted() ? std::optional(node_.chain.given()) : told_end();
  }

  Follower& node_;
  Context& context_ = node_.context;
  const Member& member_;
  const Vote& vote_;
  const Founder& founder_;
  Growth growth_;
  Kin kin_;
  Closer closer_;
  OwnReader own_reader_;
  Scrubber scrubber_{context_};
  SeatSet served_since_carry_ = 0;  // a snapshot
  Nanos heirs_until_ = kLongAgo;
  Nanos told_until_ = kLongAgo;
  Position told_end_ = 0;
  Position told_written_ = 0;
  Position last_admission_ = 0;  // of any computer
};

}  // namespace kestrel::protocol::core
