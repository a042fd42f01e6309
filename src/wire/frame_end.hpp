// Whether one medium has carried a whole frame: a CRC that fits, its delimiter and an acknowledgement.
//
// An FD frame is parsed, so its CRC is enough. Of a classic one it reads no field, so it does not know where
// the CRC should be. About one bit in 500,000 looks like such an end by chance, which can cost a wrong blame.
#pragma once

#include <cstdint>
#include <utility>

#include "can/fd_parser.hpp"

namespace kestrel::wire {

class FrameEnd {
 public:
  // On an FD bus, before each add().
  void parse(bool dominant) {
    if (run_ == 0 && dominant) fd_ = can::FdParser::started();
    fd_.push(!dominant);
  }
  void add(bool dominant) {
    if ((run_ == 0 && !dominant) || run_ > kStuffedRun || tail_ == kWhole) return;
    const bool stuff_bit = run_ == kStuffedRun;
    run_ = std::exchange(dominant_, dominant) == dominant ? run_ + 1 : 1;
    if (tail_ > 0 && !(stuff_bit && tail_ == kFits))
      tail_ = dominant == (tail_ == kDelimited) ? tail_ + 1 : 0;
    if (stuff_bit) return;
    const bool was_zero = crc_ == 0;  // as it is until the first recessive bit
    crc_ = can::crc15_step(crc_, !dominant);
    fitted_ |= crc_ == 0 && !was_zero;
    if (crc_ == 0 && fitted_ && tail_ == 0) tail_ = kFits;
  }

  [[nodiscard]] const can::FdParser& fd() const { return fd_; }
  // Whatever came after that, such as a flag.
  [[nodiscard]] bool fitted() const { return fitted_ || fd_.checks_match(); }
  [[nodiscard]] bool whole() const { return tail_ == kWhole || fd_.checks_match(); }
  bool operator==(const FrameEnd&) const = default;

 private:
  static constexpr int kStuffedRun = 5;
  // The tail counts on with each right bit.
  static constexpr int kFits = 1;
  static constexpr int kDelimited = 2;
  static constexpr int kWhole = 5;

  can::FdParser fd_;
  std::uint16_t crc_ = 0;
  std::uint8_t run_ = 0;  // of equal bits: none before the start of frame, and a sixth ends it
  std::uint8_t tail_ = 0;
  bool dominant_ = false;
  bool fitted_ = false;
};

}  // namespace kestrel::wire
