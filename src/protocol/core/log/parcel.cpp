#include "protocol/core/log/parcel.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr std::size_t kInFlight = 2;
static_assert(kParcelIds == 2 * kInFlight, "a receiver must tell an early frame from a repeated one");

struct Head {
  std::size_t words = 0;
  std::uint16_t salt = 0;  // so that a parcel sent again looks different on the wire
  std::uint32_t checksum = 0;
  std::uint16_t mark = 0;  // tells a head from the frames that share its identifier

  void each(auto field) {
    field(words, 6);
    field(salt, 10);
    field(checksum, 32);
    field(mark, 16);
  }
  [[nodiscard]] std::uint16_t right_mark(const Plan& plan) const {
    return static_cast<std::uint16_t>(hash(plan.fingerprint, words, salt, checksum));
  }
  [[nodiscard]] std::uint32_t right_checksum(const Plan& plan, Seat seat,
                                             std::span<const Word> content) const {
    Digest digest = hash(plan.fingerprint, seat, salt);
    for (const Word word : content) digest = hash(digest, word);
    return static_cast<std::uint32_t>(digest);
  }
};

// Masks keep stuffing low whatever the payloads are, and make each frame differ from the last.
Word mask_of(Word head, std::size_t index) { return hash(head, index); }

constexpr std::uint64_t frame_bit(std::size_t index) { return std::uint64_t{1} << index; }

}  // namespace

void BitWriter::put(Word value, int bits) {
  if (bits == 0) return;
  value = low_bits(value, bits);
  const std::size_t shift = bits_ % 64;
  words_[bits_ / 64] |= value << shift;
  if (shift + bits > 64) words_[bits_ / 64 + 1] |= value >> (64 - shift);
  bits_ += bits;
}

void BitWriter::put_number(std::uint64_t value) {
  const int bits = std::max(static_cast<int>(std::bit_width(value)), 1);
  put(bits - 1, 6);
  put(value, bits);
}

void BitWriter::put_bytes(ByteSpan bytes) {
  bits_ = 8 * this->bytes();
  for (const std::uint8_t byte : bytes) put(byte, 8);
}

ByteSpan BitReader::get_bytes(std::size_t size) {
  static_assert(std::endian::native == std::endian::little);
  const std::size_t first = (bit_ + 7) / 8;
  bit_ = 8 * (first + size);
  if (first + size > words_.size_bytes()) return {};
  return {static_cast<const std::uint8_t*>(static_cast<const void*>(words_.data())) + first, size};
}

Word BitReader::get(int bits) {
  const std::size_t shift = bit_ % 64;
  Word value = word(bit_ / 64) >> shift;
  if (shift + bits > 64) value |= word(bit_ / 64 + 1) << (64 - shift);
  bit_ += bits;
  return low_bits(value, bits);
}

std::uint64_t BitReader::get_number() { return get(static_cast<int>(get(6)) + 1); }

void ParcelSender::send(Kind kind, const BitWriter& content) {
  abandon();
  kind_ = kind;
  content_ = content;
  Head head{content.words().size(),
            static_cast<std::uint16_t>(low_bits(context_.ports.entropy + ++parcels_, 10))};
  head.checksum = head.right_checksum(context_.plan, context_.seat, content.words());
  head.mark = head.right_mark(context_.plan);
  head_ = encode(head);
  sent_ = 0;
  moved_ = context_.now;
  // The head goes alone: nothing may overtake it.
  queued_ = 1;
  transmitter_.want(tag_at(0), frame_at(0), {.buses = bus_bit(bus_)});
}

void ParcelSender::abandon() {
  if (!busy()) return;
  for (std::size_t index = 0; index < kInFlight; ++index) transmitter_.cancel(tag_at(index));
  kind_ = Kind::unused;
}

void ParcelSender::on_sent(const can::Frame& frame) {
  if (!busy()) return;
  for (auto index = static_cast<std::size_t>(std::countr_one(sent_)); index < queued_; ++index) {
    if (frame != frame_at(index)) continue;
    sent_ |= frame_bit(index);
    moved_ = context_.now;
  }
  const auto done = static_cast<std::size_t>(std::countr_one(sent_));
  const std::size_t frames = 1 + content_.words().size();
  if (done == frames) return abandon();
  for (; done > 0 && queued_ < std::min(done + kInFlight, frames); ++queued_)
    transmitter_.want(tag_at(queued_), frame_at(queued_), {.buses = bus_bit(bus_)});
}

can::Frame ParcelSender::frame_at(std::size_t index) const {
  const Header header{kind_, context_.seat, static_cast<std::uint32_t>(index % kParcelIds)};
  if (index == 0) return make_frame(context_.plan, header, head_, 8);
  const auto size = static_cast<int>(std::min<std::size_t>(content_.bytes() - 8 * (index - 1), 8));
  return make_frame(context_.plan, header, content_.words()[index - 1] ^ mask_of(head_, index), size);
}

Tag ParcelSender::tag_at(std::size_t index) const {
  return {kind_, static_cast<std::uint16_t>(index % kInFlight * kBusCount + bus_)};
}

bool begins_parcel(const Plan& plan, const Header& header, const can::Frame& frame) {
  const auto head = decode<Head>(word_of(frame.data));
  return header.fields == 0 && head.mark == head.right_mark(plan) && head.words <= kParcelWords;
}

bool ParcelReceiver::add(const Plan& plan, const Header& header, const can::Frame& frame) {
  const Word word = word_of(frame.data);
  if (begins_parcel(plan, header, frame)) {
    if (word == head_) return false;
    head_ = word;
    received_ = frame_bit(0);
    return true;
  }
  if (received_ == 0) return false;
  const auto next = static_cast<std::size_t>(std::countr_one(received_));
  const std::size_t index = next + (header.fields - next) % kParcelIds;
  if (index >= next + kInFlight || index > decode<Head>(head_).words || (received_ & frame_bit(index)) != 0)
    return false;
  words_[index - 1] = low_bits(word ^ mask_of(head_, index), 8 * frame.size());
  received_ |= frame_bit(index);
  return true;
}

std::optional<BitReader> ParcelReceiver::take(const Plan& plan, Seat seat) {
  const auto head = decode<Head>(head_);
  if (static_cast<std::size_t>(std::countr_one(received_)) <= head.words) return std::nullopt;
  received_ = 0;
  const std::span<const Word> content = std::span(words_).first(head.words);
  if (head.checksum != head.right_checksum(plan, seat, content)) return std::nullopt;
  return BitReader(content);
}

}  // namespace kestrel::protocol::core
