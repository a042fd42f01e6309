// Starts a new era when no majority can vote in the old one: at power-on, after a power cycle, or when the
// quorum has been lost for long. It decides when to call and when to back; kernel/eras.hpp makes that safe.
#pragma once

#include <array>
#include <optional>

#include "protocol/core/log/keeper.hpp"
#include "protocol/core/services/snapshot.hpp"

namespace kestrel::protocol::core {

class Founder {
 public:
  Founder(Context& context, const Voter& voter, Eras& eras, Keeper& keeper, Transmitter& transmitter)
      : context_(context), voter_(voter), eras_(eras), keeper_(keeper), transmitter_(transmitter) {}

  void start();
  // A member's era has come this far, so no later one may be called at these positions or those just ahead.
  void spend_up_to(Position position);
  // Some era is working, at least until then.
  void on_commit(Nanos until);
  void on_hello(const Header& header, const can::Event& event);
  void on_synced();
  // Returns the first state of the era that it has now founded.
  std::optional<Snapshot> on_timer();

 private:
  struct Heard {
    Nanos at = kLongAgo;
    bool votes = false;
  };

  [[nodiscard]] Nanos stranded_from() const;
  [[nodiscard]] SeatSet present() const;
  [[nodiscard]] Nonce draw();
  void consider_calling();
  void say_hello();
  [[nodiscard]] std::optional<Snapshot> found() const;

  Context& context_;
  const Voter& voter_;
  Eras& eras_;
  Keeper& keeper_;
  Transmitter& transmitter_;
  std::array<Heard, kMaxSeats> heard_{};
  Nanos working_until_{};
  Nanos enough_since_ = kNever;
  Nanos backed_at_ = kLongAgo;
  Nanos said_at_ = kLongAgo;
  Standing said_;
  int count_ = 0;
};

}  // namespace kestrel::protocol::core
