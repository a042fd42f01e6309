// The clock that all members of an era share. It never steps back: a correction backwards holds it still.
//
// It starts before the first view, since a node needs it to join. Vehicle time is this clock less what it
// read at that view. Every node follows the TimeSource's Readings, and asks for some if it has gone without.
#pragma once

#include "protocol/core/context.hpp"
#include "protocol/core/policy/transmitter.hpp"
#include "protocol/core/services/timescale.hpp"

namespace kestrel::protocol::core {

class VehicleClock {
 public:
  VehicleClock(Context& context, const Tip& tip, Transmitter& transmitter);

  // The node has a new tip from a snapshot, or has founded an era.
  void on_install(bool founder);
  // It has followed a round.
  void on_advance();
  // An accept or a vote, which may be the one that decides a round.
  void on_vote(const can::Event& event) { voted_at_ = event.at; }
  // Any commit frame, once the node has followed what it can.
  void on_commit(const can::Event& event);
  void on_frame(const Header& header, const can::Event& event);
  void on_timer();
  void add_interest(Interest& interest) const;

  [[nodiscard]] Nanos at(Nanos local) const {
    return pulse_ != nullptr ? pulse_->vehicle_time(local) : scale_.shown(local);
  }
  [[nodiscard]] Nanos now() const { return std::max(at(context_.now), floor_); }
  // What the source's clock has surely reached. That is less than `now` while this one is held still.
  [[nodiscard]] Nanos reached() const { return sound() ? now() : at(context_.now); }
  // How much later the dates taken since the last call are than the source would have made them. A source
  // that never had the era's time goes on from its battery, which lacks what the clock read at the first
  // view.
  [[nodiscard]] Nanos take_setback() { return std::exchange(setback_, {}); }
  // Whether it is within Timing::clock_error of every other clock of its era that is sound.
  [[nodiscard]] bool sound() const { return sound_at(context_.now); }
  // What it read at the first view, by its own reckoning until it has that from the source.
  [[nodiscard]] std::optional<Nanos> zero() const;
  // `local` is no earlier than the last call into the stack.
  [[nodiscard]] VehicleTime vehicle_time(Nanos local) const;
  // Counts its corrections.
  [[nodiscard]] std::uint32_t changes() const { return changes_; }

 private:
  friend class TimeSource;
  // A sound clock ignores a sample that is further off than this.
  static constexpr int kGateUnits = 9;

  // The end of a frame that a Reading may be about.
  struct Landmark {
    Nanos at = kLongAgo;
    Word marker = 0;
  };
  struct Sample {
    Nanos at = kLongAgo;
    Nanos offset{};
    Statement statement{};
  };
  struct Bus {
    std::array<Landmark, 4> landmarks{};
    std::size_t oldest = 0;
    Nanos asked_at = kLongAgo;  // by anyone
  };

  [[nodiscard]] bool sound_at(Nanos local) const {
    return pulse_ != nullptr || (local <= scale_.expires() && scale_.plain(local) >= held_at_);
  }
  [[nodiscard]] bool lacking() const { return context_.now >= lacking_from(); }
  [[nodiscard]] Nanos lacking_from() const {
    return needs_term() ? kLongAgo : scale_.expires() - scale_.timing.hop;
  }
  // Only a computer that has the present term's time can be the next source.
  [[nodiscard]] bool needs_term() const { return context_.is_computer() && sample_term_ != term_; }
  void remember(const can::Event& event, Word marker) {
    Bus& bus = buses_[event.bus];
    bus.landmarks[bus.oldest++ % bus.landmarks.size()] = {event.at, marker};
  }
  void on_reading(Seat seat, const can::Event& event);
  void on_sample(const Sample& sample);
  void on_new_term();
  void note_first_view();
  [[nodiscard]] std::optional<Sample> match(const Landmark& landmark, Seat seat, Word word) const;
  [[nodiscard]] Nanos freshness(const Sample& sample) const;
  [[nodiscard]] bool confirms_candidate(const Sample& sample) const;
  void adopt(const Sample& sample);
  void begin_change();
  void renew(Nanos fresh_at);

  Context& context_;
  const Tip& tip_;
  Transmitter& transmitter_;
  const Pulse* pulse_;
  Timescale scale_;
  std::array<Bus, kBusCount> buses_{};
  Sample candidate_;                // a node that has no time believes only two samples that agree
  Sample bid_;                      // the latest that is of the next term
  Nanos floor_ = kLongAgo;          // the latest reading before a correction
  Nanos vehicle_floor_ = kLongAgo;  // and the same in vehicle time, which outlasts the era
  Nanos held_at_ = kLongAgo;        // it came back ahead, and is not sound until the source gets there
  Nanos setback_{};
  Nanos group_seen_ = kLongAgo;
  Era era_ = 0;
  std::uint32_t term_ = 0;         // the tip's, when it last looked
  std::uint32_t sample_term_ = 0;  // whose source its time comes from
  Nanos voted_at_{};
  std::uint32_t zero_ = Marker::kNoZero;
  std::uint32_t asks_;
  std::uint32_t changes_ = 0;
  bool zero_agreed_ = false;  // and not just this node's own idea of when the first view came
  bool first_hand_ = false;   // its last sample came from the source
  bool source_ = false;       // of the present term
  bool bidding_ = false;      // to be the next, so its clock must stay as it is
};

}  // namespace kestrel::protocol::core
