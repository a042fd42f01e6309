#include "protocol/core/bus/parcel.hpp"

#include "protocol/core/codec/bits.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr std::size_t kSizeBytes = 2;
constexpr std::size_t kChecksumBytes = 5;
constexpr int kGapBits = 2;

std::size_t room_for(std::size_t most) { return (kSizeBytes + most + kChecksumBytes + 7) / 8 * 8; }

std::uint64_t checksum(const Plan& plan, ByteSpan bytes) {
  std::uint64_t sum = plan.fingerprint;
  for (std::size_t i = 0; i < bytes.size(); i += 8)
    sum = hash(sum, std::bit_cast<std::uint64_t>(can::first_eight(bytes.subspan(i))));
  return low_bits(sum, 8 * kChecksumBytes);
}

// So that no two parts running are the same, which a guardian would hold back.
std::uint64_t mask(std::size_t at) { return hash(at, 0); }

}  // namespace

ParcelSender::ParcelSender(Context& context, Transmitter& transmitter, Kind head, Kind part, std::size_t most,
                           Arena& arena)
    : context_(context),
      transmitter_(transmitter),
      head_(head),
      part_(part),
      bytes_(arena.take<std::uint8_t>(room_for(most))) {}

void ParcelSender::begin() {
  const Plan& plan = context_.plan;
  transmitter_.want(head_, kHead.frame(plan.id(head_, context_.seat), ++serial_, plan.fingerprint));
}

std::span<std::uint8_t> ParcelSender::room() const {
  return bytes_.subspan(kSizeBytes, bytes_.size() - kSizeBytes - kChecksumBytes);
}

void ParcelSender::fill(std::size_t size) {
  BitWriter(bytes_).put(size, 8 * kSizeBytes);
  size += kSizeBytes;
  BitWriter(bytes_.subspan(size)).put(checksum(context_.plan, bytes_.first(size)), 8 * kChecksumBytes);
  size_ = size + kChecksumBytes;
  next_ = 0;
  send_part();
}

// A part of the lowest priority waits for an idle bus. Otherwise it would slip in whenever a busy sender
// reloads, and two transfers would fill every gap, which an error-passive controller needs to find its place
// again.
void ParcelSender::on_part_sent() {
  if (next_ >= size_) return;
  if (part_ != Kind::reply) return send_part();
  look_at_ = context_.now;
}

Nanos ParcelSender::poll() {
  if (look_at_ == kNever) return kNever;
  const can::Activity line = context_.ports.controllers.activity(0);
  const Timing& timing = context_.timing;
  line_busy_ = line.busy;
  look_at_ = line.busy ? context_.now + timing.frame : line.since + timing.reaction + kGapBits * timing.bit;
  if (context_.now >= look_at_) send_part();
  return look_at_;
}

void ParcelSender::send_part() {
  look_at_ = kNever;
  const auto word = std::bit_cast<std::uint64_t>(can::first_eight(bytes_.subspan(next_)));
  transmitter_.want(part_, frame_of(context_.plan.id(part_, context_.seat), 8, word ^ mask(next_)));
  next_ += 8;
}

void ParcelSender::cancel() {
  size_ = next_ = 0;
  look_at_ = kNever;
  transmitter_.cancel(head_);
  transmitter_.cancel(part_);
}

ParcelReader::ParcelReader(const Plan& plan, std::size_t most, Arena& arena)
    : plan_(&plan), bytes_(arena.take<std::uint8_t>(room_for(most))) {}

std::optional<ByteSpan> ParcelReader::on_part(const can::Frame& frame) {
  open_ &= size_ < bytes_.size();
  if (!open_) return std::nullopt;
  std::ranges::copy(std::bit_cast<can::Bytes>(word_of(frame) ^ mask(size_)), &bytes_[size_]);
  size_ += 8;
  const std::size_t end = kSizeBytes + BitReader(bytes_).get(8 * kSizeBytes);
  if (size_ < end + kChecksumBytes) return std::nullopt;
  open_ = false;
  if (BitReader(bytes_.subspan(end)).get(8 * kChecksumBytes) != checksum(*plan_, bytes_.first(end)))
    return std::nullopt;
  return bytes_.subspan(kSizeBytes, end - kSizeBytes);
}

}  // namespace kestrel::protocol::core
