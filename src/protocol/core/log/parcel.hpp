// Messages longer than a frame. A parcel is a head frame, with a length and a 32-bit checksum, and then its
// bit fields, all from one computer on one bus. One that arrives damaged is dropped.
// A refill's frames have 29-bit identifiers, which carry two more bytes each.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "protocol/core/policy/transmitter.hpp"

namespace kestrel::protocol::core {

inline constexpr std::size_t kParcelWords = 61;
inline constexpr std::size_t kInFlight = 2;  // frames of a parcel

class BitWriter {
 public:
  void put(Word value, int bits);
  // Short for small numbers.
  void put_number(std::uint64_t value);
  // From the next whole byte, so that a reader can use them where they lie.
  void put_bytes(ByteSpan bytes);

  [[nodiscard]] std::span<const Word> words() const { return std::span(words_).first((bits_ + 63) / 64); }
  [[nodiscard]] std::size_t bytes() const { return (bits_ + 7) / 8; }

 private:
  std::array<Word, kParcelWords> words_{};
  std::size_t bits_ = 0;
};

// Reads zeros past the end.
class BitReader {
 public:
  explicit BitReader(std::span<const Word> words) : words_(words) {}
  Word get(int bits);
  std::uint64_t get_number();
  // Empty past the end.
  ByteSpan get_bytes(std::size_t size);

 private:
  [[nodiscard]] Word word(std::size_t index) const { return index < words_.size() ? words_[index] : 0; }

  std::span<const Word> words_;
  std::size_t bit_ = 0;
};

// Keeps two frames waiting, so that they go back to back whenever the bus has nothing better.
class ParcelSender {
 public:
  ParcelSender(Context& context, Transmitter& transmitter, BusId bus)
      : context_(context), transmitter_(transmitter), bus_(bus) {}

  // Abandons any parcel under way.
  void send(Kind kind, const BitWriter& content);
  void abandon();
  void on_sent(const can::Frame& frame);

  [[nodiscard]] bool busy() const { return kind_ != Kind::unused; }
  [[nodiscard]] Kind kind() const { return kind_; }
  // Its next frame is waiting for the bus, and has not been dropped.
  [[nodiscard]] bool queued() const { return transmitter_.pending(tag_at(std::countr_one(sent_))); }
  // When its last frame left, or it was begun.
  [[nodiscard]] Nanos moved() const { return moved_; }

 private:
  [[nodiscard]] can::Frame frame_at(std::size_t index) const;
  void queue_next();
  [[nodiscard]] Tag tag_at(std::size_t index) const;

  Context& context_;
  Transmitter& transmitter_;
  BitWriter content_;
  Word head_ = 0;
  std::array<can::Frame, kInFlight> waiting_{};
  std::uint64_t sent_ = 0;  // bit i is frame i
  std::size_t queued_ = 0;
  Nanos moved_{};
  std::uint16_t parcels_ = 0;
  Kind kind_ = Kind::unused;
  BusId bus_;
};

[[nodiscard]] bool begins_parcel(const Plan& plan, const Header& header, const can::Frame& frame);

// Follows one computer on one bus.
class ParcelReceiver {
 public:
  // Returns whether the frame was new and fitted.
  bool add(const Plan& plan, const Header& header, const can::Frame& frame);
  // The parcel, if it is now whole and intact. It is valid until the next frame.
  std::optional<BitReader> take(const Plan& plan, Seat seat);
  [[nodiscard]] bool busy() const { return received_ != 0; }
  // The same parcel may then come again, and is no repeated frame.
  void reset() { received_ = head_ = 0; }

 private:
  std::array<Word, kParcelWords> words_{};
  Word head_ = 0;
  std::uint64_t received_ = 0;  // bit i is frame i
  bool extended_ = false;
};

}  // namespace kestrel::protocol::core
