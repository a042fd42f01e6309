#include "protocol/core/services/time_source.hpp"

namespace kestrel::protocol::core {
namespace {

constexpr int kMarkersInAnswer = 2;
// A tag's index. The Readings about an answer's Markers come first.
constexpr int kMarkerIndex = kMarkersInAnswer;
constexpr int kRegularIndex = kMarkersInAnswer + 1;
constexpr int kAnswerWithinHops = 3;

}  // namespace

// The rounds that a snapshot skips may have had another leader.
void TimeSource::on_install() {
  if (tip_.id.round != 0) clock_.source_ = false;
  leading_since_ = kNever;
  announced_zero_ = clock_.zero_;
  advanced_ = false;
}

void TimeSource::on_advance() {
  advanced_ = tip_.leader == context_.seat && clock_.pulse_ == nullptr;
  if (advanced_) return;
  leading_since_ = kNever;
  if (std::exchange(clock_.source_, false))
    context_.timers.set(Timer::time, std::max(clock_.lacking_from(), context_.now));
}

void TimeSource::on_commit(const can::Event& event, bool current) {
  if (std::exchange(advanced_, false) && current) stand_behind_clock(event.at);
  if (!clock_.source_ || event.at > scale_.fresh_at()) return;
  if (std::exchange(announced_zero_, clock_.zero_) != clock_.zero_) {
    for (BusId bus = 0; bus < kBusCount; ++bus) answer(bus);
  }
  const bool due = event.at - buses_[event.bus].published >= scale_.timing.period();
  if (due && !transmitter_.pending(tag(event.bus, kRegularIndex)))
    send_reading(event, 0, clock_.zero_, kRegularIndex);
}

// A majority has just left the lead with this computer, so no other is the source. One whose own clock has
// lapsed first waits until those that followed the last source must have lapsed too.
void TimeSource::stand_behind_clock(Nanos at) {
  leading_since_ = std::min(leading_since_, at);
  const bool lapsed = at > scale_.expires();
  if (!clock_.source_ && lapsed && at - leading_since_ <= Timescale::kMostHops * scale_.timing.hop) return;
  clock_.begin_change();
  if (!std::exchange(clock_.source_, true)) context_.marks.hit(Mark::time_source);
  if (clock_.zero_ == Marker::kNoZero && lapsed && scale_.fresh_at() == kLongAgo) scale_.restart(-at);
  clock_.zero_agreed_ = clock_.first_hand_ = true;
  // That covers the commit's copy on the other bus too.
  clock_.renew(at + context_.timing.round);
}

void TimeSource::on_frame(const Header& header, const can::Event& event) {
  if (clock_.pulse_ != nullptr) return;
  Bus& bus = buses_[event.bus];
  const Word word = word_of(event.frame.data);
  if (header.kind == Kind::time_ask) {
    on_ask(header.fields, event.bus);
  } else if (event.frame.dlc == Reading::kSize) {
    // An answer does not stand in for the source's regular Reading, since it takes two frames to be of use.
    if (clock_.source_ ? word == bus.regular : decode<Reading>(word).staleness == 0) bus.published = event.at;
  } else if (header.owner == context_.seat) {
    if (word == bus.marker) on_marker_sent(event);
  } else if (!clock_.source_ && bus.markers_left != 1) {
    bus.answer_at = kNever;
    bus.markers_left = 0;
    transmitter_.cancel(tag(event.bus, kMarkerIndex));
    set_timer();
  }
}

void TimeSource::on_send_failed(const can::Event& event) {
  Bus& bus = buses_[event.bus];
  bus.spoiled |= word_of(event.frame.data) == bus.marker;
}

bool TimeSource::may_answer() const {
  return clock_.first_hand_ && clock_.zero_agreed_ &&
         context_.now - scale_.fresh_at() <= kAnswerWithinHops * scale_.timing.hop;
}

// The source answers first. The others do in turn, if it cannot reach this bus.
void TimeSource::on_ask(std::uint32_t ask, BusId bus_id) {
  Bus& bus = buses_[bus_id];
  const bool answering = bus.markers_left > 0 && context_.now < bus.answer_by;
  const bool recent = context_.now - std::exchange(bus.asked_at, context_.now) < scale_.timing.period();
  const bool babbled = std::exchange(bus.last_ask, ask) == ask && recent;
  if (babbled || answering || !may_answer()) return;
  if (clock_.source_) return answer(bus_id);
  const int place = 1 + (context_.seat + context_.plan.seats() - tip_.leader) % context_.plan.seats();
  bus.answer_at = std::min(bus.answer_at, context_.now + place * 2 * context_.timing.frame);
  set_timer();
}

void TimeSource::on_timer() {
  for (BusId bus = 0; bus < kBusCount; ++bus) {
    if (buses_[bus].answer_at > context_.now) continue;
    buses_[bus].answer_at = kNever;
    answer(bus);
  }
  set_timer();
}

void TimeSource::set_timer() {
  context_.timers.set(Timer::marker, std::min(buses_[0].answer_at, buses_[1].answer_at));
}

void TimeSource::answer(BusId bus) {
  buses_[bus].markers_left = kMarkersInAnswer;
  buses_[bus].answer_by = context_.now + scale_.timing.retry;
  send_marker(bus);
}

void TimeSource::send_marker(BusId bus_id) {
  Bus& bus = buses_[bus_id];
  const std::int64_t steps = std::max(scale_.plain(context_.now) / scale_.timing.step, std::int64_t{0});
  // The count is never 0, since an empty word stands for a commit.
  bus.marker =
      encode(Marker{steps >> Marker::kCoarseShift, clock_.zero_, 1 + bus.markers++ % 7, context_.seat});
  bus.spoiled = false;
  transmitter_.want(tag(bus_id, kMarkerIndex),
                    make_frame(context_.plan, {Kind::time, context_.seat}, bus.marker, Marker::kSize),
                    {.expires = context_.now + scale_.timing.retry, .buses = bus_bit(bus_id)});
}

void TimeSource::on_marker_sent(const can::Event& event) {
  Bus& bus = buses_[event.bus];
  const Word marker = std::exchange(bus.marker, 0);
  if (bus.markers_left == 0 || !may_answer() || context_.now > bus.answer_by + scale_.timing.retry) {
    bus.markers_left = 0;
    return;
  }
  if (!bus.spoiled) send_reading(event, marker, decode<Marker>(marker).zero, --bus.markers_left);
  if (bus.markers_left > 0) send_marker(event.bus);
}

void TimeSource::send_reading(const can::Event& landmark, Word marker, std::uint32_t zero, int index) {
  const ClockTiming& timing = scale_.timing;
  const Nanos time = scale_.plain(landmark.at);
  const Nanos staleness =
      std::max(landmark.at - scale_.fresh_at(), Nanos{0}) + timing.staleness_step() - Nanos{1};
  const Statement statement{tip_.id.era, context_.seat,
                            marker,      (time + timing.step / 2) / timing.step,
                            zero,        static_cast<std::uint32_t>(staleness / timing.staleness_step())};
  transmitter_.want(
      tag(landmark.bus, index),
      make_frame(context_.plan, {Kind::time, context_.seat}, Reading::of(statement), Reading::kSize),
      {.expires = context_.now + timing.retry, .buses = bus_bit(landmark.bus)});
  if (index == kRegularIndex) buses_[landmark.bus].regular = Reading::of(statement);
  if (!clock_.source_) return;
  // It learns its own rate as the others do, so that a new source does not run away from them.
  clock_.begin_change();
  scale_.sample(landmark.at, time, context_.seat);
}

}  // namespace kestrel::protocol::core
