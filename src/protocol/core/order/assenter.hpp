// When a computer assents: it still has a disputed log, and no veto against that is to come.
//
// Only an arbitration shows that no veto is waiting: one that began when every veto was in a mailbox, and was
// won by a frame of lower rank. Time only says which arbitrations count. A reader needs a majority's assents,
// so one computer that is cut off, or is deceived by a fault, misleads nobody.
//
//   - With prompt hardware the assent is that frame, since it ranks just below the vetoes. One that has lost
//     to a veto is taken back in time, because a *hold* follows the veto: see order/veto.hpp. After a burst,
//     some other frame must first wake the senders that rest.
//   - Otherwise the computer first hears two such frames, which rank below every veto. A sender that rests
//     misses the first of the two, but is woken by it.
//   - If the bus is idle, the computer sends *fillers* for those frames.
//   - It first reads back whatever a veto has left unchecked, and the arbitrations count from then.
#pragma once

#include "protocol/core/order/read_backs.hpp"

namespace kestrel::protocol::core {

class Assenter {
 public:
  Assenter(const Context& context, const Chain& chain, const Line& line, const Dispute& dispute,
           ReadBacks& read_backs, Transmitter& transmitter)
      : context_(context),
        chain_(chain),
        line_(line),
        dispute_(dispute),
        read_backs_(read_backs),
        transmitter_(transmitter) {}

  // Those in a dispute.
  void on_frame(Decoded what, const can::Event& event);
  void on_error(Nanos at);
  // One has ended then, even before the dispute began. It leaves a sender error-passive, and that may then
  // rest through the others' frames.
  void on_outage(Nanos ended_at) { fair_from_ = std::max(fair_from_, ended_at + context_.timing.calm); }
  // `round_is_due`: for frames that are not yet confirmed. `may_carry`: its whole log, confirmed or not.
  // Returns when to call again.
  Nanos poll(bool trusted, bool round_is_due, bool may_carry);
  // An objection has passed that it takes for a babbler's. A reader whose timestamps differ a little may not,
  // and then needs assents to the next round.
  void on_idle_objection() { answers_after_ = chain_.confirmed(); }
  // No sender is yet to check any of this log, or to have had the time to deny it.
  [[nodiscard]] bool is_read_back() const {
    return read_backs_.all_read() >= chain_.length() && context_.now >= denied_by();
  }
  // It need not be polled.
  [[nodiscard]] bool is_idle() const { return !is_active_ && answers_after_ == 0 && !dispute_.holds(); }

 private:
  static constexpr int kProofs = 2;
  static constexpr int kFillersInARound = 3;  // in a row

  void begin();
  void answer_idle_objection(bool trusted);
  // An event at that time may have given a sender something to load, which takes so long.
  void allow(Nanos at, Nanos time);
  void allow_for_stuck_adapters(Nanos at);
  [[nodiscard]] Nanos denied_by() const { return read_backs_.heard_at() + context_.plan.answer_time(); }
  [[nodiscard]] bool is_own_proof() const;
  [[nodiscard]] Length early_length() const;
  [[nodiscard]] bool is_of_last_round() const;
  [[nodiscard]] can::Frame assent() const;
  void fill(bool fills);

  const Context& context_;
  const Chain& chain_;
  const Line& line_;
  const Dispute& dispute_;
  ReadBacks& read_backs_;
  Transmitter& transmitter_;
  Length length_ = 0;         // that it is working towards an assent for
  Length answers_after_ = 0;  // see on_idle_objection
  Nanos confirmed_at_ = kLongAgo;
  Nanos cause_at_ = kLongAgo;     // the last that was allowed for
  Nanos fair_from_ = kLongAgo;    // an arbitration that begins from then on lacks no veto
  Nanos broken_at_ = kLongAgo;    // the last error, or silence that could hide an outage
  Nanos heard_at_ = kLongAgo;     // the last frame
  Nanos troubled_at_ = kLongAgo;  // by so many errors that a sender may be resting
  SeatSet strays_ = 0;            // have vouched for another log in this dispute
  int proofs_ = 0;                // such arbitrations, won by a slow frame
  std::uint8_t fillers_ = 0;      // so far, so that no guardian takes one for a repeat
  std::uint8_t may_fill_ = 0;     // so many more times, unless a vouch or an objection passes
  bool is_objected_ = false;      // or else only a jam has begun this dispute
  bool is_active_ = false;
};

}  // namespace kestrel::protocol::core
