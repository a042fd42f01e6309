#include "protocol/core/services/vehicle_clock.hpp"

namespace kestrel::protocol::core {

VehicleClock::VehicleClock(Context& context, const Tip& tip, Transmitter& transmitter)
    : context_(context),
      tip_(tip),
      transmitter_(transmitter),
      pulse_(context.ports.pulse),
      scale_(context.timing),
      asks_(static_cast<std::uint32_t>(context.ports.entropy)) {
  if (!context.ports.battery_offset) return;
  scale_.restart(*context.ports.battery_offset, context.ports.battery_set_at);
  zero_ = 0;
}

void VehicleClock::on_install(bool founder) {
  if (pulse_ != nullptr) return;
  group_seen_ = context_.now;
  if (std::exchange(era_, tip_.id.era) != tip_.id.era) {
    begin_change();
    source_ = false;
    floor_ = held_at_ = kLongAgo;
    candidate_ = {};
    for (Bus& bus : buses_) bus.asked_at = kLongAgo;
    scale_.expire();
  }
  bid_ = {};
  if (std::exchange(term_, tip_.clock_term) != term_) source_ = false;
  if (founder) {
    scale_.take_up(context_.now);
    scale_.restart(zero_ == Marker::kNoZero ? -context_.now : scale_.plain(Nanos{0}));
    source_ = zero_agreed_ = first_hand_ = true;
    sample_term_ = term_;
    renew(context_.now);
  }
  context_.timers.set(Timer::time, std::max(lacking_from(), context_.now));
}

void VehicleClock::on_advance() {
  if (pulse_ != nullptr) return;
  group_seen_ = context_.now;
  if (std::exchange(term_, tip_.clock_term) != term_) on_new_term();
  if (lacking()) context_.timers.set_by(Timer::time, context_.now + scale_.timing.retry);
  note_first_view();
}

// The leader has become the source, and its bid now counts. An older one may be from an attempt that failed.
void VehicleClock::on_new_term() {
  source_ = false;
  const Sample bid = std::exchange(bid_, {});
  if (bid.statement.seat == tip_.leader && context_.now - bid.at < scale_.timing.hop) on_sample(bid);
  if (needs_term()) context_.timers.set(Timer::time, context_.now);
}

// The computers that say commit install the first view at the vote before it, and time 0 is then.
void VehicleClock::note_first_view() {
  if (zero_ != Marker::kNoZero || tip_.view == 0 || !sound()) return;
  begin_change();
  zero_ = static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(at(voted_at_) / scale_.timing.zero_step(), 0, Marker::kNoZero - 1));
  zero_agreed_ = source_;
  if (!zero_agreed_) context_.timers.set_by(Timer::time, context_.now + scale_.timing.retry);
}

void VehicleClock::on_commit(const can::Event& event) {
  if (pulse_ != nullptr) return;
  remember(event, 0);
}

void VehicleClock::on_frame(const Header& header, const can::Event& event) {
  if (pulse_ != nullptr) return;
  if (header.kind == Kind::time_ask) {
    buses_[event.bus].asked_at = event.at;
    transmitter_.cancel({Kind::time_ask}, bus_bit(event.bus));
  } else if (event.frame.dlc == Marker::kSize) {
    // A controller may send a frame twice, and the Reading is about the first copy.
    const Word marker = word_of(event.frame.data);
    if (std::ranges::count(buses_[event.bus].landmarks, marker, &Landmark::marker) == 0)
      remember(event, marker);
  } else if (event.frame.dlc == Reading::kSize && header.owner != context_.seat) {
    on_reading(header.owner, event);
  }
}

void VehicleClock::on_reading(Seat seat, const can::Event& event) {
  for (const Landmark& landmark : buses_[event.bus].landmarks) {
    if (event.at - landmark.at > 2 * scale_.timing.retry) continue;
    const std::optional<Sample> sample = match(landmark, seat, word_of(event.frame.data));
    if (!sample) continue;
    const bool fits = std::chrono::abs(sample->offset - scale_.plain(Nanos{0})) <= kGateUnits * scale_.unit;
    const bool lapsed = sample->at > scale_.expires();
    if (!lapsed && !fits) continue;
    if (sample->statement.term != term_) {
      if (!lapsed) bid_ = *sample;
    } else if (!source_ && !bidding_) {
      on_sample(*sample);
    }
  }
}

void VehicleClock::on_sample(const Sample& sample) {
  if (sample.at <= scale_.expires()) {
    if (!zero_agreed_ || needs_term() || freshness(sample) > scale_.fresh_at()) adopt(sample);
  } else if (confirms_candidate(sample)) {
    adopt(sample);
  } else if (sample.statement.marker != 0) {
    candidate_ = sample;
  }
}

Nanos VehicleClock::freshness(const Sample& sample) const {
  return sample.at - sample.statement.staleness * scale_.timing.staleness_step() - scale_.timing.hop;
}

// The sample that a Reading gives if it is about this landmark.
std::optional<VehicleClock::Sample> VehicleClock::match(const Landmark& landmark, Seat seat,
                                                        Word word) const {
  const auto reading = decode<Reading>(word);
  const auto marker = decode<Marker>(landmark.marker);
  const Nanos step = scale_.timing.step;
  constexpr std::int64_t kWrap = 1 << Reading::kTimeBits;
  const std::int64_t latest = landmark.marker != 0 ? (marker.coarse << Marker::kCoarseShift) + kWrap - 1
                                                   : scale_.plain(landmark.at) / step + kWrap / 2;
  Statement statement{era_,
                      term_,
                      seat,
                      landmark.marker,
                      latest_with(latest, reading.steps, Reading::kTimeBits),
                      landmark.marker != 0 ? marker.zero : zero_,
                      reading.staleness};
  if (Reading::of(statement) != word) statement.term = term_after(term_);
  if (era_ == 0 || Reading::of(statement) != word) return std::nullopt;
  return Sample{landmark.at, statement.steps * step - landmark.at, statement};
}

// A copy of a Marker that comes at another time than the first does not fit in with the next Marker.
bool VehicleClock::confirms_candidate(const Sample& sample) const {
  const Statement& first = candidate_.statement;
  const Statement& second = sample.statement;
  return std::chrono::abs(sample.at - candidate_.at) < scale_.timing.hop && second.marker != 0 &&
         second.steps != first.steps && second.zero == first.zero && second.term == first.term &&
         std::chrono::abs(sample.offset - candidate_.offset) <= 3 * scale_.unit;
}

void VehicleClock::adopt(const Sample& sample) {
  // A Marker from before the first view may arrive after it.
  if (sample.statement.zero == Marker::kNoZero && tip_.view != 0) return;
  const bool lapsed = sample.at > scale_.expires();
  begin_change();
  if (lapsed) {
    if (floor_ != kLongAgo) setback_ += std::max(at(context_.now) - (context_.now + sample.offset), Nanos{0});
    scale_.restart(sample.offset);
    held_at_ = floor_;
  }
  zero_ = sample.statement.zero;
  zero_agreed_ = true;
  first_hand_ = sample.statement.staleness * scale_.timing.staleness_step() < scale_.timing.hop;
  scale_.sample(sample.at, sample.at + sample.offset, first_hand_ ? sample.statement.seat : kNoSeat);
  sample_term_ = term_;
  renew(freshness(sample));
}

// The floor binds only a clock that has been of some use in this era.
void VehicleClock::begin_change() {
  vehicle_floor_ = vehicle_time(context_.now).now;
  if (scale_.fresh_at() != kLongAgo) floor_ = now();
  ++changes_;
}

void VehicleClock::renew(Nanos fresh_at) {
  scale_.renew(fresh_at, source_);
  if (lacking()) return;
  transmitter_.cancel({Kind::time_ask});
  context_.timers.set(Timer::time, lacking_from());
}

// One node's request serves all that hear it. It asks again only once it has followed a round: a group that
// has stopped has no time to give, and a node that is far behind could not use it. But an era's first round
// waits for clocks.
void VehicleClock::on_timer() {
  const ClockTiming& timing = scale_.timing;
  if (source_ || context_.now - group_seen_ > Timescale::kMostHops * timing.hop) return;
  BusSet buses = 0;
  for (BusId bus = 0; bus < kBusCount; ++bus)
    buses |= context_.now - buses_[bus].asked_at > timing.retry / 2 ? bus_bit(bus) : 0;
  if (tip_.id.round == 0) context_.timers.set(Timer::time, context_.now + timing.retry);
  if (buses == 0) return;
  context_.marks.hit(Mark::time_ask);
  const auto fields = static_cast<std::uint32_t>(encode(TimeAsk{context_.self, ++asks_}));
  transmitter_.want({Kind::time_ask}, make_frame(context_.plan, {Kind::time_ask, 0, fields, true}),
                    {.expires = context_.now + timing.retry, .buses = buses});
}

void VehicleClock::add_interest(Interest& interest) const {
  if (pulse_ == nullptr && (lacking() || !zero_agreed_))
    interest.topics |= topics_of(Kind::commit, Kind::time, Kind::time_ask);
}

std::optional<Nanos> VehicleClock::zero() const {
  if (pulse_ != nullptr) return Nanos{0};
  if (zero_ == Marker::kNoZero) return std::nullopt;
  return zero_ * scale_.timing.zero_step();
}

VehicleTime VehicleClock::vehicle_time(Nanos local) const {
  if (pulse_ != nullptr) return {at(local), Nanos{0}, tip_.id.era};
  if (zero_ == Marker::kNoZero) return {.now = vehicle_floor_};
  const Nanos time = std::max(at(local), floor_) - zero_ * scale_.timing.zero_step();
  // A successor that had not heard when the first view was has chosen an origin of its own. It took over
  // within one lease, and the old origin lasts for one more.
  const bool one_origin = sample_term_ == 0 || time > (2 * Timescale::kLeaseHops + 1) * scale_.timing.hop;
  // A new era or origin may hold the clock still for longer than the error allows.
  const bool proved = zero_agreed_ && one_origin && sound_at(local) &&
                      time + Timescale::kFilterUnits * scale_.unit >= vehicle_floor_;
  return {std::max(time, vehicle_floor_), proved ? context_.timing.clock_error : kNever, era_};
}

}  // namespace kestrel::protocol::core
