#include "wire/controller.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::wire {
namespace {

constexpr int kAckSlot = 1;  // within the tail
constexpr int kAckDelimiter = 2;
constexpr int kLastTailBit = can::kTailBits - 1;
constexpr int kRounding = -1;  // as a phase's count: the rest of the bit time in which a data phase ended
constexpr int kIdleRun = 11;
constexpr int kRecoveryRuns = 128;
constexpr int kReceiveErrorsAfterPassive = 119;  // rule 8 allows 119 to 127

}  // namespace

bool Controller::output() const {
  switch (phase_) {
    case Phase::stuffed:
      return transmitter_ ? next_own_bit() : kRecessive;
    case Phase::tail:
      return count_ != kAckSlot || transmitter_ || !crc_matches();
    case Phase::active_flag:
    case Phase::overload_flag:
      return kDominant;
    default:
      return kRecessive;
  }
}

bool Controller::next_own_bit() const {
  return sending_.fd() ? fd_.parser().next_bit_of(sending_) : decoder_.next_bit_of(sending_.view().head());
}

// After the data phase it waits for the next bit time. After an error it flags at once, and counts from
// there.
Outcome Controller::tick(bool level) {
  if (sidelined() && level == kDominant) return read(level);
  if (!fast()) return Outcome::nothing;
  const Outcome outcome = read(level);
  if (!fast() && !sidelined()) count_ = kRounding;
  return outcome;
}

Outcome Controller::read(bool level) {
  switch (phase_) {
    case Phase::joining:
    case Phase::bus_off:
      if (level == kRecessive) {
        wait(1);
      } else {
        count_ -= count_ % kIdleRun;
      }
      break;
    case Phase::idle:
      if (level == kDominant) begin_receiving();
      break;
    case Phase::stuffed:
      return read_stuffed(level);
    case Phase::tail:
      if (in_fd_frame() && stretches_tail(level)) break;
      return transmitter_ ? read_tail_as_transmitter(level) : read_tail(level);
    case Phase::active_flag:
    case Phase::overload_flag:
      return read_dominant_flag(level);
    case Phase::passive_flag:
      read_passive_flag(level);
      break;
    case Phase::after_flag:
      read_after_flag(level);
      break;
    case Phase::delimiter:
      return read_delimiter(level);
    case Phase::intermission:
      return read_intermission(level);
    case Phase::suspend:
      if (level == kDominant) {
        begin_receiving();
      } else if (++count_ == kSuspendBits) {
        enter(Phase::idle);
      }
      break;
  }
  return Outcome::nothing;
}

void Controller::start(can::FrameView frame) {
  begin_frame();
  join(frame);
}

void Controller::join(can::FrameView frame) {
  sending_ = frame;
  transmitter_ = true;
}

Outcome Controller::read_stuffed(bool level) {
  Outcome outcome = Outcome::nothing;
  if (transmitter_ && level != output()) {
    if (level == kRecessive || !decoder_.in_arbitration(sending_.extended)) return detect(Error::bit);
    if (decoder_.stuff_bit_due()) return detect(Error::stuff, 0);  // rule 3, exception 2
    transmitter_ = false;
    outcome = Outcome::lost_arbitration;
  }
  // Both decoders read up to FDF, which says whose frame it is.
  const bool past_fdf = in_fd_frame();
  if (fd_.parser().running()) {
    if (const Error error = decode_fd(level); error != Error::none) return detect(error);
    if (past_fdf) return outcome;
  }
  if (!decoder_.push(level)) return detect(Error::stuff);
  if (decoder_.done()) enter(Phase::tail);
  return outcome;
}

Error Controller::decode_fd(bool level) {
  const bool dynamic_stuff_bit = fd_.parser().stuff_bit_due() && !fd_.parser().past_data();
  if (!fd_.push(level)) return dynamic_stuff_bit ? Error::stuff : Error::form;
  if (fd_.done()) enter(Phase::tail);
  return Error::none;
}

// Whether this is an extra bit in an FD frame's tail. The sender takes a CRC delimiter of two bits, and every
// node an ACK of two. A receiver that has found a wrong CRC always allows for the second.
bool Controller::stretches_tail(bool level) {
  if (count_ == kRounding) {
    count_ = kAckSlot;
    return true;
  }
  if (count_ == kAckSlot) return transmitter_ && level == kRecessive && !std::exchange(long_delimiter_, true);
  return count_ == kAckDelimiter && (level == kDominant || !crc_matches()) && !std::exchange(long_ack_, true);
}

Outcome Controller::read_tail(bool level) {
  const int bit = count_++;
  if (bit == kLastTailBit) {
    enter(level == kDominant ? Phase::overload_flag : Phase::intermission);
    return Outcome::received;
  }
  if (bit != kAckSlot) {
    if (bit == kAckDelimiter && !crc_matches()) return detect(Error::crc);
    return level == kDominant ? detect(Error::form) : Outcome::nothing;
  }
  if (!crc_matches()) return Outcome::nothing;
  if (level == kRecessive) return detect(Error::bit);
  count_reception();
  return Outcome::nothing;
}

Outcome Controller::read_tail_as_transmitter(bool level) {
  const int bit = count_++;
  if (bit == kAckSlot) {
    if (level == kDominant) return Outcome::nothing;
    const bool excused = passive();  // rule 3, exception 1
    const Outcome outcome = detect(Error::ack, excused ? 0 : 8);
    ack_penalty_ = excused;
    return outcome;
  }
  if (level == kDominant) return detect(Error::form);
  if (bit < kLastTailBit) return Outcome::nothing;
  count_transmission();
  enter(Phase::intermission);
  return Outcome::sent;
}

Outcome Controller::read_dominant_flag(bool level) {
  if (level == kRecessive) return detect(Error::bit, 8);  // rules 4 and 5
  if (++count_ == can::kFlagBits) {
    flagged_error_ = phase_ == Phase::active_flag;
    enter(Phase::after_flag);
  }
  return Outcome::nothing;
}

void Controller::read_passive_flag(bool level) {
  if (std::exchange(count_, 1) == kRounding) return;
  flag_run_.push(level);
  if (flag_run_.length == can::kFlagBits) {
    flagged_error_ = true;
    enter(Phase::after_flag);
  }
  if (level == kDominant && ack_penalty_) {
    ack_penalty_ = false;
    penalise(8);
  }
}

void Controller::read_after_flag(bool level) {
  if (level == kRecessive) {
    enter(Phase::delimiter);
    count_ = 1;
    return;
  }
  if (count_ == 0 && flagged_error_ && !transmitter_) penalise(8);  // rule 2
  count_ = count_ % 8 + 1;
  if (count_ == 8) penalise(8);  // rule 6
}

Outcome Controller::read_delimiter(bool level) {
  if (++count_ < can::kDelimiterBits) return level == kDominant ? detect(Error::form) : Outcome::nothing;
  enter(level == kDominant ? Phase::overload_flag : Phase::intermission);
  return Outcome::nothing;
}

Outcome Controller::read_intermission(bool level) {
  if (++count_ < can::kIntermissionBits) {
    if (level == kDominant) enter(Phase::overload_flag);
    return Outcome::nothing;
  }
  const bool suspended = transmitter_ && passive();
  if (level == kDominant) {
    begin_receiving();
    return suspended ? Outcome::nothing : Outcome::early_start;
  }
  transmitter_ = false;
  enter(suspended ? Phase::suspend : Phase::idle);
  return Outcome::nothing;
}

void Controller::enter(Phase phase) {
  phase_ = phase;
  count_ = 0;
}

void Controller::begin_frame() {
  decoder_ = {};
  if (takes_fd_) fd_.start();
  long_delimiter_ = long_ack_ = false;
  enter(Phase::stuffed);
}

void Controller::begin_receiving() {
  transmitter_ = false;
  begin_frame();
  read_stuffed(kDominant);
}

Outcome Controller::detect(Error error, int penalty) {
  const bool in_frame = phase_ == Phase::stuffed || phase_ == Phase::tail;
  Outcome outcome = Outcome::receive_error;
  if (transmitter_) outcome = in_frame ? Outcome::send_failed : Outcome::signalling_error;
  last_error_ = error;
  failed_in_delimiter_ = phase_ == Phase::delimiter;
  flag_run_ = {};
  ack_penalty_ = false;
  // Rule 9: the error that makes a node passive still gets an active flag.
  enter(passive() ? Phase::passive_flag : Phase::active_flag);
  penalise(penalty);  // rules 1 and 3
  return outcome;
}

void Controller::penalise(int penalty) {
  if (!transmitter_) {
    receive_errors_ = std::min(receive_errors_ + penalty, kMaxReceiveErrors);
    return;
  }
  transmit_errors_ += penalty;
  if (transmit_errors_ >= kBusOffAt) {  // rule 10
    transmitter_ = false;
    enter(Phase::bus_off);
  }
}

void Controller::count_transmission() { transmit_errors_ = std::max(transmit_errors_ - 1, 0); }

void Controller::count_reception() {
  receive_errors_ = passive_receiver() ? kReceiveErrorsAfterPassive : std::max(receive_errors_ - 1, 0);
}

int Controller::bits_to_rejoin() const {
  return (phase_ == Phase::bus_off ? kRecoveryRuns : 1) * kIdleRun - count_;
}

void Controller::wait(int recessive_bits) {
  count_ += recessive_bits;
  if (bits_to_rejoin() > 0) return;
  transmit_errors_ = 0;  // rule 12
  receive_errors_ = 0;
  enter(Phase::idle);
}

void Controller::rest(std::int64_t recessive_bits, bool was_transmitter) {
  const std::int64_t past_intermission = recessive_bits - can::kIntermissionBits;
  transmitter_ = was_transmitter && past_intermission < 0;
  if (past_intermission < 0) {
    phase_ = Phase::intermission;
    count_ = static_cast<int>(recessive_bits);
  } else if (was_transmitter && passive() && past_intermission < kSuspendBits) {
    phase_ = Phase::suspend;
    count_ = static_cast<int>(past_intermission);
  } else {
    enter(Phase::idle);
  }
}

void Controller::skip_to_ack_slot() {
  begin_frame();
  transmitter_ = true;
  phase_ = Phase::tail;
  count_ = kAckSlot;
}

bool Controller::jammed() const {
  return sidelined() ||
         (phase_ == Phase::after_flag && count_ > 0 && !transmitter_ && receive_errors_ == kMaxReceiveErrors);
}

}  // namespace kestrel::wire
