// Corruption that passes the CRC can leave computers with different bytes in one cell. None gives up what it
// heard for another computer's copy, so a minority's bytes never get a majority's votes. Where a round needs
// them to agree, they *compare* its batch to find the cell, and *challenge* its sender, which *attests* its
// bytes.
#pragma once

#include <optional>

#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/order/learner.hpp"
#include "protocol/core/policy/transmitter.hpp"

namespace kestrel::protocol::core {

// All three travel as slow asks, from askers that no seat is.
struct Attestation {
  static constexpr std::uint8_t kComparer = 13;
  static constexpr std::uint8_t kChallenger = 14;
  static constexpr std::uint8_t kSender = 15;
  static constexpr Tag kTag{Kind::ask, kSender};

  // Of the message's masked bytes. Its seal binds it to the cell and to the history, and so to one lap.
  static can::Frame frame(const Plan& plan, Digest history, Ask challenge, Word masked);
  // Whether it attests those bytes. Nothing, unless it belongs to this history.
  static std::optional<bool> confirms(Digest history, const Ask& ask, const can::Frame& frame, Word masked);
};

// A computer's side.
class Disputes {
 public:
  Disputes(Context& context, const Learner& learner, Pool& pool, Transmitter& transmitter)
      : context_(context), learner_(learner), pool_(pool), transmitter_(transmitter) {}

  // Two different frames have each passed for the cell's message. It is not proposed until that is settled.
  void on_rival(CellNo cell);
  // The round has stalled on a proposal that fails its check here.
  void compare();
  // Returns a cell of its own in which the other computer differs, if there is one.
  std::optional<CellNo> on_comparison(const Ask& ask, const can::Frame& frame);
  void on_advance() {
    if (open_) challenge();
  }
  // Returns the cell, if this computer's copy is false.
  std::optional<CellNo> on_attestation(const Ask& ask, const can::Event& event);

 private:
  [[nodiscard]] bool in_doubt(CellNo number) const;
  [[nodiscard]] std::uint16_t batch_name() const;
  [[nodiscard]] Word prints(Word salt) const;
  void send(Tag tag, const can::Frame& frame);
  void challenge();

  Context& context_;
  const Learner& learner_;
  Pool& pool_;
  Transmitter& transmitter_;
  CellNo last_ = 0;  // that it challenged
  std::uint8_t comparisons_ = 0;
  bool open_ = false;
  bool again_ = false;
};

}  // namespace kestrel::protocol::core
