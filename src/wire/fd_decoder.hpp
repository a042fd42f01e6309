// Reads an FD frame from its start of frame to the end of its CRC, one wire bit at a time.
#pragma once

#include "can/fd_parser.hpp"

namespace kestrel::wire {

class FdDecoder {
 public:
  using Field = can::FdParser::Field;

  // The next bit is a start of frame.
  void start() {
    parser_ = can::FdParser::started();
    frame_ = can::AnyFrame();
  }

  // As can::FdParser::push.
  bool push(bool level) {
    if (!parser_.stuff_bit_due()) take(level);
    return parser_.push(level);
  }

  [[nodiscard]] const can::FdParser& parser() const { return parser_; }
  [[nodiscard]] bool done() const { return parser_.field() == Field::crc_delimiter; }
  // What has been read so far. It says fd() from a recessive FDF on.
  [[nodiscard]] const can::AnyFrame& frame() const { return frame_; }
  bool operator==(const FdDecoder& other) const {
    return parser_ == other.parser_ && frame_.flags == other.frame_.flags &&
           frame_.view().head() == other.frame_.view().head() && frame_.data == other.frame_.data;
  }

 private:
  // SRR and RRS may have either value.
  void take(bool level) {
    const auto shift_into = [level]<class Number>(Number& number) {
      number = static_cast<Number>(number << 1U | (level ? 1U : 0U));
    };
    const Field field = parser_.field();
    if (field == Field::data) shift_into(frame_.data[parser_.byte()]);
    if ((field == Field::base || field == Field::extension) && parser_.bits_left() > 1) shift_into(frame_.id);
    if (field == Field::dlc) shift_into(frame_.dlc);
    if (!level) return;
    if (field == Field::ide) frame_.extended = true;
    if (field == Field::fdf) frame_.flags |= can::kFdf;
    if (field == Field::brs) frame_.flags |= can::kBrs;
    if (field == Field::esi) frame_.flags |= can::kEsi;
  }

  can::FdParser parser_;
  can::AnyFrame frame_;
};

}  // namespace kestrel::wire
