// A computer's disk: when it is synced, and what is announced of it.
#pragma once

#include "protocol/core/bus/transmitter.hpp"
#include "protocol/core/log/frontier.hpp"

namespace kestrel::protocol::core {

class Journal {
 public:
  Journal(Context& context, const Frontier& frontier, Transmitter& transmitter)
      : context_(context), frontier_(frontier), transmitter_(transmitter) {}

  void start();
  void record_era(Era era);
  // Somebody is waiting for the next announcement.
  void hurry() { hurried_ = true; }
  // Likewise, once the entries before that position are confirmed.
  void hurry_past(Position position) { awaited_ = position; }
  void on_announcement(const can::Event& event);
  // `end`: of the entries that it has had from the era at work, if it follows one.
  void on_synced(bool ok, std::optional<Position> end);
  // Returns when to call again.
  Nanos poll(std::optional<Position> end);

  [[nodiscard]] Era era() const { return era_; }
  [[nodiscard]] Era synced_era() const { return synced_era_; }
  [[nodiscard]] bool blank() const { return blank_; }
  [[nodiscard]] bool failing() const { return failing_; }
  // The sync that is under way, or else the next, is one that somebody waits for.
  [[nodiscard]] bool awaited() const {
    return failing_ || era_ > synced_era_ || hurried_ || context_.now < brisk_until_ ||
           (syncing_ ? announces_ : next_sync_ >= next_announced_);
  }
  void on_vote() { blank_ = false; }

 private:
  void announce(Position end);

  Context& context_;
  const Frontier& frontier_;
  Transmitter& transmitter_;
  Era era_ = 0;
  Era syncing_era_ = 0;
  Era synced_era_ = 0;
  Nanos next_sync_{};
  Nanos next_announced_{};  // the first sync that begins after this is announced
  Nanos brisk_until_ = kLongAgo;
  Position awaited_ = kNoPosition;
  Position announced_ = 0;
  bool syncing_ = false;
  bool announces_ = false;  // that sync
  bool hurried_ = false;
  bool blank_ = false;  // it was found empty, and this computer has had no vote since
  bool failing_ = false;
};

}  // namespace kestrel::protocol::core
