// One rule for who speaks next. While a round is open, each silence on the heeded buses is cut into turns:
//
//   0  No more urgent data is coming, so the ballot's owner proposes.
//   1  The owner repeats itself, and a computer that lacks something asks for it.
//   2  Nobody is going to speak, so the computers move to the next ballot.
//
// A turn is just long enough for its speaker's frame to start, and any frame starts the count again.
#pragma once

#include <optional>

#include "protocol/core/policy/pace.hpp"

namespace kestrel::protocol::core {

enum class Turn : std::uint8_t { propose, repair, suspect };

class Turns {
 public:
  // What a bus has just carried. A step is an urgent message, an accept, a vote or a promise.
  enum class After : std::uint8_t { slow_frame, round_frame, step, ask, recall, error };

  // Before the first proposal.
  struct Patience {
    bool lacks = false;       // this computer may lack an urgent message
    bool for_doubt = false;   // an error or a lagging bus may explain that, so it waits for both
    bool for_others = false;  // it probably does, so those that have it get two turns first
    bool for_owner = false;  // the owner may, and be waiting for it on a bus that this computer does not hear
  };

  Turns(Context& context, const Lines& lines) : context_(context), pace_(context, lines) {}

  void begin();
  void end();
  // Before on_event(): it is the first copy of an urgent message, which was submitted by then.
  void on_release(Nanos submitted) { pace_.on_release(submitted); }
  void on_event(const can::Event& event, After after);
  // Sets the timer for a look() outside a round.
  void look_soon();
  // The timer has fired. Returns the buses on which some node has rejected the last frame.
  BusSet look() { return pace_.look(); }
  // Then returns the turn that has come, if one has.
  std::optional<Turn> take(Patience patience);
  void on_suspicion();

  [[nodiscard]] bool open() const { return open_; }
  // An error since the last step may have hidden the next one.
  [[nodiscard]] bool after_error() const { return after_ == After::error || errored_; }
  // Before on_event(): its bus had been silent for as long as the owner had to speak.
  [[nodiscard]] bool follows_silence(const can::Event& event) const;
  [[nodiscard]] Nanos progress() const { return progress_; }
  [[nodiscard]] int suspicions() const { return suspicions_; }

 private:
  [[nodiscard]] Nanos due_on(BusId bus, Nanos offset) const;
  [[nodiscard]] Nanos due(Nanos offset, Nanos cap);

  Context& context_;
  Pace pace_;
  Nanos opened_{};
  Nanos event_{};
  Nanos progress_{};  // the last event that was not a slow frame
  Nanos not_before_ = kLongAgo;
  After after_ = After::round_frame;
  int next_ = 0;
  int suspicions_ = 0;
  bool open_ = false;
  bool errored_ = false;
  bool waited_ = false;  // for the owner
};

}  // namespace kestrel::protocol::core
