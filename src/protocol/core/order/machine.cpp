#include "protocol/core/order/machine.hpp"

#include "protocol/core/codec/control.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kLengthBits = 48;
constexpr int kOffsetBits = kEraShift - 2;

int count_bits(const StreamPlan& stream) { return std::bit_width(stream.modulus - 1U); }

}  // namespace

Machine::Machine(const Plan& plan, Arena& arena)
    : plan_(plan),
      counts_(arena.take<std::uint16_t>(plan.streams.size())),
      prints_(arena.take<std::uint8_t>(plan.prints)),
      bodies_(arena.take<std::uint8_t>(plan.long_bytes)) {}

void Machine::begin(Era era, const can::Frame& founding) {
  era_ = era;
  length_ = 1;
  digest_ = hash(plan_.fingerprint, word_of(founding));
  // Past the stated limits one number may be founded twice. The two then most likely share no position.
  position_ = first_ = era_base(era) + (era == 1 ? 0 : low_bits(digest_, kOffsetBits));
  term_ = static_cast<Term>(digest_);
  last_term_ = heirs_ = 0;
  roster_ = {};
  std::ranges::fill(counts_, 0);
  std::ranges::fill(prints_, 0);
}

Step Machine::take(IdUse use, const can::Frame& frame) {
  const Step step = use.kind == Kind::data     ? take_data(use, frame)
                    : use.kind == Kind::life   ? take_life_sign(use.owner)
                    : use.kind == Kind::member ? take_member(use.owner, frame)
                    : use.kind == Kind::beat   ? take_beat(use, frame)
                                               : Step{use.kind == Kind::carry || use.kind == Kind::time};
  if (!step.taken) return step;
  ++length_;
  digest_ = mix(mix(digest_, std::uint64_t{frame.arbitration_key()} << 8 | frame.dlc), word_of(frame));
  if (step.entry) ++position_;
  if (use.kind == Kind::carry) begin_term(frame);
  return step;
}

// Each heir has lately been heard, and needs time for a snapshot before its vote lapses.
void Machine::begin_term(const can::Frame& carry) {
  last_term_ = std::exchange(term_, static_cast<Term>(digest_));
  heirs_ = static_cast<SeatSet>(low_bits(kCarry.value(carry) >> kPlaceBits, plan_.seats())) & ~lapsed();
  for_each_node(heirs_, [&](int seat) { roster_.on_heir(plan_.computers[seat]); });
}

SeatSet Machine::lapsed() const {
  SeatSet seats = 0;
  for (Seat seat = 0; seat < plan_.seats(); ++seat)
    seats |= roster_.lapsed(plan_.computers[seat]) ? seat_bit(seat) : 0;
  return seats;
}

Step Machine::take_data(IdUse use, const can::Frame& frame) {
  const auto id = stream_of(plan_, use, frame);
  if (!id) return {};
  const StreamPlan& stream = plan_.streams[*id];
  if (is_primer(frame)) return take_primer(stream, frame);
  if (!contains(roster_.view() & roster_.staying(), stream.sender)) return {};
  const int count = counts_[*id];
  const LongForm form = frame.extended ? LongForm::read(frame) : LongForm{};
  const bool other = (frame.extended || stream.rides) && frame.base_id() == base_id(stream, count, true);
  if (!other && frame.base_id() != base_id(stream, count, false)) return {};
  const int place = place_of(stream, count, other);
  if (frame.extended ? form.count != count : looks_repeated(stream, place, frame)) return {};

  const can::Bytes part = unmask(stream, count, form.salt, frame.data);
  if (!frame.extended || (form.after_short && stream.short_ids > 0))
    prints_[stream.first_print + place] = print_of(frame.extended ? short_frame(stream, count, part) : frame);
  counts_[*id] = static_cast<std::uint16_t>(count + 1 == stream.modulus ? 0 : count + 1);
  roster_.on_life(stream.sender);
  if (stream.parts == 1)
    return {true, *id, Entry{stream.bytes == 0 ? can::Bytes{} : part, *id, stream.bytes}};

  const std::span<std::uint8_t> body = bodies_.subspan(stream.first_byte, stream.parts * stream.part_size);
  std::copy_n(part.begin(), stream.part_size, &body[count % stream.parts * stream.part_size]);
  if ((count + 1) % stream.parts != 0) return {true, *id};
  return {true, *id, Entry::message(*id, body.first(stream.bytes))};
}

[[gnu::noinline]] Step Machine::take_primer(const StreamPlan& stream, const can::Frame& frame) {
  for (int place = first_primed(stream); place < places_of(stream); ++place) {
    if (frame.id != primer_id(stream, place) || primed(stream, place)) continue;
    prints_[stream.first_print + place] = print_of(frame);
    roster_.on_life(stream.sender);
    return {true};
  }
  return {};
}

std::optional<can::Frame> Machine::primer(const StreamPlan& stream) const {
  for (int place = first_primed(stream); place < places_of(stream); ++place) {
    if (!primed(stream, place)) return can::Frame{.id = primer_id(stream, place)};
  }
  return std::nullopt;
}

Step Machine::take_life_sign(NodeId node) {
  return {contains(roster_.called(), node) && roster_.on_life(node)};
}

Step Machine::take_member(NodeId node, const can::Frame& frame) {
  return {frame.dlc == kGoodbyeSize ? roster_.on_goodbye(node)
                                    : frame.dlc == kJoinSize && roster_.on_join(node)};
}

[[gnu::noinline]] Step Machine::take_beat(IdUse use, const can::Frame& frame) {
  const NodeSet before = roster_.view();
  const auto count = static_cast<int>((frame.id - plan_.id(Kind::beat)) % kBeatCounts);
  if (frame.dlc != kVouch.size || !roster_.on_beat(plan_, use.owner, count)) return {};
  if (heirs_ != 0) heirs_ &= ~lapsed();
  if (roster_.view() == before) return {true};
  restart_streams(before ^ roster_.view());
  return {true, kNoStream, Entry::view(roster_.view())};
}

// A count also says which part comes next, so the new one is a message's first.
void Machine::restart_streams(NodeSet senders) {
  for (StreamId id = 0; id < plan_.streams.size(); ++id) {
    const StreamPlan& stream = plan_.streams[id];
    if (!contains(senders, stream.sender)) continue;
    counts_[id] =
        static_cast<std::uint16_t>(hash(digest_, id) % (stream.modulus / stream.parts) * stream.parts);
    if (contains(roster_.view(), stream.sender)) continue;
    for (int place = first_primed(stream); place < places_of(stream); ++place)
      prints_[stream.first_print + place] = kUnprimed;
  }
}

void Machine::save(BitWriter& out) const {
  out.put(first_, kPositionBits);
  out.put(length_, kLengthBits);
  out.put(digest_, 64);
  out.put(position_, kPositionBits);
  for (const Term term : {term_, last_term_}) out.put(term, 32);
  out.put(heirs_, kMaxComputers);
  roster_.save(out, plan_.nodes);
  for (const std::uint8_t print : prints_) out.put(print, kPrintBits);
  for (StreamId id = 0; id < plan_.streams.size(); ++id) {
    const StreamPlan& stream = plan_.streams[id];
    out.put(counts_[id], count_bits(stream));
    for (int i = 0; i < counts_[id] % stream.parts * stream.part_size; ++i)
      out.put(bodies_[stream.first_byte + i], 8);
  }
}

void Machine::load(BitReader& in) {
  first_ = in.get(kPositionBits);
  era_ = era_at(first_);
  length_ = in.get(kLengthBits);
  digest_ = in.get(64);
  position_ = in.get(kPositionBits);
  for (Term* term : {&term_, &last_term_}) *term = static_cast<Term>(in.get(32));
  heirs_ = static_cast<SeatSet>(in.get(kMaxComputers));
  roster_.load(in, plan_.nodes);
  for (std::uint8_t& print : prints_) print = static_cast<std::uint8_t>(in.get(kPrintBits));
  for (StreamId id = 0; id < plan_.streams.size(); ++id) {
    const StreamPlan& stream = plan_.streams[id];
    counts_[id] = static_cast<std::uint16_t>(in.get(count_bits(stream)));
    for (int i = 0; i < counts_[id] % stream.parts * stream.part_size; ++i)
      bodies_[stream.first_byte + i] = static_cast<std::uint8_t>(in.get(8));
  }
}

}  // namespace kestrel::protocol::core
