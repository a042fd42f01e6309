#include "protocol/core/policy/witness.hpp"

#include "can/bits.hpp"
#include "protocol/core/policy/disputes.hpp"

namespace kestrel::protocol::core {
namespace {

struct Testimony {
  static constexpr int kSize = 4;

  CellNo cell = 0;
  BusId bus = 0;
  std::uint16_t stamp = 0;
  constexpr void each(auto field) { field(cell, 15), field(bus, 1), field(stamp, 16); }
};

}  // namespace

// One that comes too soon after a frame or an error has hidden no whole frame, and would pass for the last
// one's.
void Witness::on_error(const can::Event& event) {
  constexpr int kShortest = can::unstuffed_bits(0, false) - can::kIntermissionBits;
  Bus& bus = buses_[event.bus];
  if (event.at - std::exchange(bus.last_event, event.at) < kShortest * context_.timing.bit) return;
  std::shift_right(bus.errors.begin(), bus.errors.end(), 1);
  bus.errors.front() = event.at;
}

// A sender's answer would have outranked the hearsay.
void Witness::on_message(CellNo number, bool hearsay, bool news, const can::Event& event) {
  if (hearsay) {
    if (!pool_[number].witnessed) heard_[number] = {};
    if (asked_ == number) testify(number, event.bus);
    return;
  }
  if (news) heard_[number] = {static_cast<std::uint32_t>(event.at.count() >> Heard::kShift), event.bus, 1};
  if (number == subject_) testifying_ &= ~bus_bit(event.bus);
}

void Witness::testify(CellNo cell, BusId bus) {
  testifying_ = (std::exchange(subject_, cell) == cell ? testifying_ : 0) | bus_bit(bus);
}

std::optional<CellNo> Witness::on_dispute(const Header& header, const can::Event& event,
                                          std::optional<CellNo> unanswered) {
  const auto ask = decode<Ask>(header.fields);
  const BusSet here = bus_bit(event.bus);
  if (ask.asker == Disputes::kChallenger && unanswered) testify(*unanswered, event.bus);
  if (ask.asker == Disputes::kAttester && unanswered != subject_) testifying_ = 0;
  if (ask.asker != Disputes::kComparer || ask.what != Ask::For::commit) return std::nullopt;
  const auto testimony = decode<Testimony>(word_of(event.frame.data));
  if (event.kind == can::EventKind::sent) again_ ^= here;
  if (testimony.cell == subject_) testifying_ &= ~here;
  if (testimony.cell >= heard_.size() || !clock_.sound()) return std::nullopt;
  const auto hid_it = [&](Nanos error) {
    return event.at - error < context_.timing.exclusion &&
           Recall::is_at(context_.timing, testimony.stamp, clock_.at(error));
  };
  Cell& cell = pool_[testimony.cell];
  if (!cell.waiting() || cell.witnessed || std::ranges::none_of(buses_[testimony.bus].errors, hid_it))
    return std::nullopt;
  cell.witnessed = true;
  return testimony.cell;
}

void Witness::on_advance() {
  asked_.reset();
  testifying_ = 0;
}

std::optional<can::Frame> Witness::offer(BusId bus) const {
  if (!has_bus(testifying_, bus) || !heard_[subject_].known || !clock_.sound()) return std::nullopt;
  // Its sender may have denied it meanwhile.
  if (!pool_.first_hand(subject_) || !pool_[subject_].witnessed) return std::nullopt;
  const Heard heard = heard_[subject_];
  const std::int64_t now = context_.now.count() >> Heard::kShift;
  const auto age = static_cast<std::int64_t>(low_bits(now - heard.at, Heard::kBits));
  const std::uint16_t stamp = Recall::stamp(context_.timing, clock_.at(Nanos{(now - age) << Heard::kShift}));
  const Ask ask{Ask::For::commit, context_.seat, Disputes::kComparer, has_bus(again_, bus)};
  return make_frame(context_.plan, {Kind::ask, 0, static_cast<std::uint32_t>(encode(ask)), true},
                    encode(Testimony{subject_, static_cast<BusId>(heard.bus), stamp}), Testimony::kSize);
}

}  // namespace kestrel::protocol::core
