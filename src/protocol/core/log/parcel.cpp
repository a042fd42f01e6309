#include "protocol/core/log/parcel.hpp"

#include <cstring>

namespace kestrel::protocol::core {
namespace {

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

// What one frame carries: its payload, and then what a 29-bit identifier has room for.
using Slice = std::array<Word, 2>;
constexpr std::size_t slice_bytes(bool extended) { return sizeof(Word) + (extended ? kFieldBits / 8 : 0); }
constexpr std::size_t last_frame(std::size_t words, bool extended) {
  return (words * sizeof(Word) + slice_bytes(extended) - 1) / slice_bytes(extended);
}
constexpr bool is_extended(Kind kind) { return share_of(kind).extended > 0; }

// The part of `content` that the frame with that index carries.
template <class Byte>
std::span<Byte> part_of(std::span<Byte> content, std::size_t index, bool extended) {
  const auto rest = content.subspan((index - 1) * slice_bytes(extended));
  return rest.first(std::min(rest.size(), slice_bytes(extended)));
}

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
  queued_ = 0;
  queue_next();
}

void ParcelSender::queue_next() {
  waiting_[queued_ % kInFlight] = frame_at(queued_);
  transmitter_.want(tag_at(queued_), waiting_[queued_ % kInFlight], {.buses = bus_bit(bus_)});
  ++queued_;
}

void ParcelSender::abandon() {
  if (!busy()) return;
  for (std::size_t index = 0; index < kInFlight; ++index) transmitter_.cancel(tag_at(index));
  kind_ = Kind::unused;
}

void ParcelSender::on_sent(const can::Frame& frame) {
  if (!busy()) return;
  for (auto index = static_cast<std::size_t>(std::countr_one(sent_)); index < queued_; ++index) {
    if (frame != waiting_[index % kInFlight]) continue;
    sent_ |= frame_bit(index);
    moved_ = context_.now;
  }
  const auto done = static_cast<std::size_t>(std::countr_one(sent_));
  const std::size_t frames = 1 + last_frame(content_.words().size(), is_extended(kind_));
  if (done == frames) return abandon();
  while (done > 0 && queued_ < std::min(done + kInFlight, frames)) queue_next();
}

can::Frame ParcelSender::frame_at(std::size_t index) const {
  const bool extended = is_extended(kind_);
  Header header{kind_, context_.seat, static_cast<std::uint32_t>(index % kParcelIds), extended};
  if (index == 0) return make_frame(context_.plan, header, head_, 8);
  const auto part = part_of(std::as_bytes(content_.words()), index, extended);
  Slice slice{};
  std::memcpy(slice.data(), part.data(), part.size());
  const Word mask = mask_of(head_, index);
  if (extended) header.fields = header.fields << kFieldBits | low_bits(slice[1] ^ mask, kFieldBits);
  const std::size_t before = std::min((index - 1) * slice_bytes(extended), content_.bytes());
  const auto size = static_cast<int>(std::min(content_.bytes() - before, sizeof(Word)));
  return make_frame(context_.plan, header, slice[0] ^ mask, size);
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
    extended_ = header.extended;
    received_ = frame_bit(0);
    return true;
  }
  if (received_ == 0 || header.extended != extended_) return false;
  const auto next = static_cast<std::size_t>(std::countr_one(received_));
  const std::size_t index = next + ((header.fields >> (extended_ ? kFieldBits : 0)) - next) % kParcelIds;
  const std::size_t last = last_frame(decode<Head>(head_).words, extended_);
  if (index >= next + kInFlight || index > last || (received_ & frame_bit(index)) != 0) return false;
  const Word mask = mask_of(head_, index);
  const Slice slice{low_bits(word ^ mask, 8 * frame.size()), header.fields ^ mask};
  const auto part = part_of(std::as_writable_bytes(std::span<Word>(words_)), index, extended_);
  std::memcpy(part.data(), slice.data(), part.size());
  received_ |= frame_bit(index);
  return true;
}

std::optional<BitReader> ParcelReceiver::take(const Plan& plan, Seat seat) {
  const auto head = decode<Head>(head_);
  if (static_cast<std::size_t>(std::countr_one(received_)) <= last_frame(head.words, extended_))
    return std::nullopt;
  received_ = 0;
  const std::span<const Word> content = std::span(words_).first(head.words);
  if (head.checksum != head.right_checksum(plan, seat, content)) return std::nullopt;
  return BitReader(content);
}

}  // namespace kestrel::protocol::core
