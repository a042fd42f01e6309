// Starts a new era when no majority can vote in the old one: at power-on, after a power cycle, or when the
// quorum has been lost for long. It decides when to call and when to back; kernel/eras.hpp makes that safe.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/codec/group_frames.hpp"
#include "protocol/core/log/keeper.hpp"
#include "protocol/core/services/presence.hpp"

namespace kestrel::protocol::core {

class Founder {
 public:
  Founder(Context& context, const Tip& tip, Voter& voter, Eras& eras, Keeper& keeper, const Lines& lines,
          const Presence& presence, Transmitter& transmitter)
      : context_(context),
        tip_(tip),
        voter_(voter),
        eras_(eras),
        keeper_(keeper),
        lines_(lines),
        presence_(presence),
        transmitter_(transmitter) {}

  void start();
  // A member's era has come this far, so no later one may be called at these positions or those just ahead.
  void spend_up_to(Position position);
  // Some era is working, at least until then.
  void on_commit(Nanos until);
  // Another computer may be looking for an era.
  void on_greeting();
  void on_hello(const Header& header, const can::Event& event);
  void on_promise(Seat seat, Nanos at);
  void on_ask(Seat seat, Nanos at);
  void on_synced();
  // Returns the news, if it has now founded an era. `sure` is for its hello. The open round may be bound to
  // those `toggles` of the view.
  std::optional<Foundings> on_timer(bool sure, NodeSet toggles);

  // It has given up its vote, because the era cannot go on.
  [[nodiscard]] bool resigned() const { return resigned_; }
  // It keeps its vote, in case a bus hides the voters that are missing. But they have probably failed, and no
  // member may keep a view with them for as long as it takes to be sure.
  [[nodiscard]] bool stranded() const { return stranded_; }
  // The computers whose hello it has heard since then.
  [[nodiscard]] NodeSet greeted_since(Nanos time) const;

 private:
  struct Heard {
    Nanos at = kLongAgo;
    Nanos votes_until = kLongAgo;
  };

  [[nodiscard]] Nanos stranded_from() const { return working_until_ + context_.timing.longest_lull(); }
  [[nodiscard]] SeatSet present() const;
  [[nodiscard]] Nonce draw();
  [[nodiscard]] SeatSet voters() const;
  [[nodiscard]] bool has_voters() const { return std::popcount(voters()) >= context_.plan.majority(); }
  [[nodiscard]] bool era_is_over();
  [[nodiscard]] bool is_stranded(NodeSet toggles) const;
  [[nodiscard]] bool lacks_voters(auto is_lost) const;
  [[nodiscard]] bool seems_gone(Seat seat) const;
  [[nodiscard]] bool is_gone(Seat seat) const;
  [[nodiscard]] Nanos patience() const;
  void resign();
  void on_backed();
  void consider_calling();
  void say_hello(bool sure);
  [[nodiscard]] std::optional<Foundings> found() const;

  Context& context_;
  const Tip& tip_;
  Voter& voter_;
  Eras& eras_;
  Keeper& keeper_;
  const Lines& lines_;
  const Presence& presence_;
  Transmitter& transmitter_;
  std::array<Heard, kMaxSeats> heard_{};
  Nanos started_{};
  Nanos working_until_ = kLongAgo;
  Nanos last_news_ = kLongAgo;   // when the latest computer joined in the hellos
  Nanos quorum_since_ = kNever;  // in this standstill
  Nanos needed_since_ = kNever;
  Nanos backed_at_ = kLongAgo;
  Nanos said_at_ = kLongAgo;
  Hello said_;
  int count_ = 0;
  bool stranded_ = false;
  bool resigned_ = false;
  bool backed_ = false;  // a call, since it last heard of a round
};

}  // namespace kestrel::protocol::core
