#include "protocol/core/order/chain.hpp"

#include "can/fragility.hpp"
#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {

// The waiting messages are made of the waiting frames, and of one unfinished message in each stream.
Chain::Chain(const Plan& plan, Arena& arena)
    : plan_(plan),
      links_(arena.take<Link>(kRoom)),
      entries_(arena.take<Entry>(kRoom)),
      dues_(arena.take<Nanos>(kRoom)),
      bodies_(arena.take<std::uint8_t>(
          plan.long_bytes == 0 ? 0 : 8 * kRoom + plan.long_bytes + 2 * kMaxMessageBytes)) {}

void Chain::begin(const Machine& machine) {
  first_ = length_ = machine.length();
  confirmed_ = first_ - 1;
  given_ = machine.position();
  link(length_) = {machine.digest(), machine.position()};
  begin_term();
}

void Chain::begin_term() {
  term_from_ = length_;
  vouched_ = {};
  differing_ = 0;
}

std::optional<Length> Chain::place_of(Sealed form, const can::Frame& frame) const {
  const Length length = length_ - low_bits(length_ - form.value(frame), kPlaceBits);
  return holds(length) && form.fits(frame, digest(length)) ? std::optional(length) : std::nullopt;
}

void Chain::append(const Machine& machine, const Step& step, Nanos due) {
  link(++length_) = {machine.digest(), machine.position(), step.stream};
  if (!step.has_entry) return;
  const std::size_t place = (machine.position() - 1) % kRoom;
  Entry& entry = entries_[place];
  entry = step.entry();
  if (step.size > sizeof step.data) entry.data = keep_bytes(entry.bytes());
  dues_[place] = due;
}

[[gnu::noinline]] can::Bytes Chain::keep_bytes(ByteSpan bytes) {
  if (next_byte_ + bytes.size() > bodies_.size()) next_byte_ = 0;
  const std::span<std::uint8_t> copy = bodies_.subspan(next_byte_, bytes.size());
  std::ranges::copy(bytes, copy.begin());
  next_byte_ += bytes.size();
  return Entry::message(0, copy).data;
}

// A node that misread it would deliver late, so it takes a salt with which two flipped bits cannot pass the
// CRC. A guardian would not pass the same one twice.
can::Frame Chain::vouch(std::uint32_t id, const can::Frame& unlike) const {
  can::Frame frame;
  for (unsigned salt = 0; salt < 1U << (kVouch.value_bits - kVouchLengthBits); ++salt) {
    const std::uint64_t value = low_bits(length_, kVouchLengthBits) | salt << kVouchLengthBits;
    frame = kVouch.frame(id, value, link(length_).digest);
    if (frame != unlike && !can::fragile(frame)) break;
  }
  return frame;
}

std::optional<Length> Chain::on_vouch(Seat seat, const can::Frame& frame) {
  const Length back = low_bits(length_ - kVouch.value(frame), kVouchLengthBits);
  // It may be for a frame from before this node began. Or else this node has missed some, and the next will
  // tell.
  if (back > length_ - term_from_) return std::nullopt;
  const Length length = length_ - back;
  if (!kVouch.fits(frame, link(length).digest)) {
    differing_ |= seat_bit(seat);
    return std::nullopt;
  }
  differing_ &= ~seat_bit(seat);
  vouched_[seat] = std::max(vouched_[seat], length);
  if (std::popcount(vouchers_for(confirmed_ + 1)) < plan_.majority()) return length;
  for (Seat other = 0; other < plan_.seats(); ++other) {
    if (vouched_[other] <= confirmed_ || std::popcount(vouchers_for(vouched_[other])) < plan_.majority())
      continue;
    confirmed_ = vouched_[other];
    differing_ = 0;
  }
  return length;
}

SeatSet Chain::vouchers_for(Length length) const {
  SeatSet seats = 0;
  for (Seat seat = 0; seat < plan_.seats(); ++seat) seats |= vouched_[seat] >= length ? seat_bit(seat) : 0;
  return seats;
}

std::span<const Entry> Chain::give(Nanos now) {
  if (!trusted()) return {};
  const std::size_t place = given_ % kRoom;
  const std::span<Entry> run =
      entries_.subspan(place, std::min<Position>(link(confirmed_).position - given_, kRoom - place));
  for (std::size_t i = 0; i < run.size(); ++i) run[i].late = now > dues_[place + i];
  given_ += run.size();
  return run;
}

int Chain::unconfirmed_frames(StreamId stream) const {
  int count = 0;
  for (Length length = confirmed_ + 1; length <= length_; ++length)
    count += link(length).stream == stream ? 1 : 0;
  return count;
}

}  // namespace kestrel::protocol::core
