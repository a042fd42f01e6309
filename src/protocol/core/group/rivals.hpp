// Ends one of two groups that have different plans, and began while they could not hear each other.
//
// What looks like such a *rival* may be a babbler's old frame, or a misread one. So a voter sends a
// *challenge* with a new nonce, which only a voter of another plan answers. The group that gets an answer
// ends, and its computers found no other while the rival is at work.
#pragma once

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/codec/decode.hpp"

namespace kestrel::protocol::core {

class Rivals {
 public:
  Rivals(Context& context, Transmitter& transmitter) : context_(context), transmitter_(transmitter) {}

  // While it has a vote, or stands. `at_work`: its log has lately been confirmed. Returns whether its group
  // must end.
  bool on_frame(Decoded what, const can::Event& event, bool at_work) {
    if (what.is(Format::challenge)) return on_challenge(event, at_work);
    if (is_sign(what, event) && event.at >= challenged_at_ + context_.timing.patience &&
        !transmitter_.has(kChallenging))
      send(kChallenging, {context_.draw(), false});
    return false;
  }
  void on_log_lost() {
    for (const Tag tag : {kChallenging, kAnswering}) transmitter_.cancel(tag);
  }

 private:
  static constexpr Tag kChallenging{Kind::plea, 2};
  static constexpr Tag kAnswering{Kind::plea, 3};

  // Plain vouches have the same identifiers in most plans, and a rival that misses a node shows its banner.
  [[nodiscard]] bool is_sign(Decoded what, const can::Event& event) const {
    if (what.kind == Kind::vouch || what.kind == Kind::beat)
      return what.owner == context_.seat && event.kind == can::EventKind::received;
    return (what.is(Format::banner) || (what.is(Format::anchor) && event.frame.extended)) &&
           !kHead.fits(event.frame, context_.plan.fingerprint);
  }
  bool on_challenge(const can::Event& event, bool at_work) {
    const msg::Challenge told = kChallenge.value(event.frame);
    if (kChallenge.fits(event.frame, context_.plan.fingerprint)) {
      transmitter_.cancel(told.answers != 0 ? kAnswering : kChallenging);
      if (told.answers != 0) return false;
      nonce_ = told.nonce;
      challenged_at_ = event.at;
      return false;
    }
    if (told.answers != 0)
      return told.nonce == nonce_ && event.at < challenged_at_ + context_.timing.patience;
    if (at_work) send(kAnswering, {told.nonce, true});
    return false;
  }
  void send(Tag tag, msg::Challenge told) {
    const Plan& plan = context_.plan;
    transmitter_.want(tag,
                      kChallenge.frame(plan.whole_id(Kind::plea, context_.self), told, plan.fingerprint));
  }

  Context& context_;
  Transmitter& transmitter_;
  std::uint32_t nonce_ = 0;  // of its group's last challenge
  Nanos challenged_at_ = kLongAgo;
};

}  // namespace kestrel::protocol::core
