// One rule for who speaks next. While a round is open, each silence on the watched buses is cut into turns:
//
//   0  No more urgent data is coming, so the ballot's owner proposes.
//   1  The owner repeats itself, and a computer that lacks something asks for it.
//   2  Nobody is going to speak, so the computers move to the next ballot.
//
// A turn is just long enough for its speaker's frame to start, and any frame starts the count again.
#pragma once

#include <optional>

#include "protocol/core/policy/lines.hpp"

namespace kestrel::protocol::core {

enum class Turn : std::uint8_t { propose, repair, suspect };

class Turns {
 public:
  // What a bus has just carried.
  enum class After : std::uint8_t { slow_frame, round_frame, recall, error };

  Turns(Context& context, const Lines& lines) : context_(context), lines_(lines) {}

  void begin(bool owner);
  void end();
  void on_event(BusId bus, After after, bool owner);
  // The timer has fired. Returns the turn that has come, if one has.
  std::optional<Turn> take();
  void on_suspicion();

  [[nodiscard]] bool open() const { return open_; }
  [[nodiscard]] bool after_error() const { return after_ == After::error; }
  [[nodiscard]] int suspicions() const { return suspicions_; }

 private:
  [[nodiscard]] Nanos offset() const;
  void arm();

  Context& context_;
  const Lines& lines_;
  Nanos event_{};
  Nanos progress_{};  // the last event that was not a slow frame
  Nanos not_before_ = kLongAgo;
  After after_ = After::round_frame;
  int next_ = 0;
  int suspicions_ = 0;
  bool open_ = false;
};

}  // namespace kestrel::protocol::core
