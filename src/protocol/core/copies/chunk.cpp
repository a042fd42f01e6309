#include "protocol/core/copies/chunk.hpp"

#include "protocol/core/copies/numbers.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr std::size_t kChunkCheckBytes = 5;
constexpr int kChunkFramesBits = 6;
constexpr int kChunkSaltBits = 5;
constexpr unsigned kChunkCounts = 1U << kCodeBits;
// So that a reader can place the frames that overtake each other in the mailboxes.
constexpr unsigned kChunkWindow = kChunkCounts / 2;
constexpr unsigned kMostChunkSlots = 1U << kChunkFramesBits;
// Each frame of a longer one would be tried with many salts.
constexpr std::size_t kMostChunkBytes = 440;
constexpr int kMarkBits = kCodeBits + 1;  // a frame's count, and whether it is the first
static_assert(8 * kMostChunkBytes <= (kMostChunkSlots - kChunkWindow) * (64 - kMarkBits));

int id_code_bits(const Plan& plan) { return plan.lacks(Ability::send_codes) ? kCodeBits : 0; }

std::size_t frames_for(const Plan& plan, std::size_t bytes) {
  return (8 * bytes - 1) / chunk_frame_bits(plan) + 1;
}
std::size_t slot_bytes(const Plan& plan) { return (chunk_frame_bits(plan) + 7) / 8; }
std::size_t chunk_room(const Plan& plan) { return kMostChunkBytes + slot_bytes(plan); }

void copy_bits(BitReader in, BitWriter out, std::size_t bits) {
  for (std::size_t done = 0; done < bits; done += 64) {
    const auto some = static_cast<int>(std::min<std::size_t>(bits - done, 64));
    out.put(in.get(some), some);
  }
}

// The salt is its first few bits, and the checksum its last bytes.
std::uint64_t chunk_check(const Plan& plan, ByteSpan chunk) {
  return low_bits(hash_bytes(plan.fingerprint, chunk.first(chunk.size() - kChunkCheckBytes)),
                  8 * kChunkCheckBytes);
}

// Or takes the mask off. Without it the salt is 0.
void mask_chunk(std::span<std::uint8_t> chunk, std::uint8_t salt, bool puts_on) {
  salt = low_bits(salt, kChunkSaltBits);
  mask_bytes(salt + 1, chunk, chunk);
  BitWriter(chunk).put(puts_on ? salt : 0, kChunkSaltBits);
}
void unmask_chunk(std::span<std::uint8_t> chunk) { mask_chunk(chunk, chunk[0], false); }

ChunkHead get_head(const Plan& plan, BitReader& in) {
  in.get(kChunkSaltBits + kChunkFramesBits);
  ChunkHead head;
  head.more = in.get(1) != 0;
  head.without = static_cast<SeatSet>(in.get(plan.seats()));
  const Position from = get_short_position(in);
  head.from = in.overran() ? kNoPosition : from;
  return head;
}

// Copies a frame's share of its chunk. Returns its count and then one bit that marks the first, unless it has
// another form than a chunk's frames do.
std::optional<unsigned> unpack(const Plan& plan, const can::Frame& frame, Payload payload,
                               std::span<std::uint8_t> share) {
  const std::size_t bits = chunk_frame_bits(plan);
  share[(bits - 1) / 8] = 0;
  if (plan.framing.fd()) {
    if (!payload || payload.of(frame).size() != plan.framing.max_bytes) return std::nullopt;
    copy_bits(BitReader(payload.of(frame), kMarkBits), BitWriter(share), bits);
    return low_bits(*payload.data(), kMarkBits);
  }
  if (!frame.extended || frame.size() != 8) return std::nullopt;
  const std::uint32_t more =
      (frame.id - (plan.id(Kind::refill) << can::kExtensionBits)) >> id_code_bits(plan);
  BitWriter out(share);
  out.put(word_of(frame), 64);
  out.put(more >> 1, static_cast<int>(bits - 64));
  return code_of(frame, plan.lacks(Ability::send_codes)) << 1 | (more & 1);
}

}  // namespace

std::size_t write_chunk(const Plan& plan, Store& store, Range& range, std::span<std::uint8_t> room) {
  const Position from = range.first;
  BitWriter out(room);
  put_short_position(out, from);
  const std::size_t bits = write_run(plan, store, range, {8 * room.size()}, out);
  if (range.first == from) range.first = range.end;
  return (bits + 7) / 8;
}

Page read_chunk(const Plan& plan, ByteSpan chunk) {
  BitReader in(chunk);
  const Position from = get_short_position(in);
  return {plan, in, from};
}

std::size_t chunk_frame_bits(const Plan& plan) {
  if (plan.framing.fd()) return 8U * plan.framing.max_bytes - kMarkBits;
  return 64 + can::kExtensionBits + std::countr_zero(plan.refill_ids()) - id_code_bits(plan) - 1;
}

ChunkSender::ChunkSender(Context& context, Transmitter& transmitter, Arena& arena)
    : context_(context),
      transmitter_(transmitter),
      bytes_(arena.take<std::uint8_t>(chunk_room(context.plan))),
      payloads_(arena.take<std::uint8_t>(
          context.plan.framing.fd() ? kMostOffers * context.plan.framing.max_bytes : 0)),
      salt_(static_cast<std::uint8_t>(context.ports.entropy)) {}

Range ChunkSender::fill(Range range, SeatSet without, std::size_t bits, std::size_t most) {
  const Plan& plan = context_.plan;
  const Position from = range.first;
  std::ranges::fill(bytes_, 0);
  // It leaves the checksum's room first, so that the end of a frame is where the entries should end.
  const std::span<std::uint8_t> room = bytes_.first(kMostChunkBytes);
  BitWriter out(room, 8 * kChunkCheckBytes + kChunkSaltBits + kChunkFramesBits + 1);
  out.put(without, plan.seats());
  put_short_position(out, from);
  const std::size_t used =
      write_run(plan, *context_.ports.store, range, {bits, chunk_frame_bits(plan), most}, out);
  if (range.first == from) return {from, from};
  if (!busy()) train_.begin();
  std::shift_left(bytes_.begin(), bytes_.end(), kChunkCheckBytes);
  const std::size_t frames = frames_for(plan, (used + 7) / 8);
  const std::span<std::uint8_t> chunk = bytes_.first(frames * chunk_frame_bits(plan) / 8);
  BitWriter head(chunk, kChunkSaltBits);
  head.put(frames, kChunkFramesBits);
  head.put(range.first < range.end ? 1 : 0, 1);
  BitWriter(chunk.last(kChunkCheckBytes)).put(chunk_check(plan, chunk), 8 * kChunkCheckBytes);
  for (int tries = 1;; ++tries) {
    mask_chunk(chunk, ++salt_, true);
    // With another count, each salt makes other frames.
    if (tries % (1 << kChunkSaltBits) == 0) ++next_;
    first_ = next_;
    end_ = first_ + frames;
    if (is_robust()) return {from, range.first};
    unmask_chunk(chunk);
  }
}

// Two flips could turn a fragile frame into a message, and not every extension is a refill's.
bool ChunkSender::is_robust() const {
  for (std::uint32_t number = first_; number != end_ && !context_.plan.framing.fd(); ++number) {
    const can::Frame made = frame(number, {});
    if (context_.plan.use_of(made).kind != Kind::refill || can::fragile(made)) return false;
  }
  return true;
}

can::Frame ChunkSender::frame(std::uint32_t number, std::span<std::uint8_t> payload) const {
  const Plan& plan = context_.plan;
  const std::size_t bits = chunk_frame_bits(plan);
  const std::uint32_t id = plan.id(Kind::refill) + context_.seat * plan.refill_ids();
  const unsigned is_first = number == first_ ? 1 : 0;
  BitReader in(bytes_, (number - first_) * bits);
  if (plan.framing.fd()) {
    BitWriter out(payload);
    out.put(number << 1 | is_first, kMarkBits);
    copy_bits(in, out, bits);
    return folded({.id = id, .dlc = can::fd_length_code(plan.framing.max_bytes)}, payload.data());
  }
  can::Frame made = frame_of(id << can::kExtensionBits, 8, in.get(64));
  made.extended = true;
  made.id += static_cast<std::uint32_t>(in.get(static_cast<int>(bits - 64)) << 1 | is_first)
             << id_code_bits(plan);
  return plan.with_code(made, number % kChunkCounts);
}

std::uint32_t ChunkSender::sent() const {
  if (known_sent_ == next_) return next_;
  std::uint32_t behind = 0;
  for (int i = 0; i < kMostOffers; ++i)
    behind = std::max(behind, transmitter_.has({Kind::refill, i}) ? next_ - offers_[i] : 0);
  return known_sent_ = next_ - behind;
}

void ChunkSender::offer_frames() {
  const Plan& plan = context_.plan;
  const int offers =
      plan.timing.policy.refill_mailboxes > 2 ? std::clamp(transmitter_.slow_mailboxes(), 2, kMostOffers) : 2;
  const std::size_t size = plan.framing.fd() ? plan.framing.max_bytes : 0;
  for (int i = 0; i < offers && next_ != end_ && next_ - sent() < kChunkWindow && !train_.rests(); ++i) {
    if (transmitter_.has({Kind::refill, i})) continue;
    const std::span<std::uint8_t> payload = payloads_.subspan(i * size, size);
    transmitter_.want({Kind::refill, i}, frame(next_, payload), size != 0 ? payload.data() : nullptr);
    offers_[i] = next_++;
    train_.on_offered();
  }
  train_.wait(next_ != end_ && next_ == sent());
}

Nanos ChunkSender::poll(bool eager) {
  train_.be_eager(eager);
  offer_frames();
  if (const Nanos later = train_.look(); later > context_.now) return later;
  train_.on_lull();
  offer_frames();
  return kNever;
}

// A frame that goes all the same has a number that the next chunk uses again, and is overwritten.
void ChunkSender::cancel() {
  first_ = end_ = next_ = sent();
  train_.wait(false);
  for (int i = 0; i < kMostOffers; ++i) transmitter_.cancel({Kind::refill, i});
}

ChunkReaders::ChunkReaders(const Plan& plan, Arena& arena)
    : Planned(plan),
      slots_(std::bit_ceil(static_cast<unsigned>(frames_for(plan, kMostChunkBytes)) + kChunkWindow)),
      rings_(arena.take<Ring>(plan.seats())),
      frames_(arena.take<std::uint8_t>(plan.seats() * slots_ * slot_bytes(plan))),
      bytes_(arena.take<std::uint8_t>(chunk_room(plan))) {}

std::span<std::uint8_t> ChunkReaders::slot(Seat seat, unsigned number) const {
  return frames_.subspan((seat * slots_ + number % slots_) * slot_bytes(plan_), slot_bytes(plan_));
}

std::optional<ChunkHead> ChunkReaders::peek(const can::Frame& frame, Payload payload) const {
  const std::optional<unsigned> mark = unpack(plan_, frame, payload, bytes_);
  if (mark.value_or(0) % 2 == 0) return std::nullopt;
  const std::span<std::uint8_t> start = bytes_.first(slot_bytes(plan_));
  unmask_chunk(start);
  BitReader in(start);
  ChunkHead head = get_head(plan_, in);
  if (8 * start.size() - in.bits_left() > chunk_frame_bits(plan_)) head.from = kNoPosition;
  return head;
}

bool ChunkReaders::follows_on(Seat seat, const can::Frame& frame, Payload payload) const {
  const std::optional<unsigned> mark = unpack(plan_, frame, payload, bytes_);
  return mark && (*mark / 2 - rings_[seat].top + 1) % kChunkCounts < kChunkWindow;
}

std::optional<ChunkReaders::Chunk> ChunkReaders::on_frame(Seat seat, const can::Frame& frame,
                                                          Payload payload) {
  const std::optional<unsigned> mark = unpack(plan_, frame, payload, bytes_);
  if (!mark) return std::nullopt;
  Ring& ring = rings_[seat];
  const auto bit_of = [](unsigned number) { return std::uint64_t{1} << number % kMostChunkSlots; };
  // The first frame that it hears may have overtaken another, whatever its count.
  if (ring.filled == 0) ring.top = *mark / 2;
  const unsigned lowest = ring.top - (kChunkWindow - 1);
  const unsigned number = lowest + (*mark / 2 - lowest) % kChunkCounts;
  const ByteSpan share = bytes_.first(slot_bytes(plan_));
  // Unless it has come twice, frames have been missed or taken back, and what is around it is of no use. But
  // the very last may be of the new chunk, as its first or as a neighbour.
  if (static_cast<int>(number - ring.top) <= 0 && (ring.filled & bit_of(number)) != 0) {
    if (std::ranges::equal(share, slot(seat, number))) return std::nullopt;
    const std::uint64_t kept = bit_of(ring.last) & (bit_of(number - 1) | bit_of(number + 1) | ring.firsts);
    ring = {ring.filled & kept, ring.firsts & kept, ring.last == number + 1 ? ring.last : number};
  }
  ring.last = number;
  while (static_cast<int>(number - ring.top) > 0) ring.filled &= ~bit_of(++ring.top);
  ring.firsts = (ring.firsts & ring.filled & ~bit_of(number)) | (*mark % 2 != 0 ? bit_of(number) : 0);
  ring.filled |= bit_of(number);
  std::ranges::copy(share, slot(seat, number).begin());
  // It belongs to the nearest chunk that has begun.
  const auto back = static_cast<unsigned>(std::countl_zero(
      std::rotl(ring.firsts, static_cast<int>(kMostChunkSlots - 1 - number % kMostChunkSlots))));
  if (ring.top - (number - back) >= slots_) return std::nullopt;
  std::optional<Chunk> chunk = assemble(seat, number - back);
  if (chunk) ring.firsts &= ~bit_of(number - back);
  return chunk;
}

std::optional<ChunkReaders::Chunk> ChunkReaders::assemble(Seat seat, unsigned first) {
  const Ring& ring = rings_[seat];
  const std::size_t bits = chunk_frame_bits(plan_);
  std::ranges::copy(slot(seat, first), bytes_.begin());
  unmask_chunk(bytes_.first(2));
  const std::size_t frames = BitReader(bytes_, kChunkSaltBits).get(kChunkFramesBits);
  const auto there = std::min<std::size_t>(
      std::countr_one(std::rotr(ring.filled, static_cast<int>(first % kMostChunkSlots))),
      ring.top - first + 1);
  if (frames == 0 || frames > there || frames > frames_for(plan_, kMostChunkBytes)) return std::nullopt;
  for (std::size_t i = 0; i < frames; ++i)
    copy_bits(BitReader(slot(seat, first + i)), BitWriter(bytes_, i * bits), bits);
  const std::span<std::uint8_t> chunk = bytes_.first(frames * bits / 8);
  unmask_chunk(chunk);
  if (BitReader(chunk.last(kChunkCheckBytes)).get(8 * kChunkCheckBytes) != chunk_check(plan_, chunk))
    return std::nullopt;
  BitReader in(chunk.first(chunk.size() - kChunkCheckBytes));
  const ChunkHead head = get_head(plan_, in);
  return Chunk{head, {plan_, in, head.from}};
}

}  // namespace kestrel::protocol::core
