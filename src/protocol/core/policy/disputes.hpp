// Corruption that passes the CRC can leave nodes with different bytes in one cell, or with a message that was
// never sent. Only its sender can settle that, so no computer gives up what it heard for another's copy.
//
//   compare    A node whose batch fails the accept's check says a sum from which the others find the cell.
//   challenge  A node that differs there, or has heard two frames for the cell, asks its sender.
//              So does a voter that has a message only by hearsay.
//   attest     The sender says a hash of its bytes, or that it has sent none. Whoever holds others drops
//   them.
//
// All three have an ask's identifier, and so go before the votes.
#pragma once

#include <optional>

#include "protocol/core/codec/round_frames.hpp"
#include "protocol/core/order/learner.hpp"
#include "protocol/core/order/outbox.hpp"

namespace kestrel::protocol::core {

class Disputes {
 public:
  // Askers that no seat is. An attestation's subject is one less than the cell, so it outranks the asks for
  // that cell.
  static constexpr std::uint8_t kAttester = 12;
  static constexpr std::uint8_t kComparer = 13;  // a Witness too
  static constexpr std::uint8_t kChallenger = 14;
  static_assert(kAttester > kMaxSeats);

  // What an attestation has shown of this node's copy.
  struct Ruling {
    enum class Copy : std::uint8_t { right, wrong, lacking };
    CellNo cell = 0;
    Copy copy = Copy::right;
    bool sent = false;  // the sender has a message in the cell
  };

  Disputes(Context& context, const Learner& learner, Pool& pool, Outbox& outbox)
      : context_(context), learner_(learner), pool_(pool), outbox_(outbox) {}

  static bool takes(const Header& header);

  // The open round has a new proposal.
  void on_accept();
  // Two different frames have each passed for the cell's message. It is not proposed until that is settled.
  void on_rival(CellNo cell);
  std::optional<Ruling> on_frame(const Header& header, const can::Event& event);
  void on_advance();
  // `stalled`: so have the elections, and every cell that may differ is worth a challenge.
  void compare(bool stalled = false);
  void challenge(CellNo cell);

  [[nodiscard]] std::optional<can::Frame> offer(BusId bus) const;
  [[nodiscard]] bool active() const { return (comparing_ | challenging_ | attesting_) != 0; }
  // The cell of this round's last challenge, until its sender replies.
  [[nodiscard]] std::optional<CellNo> unanswered() const { return unanswered_; }
  // A cell for which its sender has said in this round that there is no message. It may have sent one since,
  // but not for the value that was proposed then.
  [[nodiscard]] std::optional<CellNo> disowned() const {
    const bool used = disowned_ && pool_[*disowned_].witnessed && learner_.proposal().value != disowned_in_;
    return used ? std::nullopt : disowned_;
  }
  // It has learned in this round that it lacks a message which was sent.
  [[nodiscard]] bool deprived() const { return deprived_; }
  // In this round some node has doubted a cell which its sender did not find at fault.
  [[nodiscard]] bool challenged() const { return challenged_; }

 private:
  [[nodiscard]] bool sends(CellNo cell) const;
  [[nodiscard]] bool in_doubt(CellNo number) const;
  [[nodiscard]] std::uint16_t batch_name() const;
  [[nodiscard]] Word sums() const;
  [[nodiscard]] Word attestation(CellNo cell, std::uint32_t print) const;
  void on_comparison(const Ask& ask, const can::Event& event);
  std::optional<Ruling> on_attestation(CellNo number, const can::Event& event);
  void challenge_next();
  void attest(CellNo cell);

  Context& context_;
  const Learner& learner_;
  Pool& pool_;
  Outbox& outbox_;
  CellNo doubted_ = 0;
  CellNo attested_ = 0;
  std::optional<CellNo> unanswered_;
  std::optional<CellNo> disowned_;
  Value disowned_in_;
  // Where each frame is still to be said.
  BusSet comparing_ = 0;
  BusSet challenging_ = 0;
  BusSet attesting_ = 0;
  BusSet again_ = 0;
  bool stalled_ = false;
  bool rivals_ = false;
  bool deprived_ = false;
  bool challenged_ = false;
};

}  // namespace kestrel::protocol::core
