#include "segment/device.hpp"

#include <cmath>
#include <utility>

#include "node/traffic.hpp"

namespace kestrel::segment {
namespace {

constexpr std::uint64_t kReadingDraw = 0x7265'6164'696E'6700;

vehicle::Stream periodic(vehicle::Stream stream) {
  stream.min_gap.reset();
  return stream;
}

std::uint32_t urgency(const Outgoing& outgoing) { return outgoing.frame.arbitration_key(); }

// A sensor saturates.
vehicle::SignalValue measured(const vehicle::Signal& signal, double value) {
  const vehicle::RawRange range = signal.raw_range();
  return std::isnan(value) ? signal.initial_raw
                           : std::clamp(signal.nearest_raw(value), range.first, range.last);
}

}  // namespace

Device::Source::Source(vehicle::Stream declared, const vehicle::Mapping& mapped, std::uint64_t seed)
    : mapping(mapped),
      stream(periodic(std::move(declared))),
      schedule(stream, mapped.stream, seed),
      payloads(seed, kReadingDraw, mapped.stream) {}

Device::Device(const vehicle::Vehicle& vehicle, vehicle::Station station, std::uint64_t seed,
               vehicle::Payload payload, Sense sense)
    : payload_(payload), sense_(std::move(sense)) {
  const vehicle::Segment& segment = vehicle.segments[station.segment];
  if (station.station < segment.stations())
    external_ = segment.devices[station.station - segment.gateways.size()].external;
  for (const vehicle::Mapping& mapping : segment.mappings) {
    if (!mapping.command && mapping.device == station.station)
      sources_.emplace_back(vehicle.streams[mapping.stream], mapping, seed);
  }
  sources_.sort([](const Source& one, const Source& other) {
    return one.stream.frame_with({}).arbitration_key() < other.stream.frame_with({}).arbitration_key();
  });
}

void Device::begin(Nanos now) {
  begun_ = true;
  for (Source& source : sources_) source.schedule.skip_to(now);
}

Nanos Device::next_release() const {
  Nanos next = kNever;
  if (!begun_ || stopped_ || external_) return next;
  for (const Source& source : sources_) next = std::min(next, source.schedule.next());
  return next;
}

void Device::release(Nanos now) {
  if (!begun_ || stopped_ || external_) return;
  for (Source& source : sources_) {
    for (; source.schedule.next() <= now; source.schedule.advance()) {
      if (!running()) continue;
      const Outgoing made{make_frame(source), now};
      std::erase_if(waiting_, [&](const Outgoing& old) { return urgency(old) == urgency(made); });
      waiting_.insert(std::ranges::lower_bound(waiting_, urgency(made), {}, urgency), made);
    }
  }
}

can::Frame Device::make_frame(Source& source) {
  const vehicle::Stream& stream = source.stream;
  const auto pack = [&](std::span<const vehicle::Signal> signals, const vehicle::SignalValues& raws) {
    return can::first_word(vehicle::encode_raw(signals, stream.bytes, raws));
  };
  std::uint64_t word = 0;
  if (!source.mapping.wirings.empty()) {
    word = pack(stream.signals, {});
  } else if (payload_ != vehicle::Payload::zeros) {
    const auto bytes = payload_ == vehicle::Payload::random
                           ? std::bit_cast<can::Bytes>(source.payloads.next())
                           : node::most_stuffed(stream.bytes);
    word = can::first_word(std::span(bytes).first(stream.bytes));
  }
  // By its place alone, since signals may overlap.
  const auto put = [&](const vehicle::Signal& signal, vehicle::SignalType type, vehicle::SignalValue raw) {
    vehicle::Signal field{"", signal.start_bit, signal.bits, signal.byte_order};
    word &= ~pack({&field, 1}, {{"", field.raw_range().last}});
    field.type = type;
    word |= pack({&field, 1}, {{"", raw}});
  };
  for (const vehicle::Wiring& wiring : source.mapping.wirings) {
    const vehicle::Signal& signal = stream.signals[wiring.signal];
    put(signal, signal.type, measured(signal, sense_(wiring.value)));
  }
  if (const vehicle::Signal* counter = vehicle::find_signal(stream.signals, source.mapping.counter))
    put(*counter, vehicle::SignalType::unsigned_integer,
        source.count++ & ~std::uint64_t{0} >> (64 - counter->bits));
  return stream.frame_with(std::bit_cast<can::Bytes>(word));
}

void Device::take_from_outside(const Outgoing& outgoing) {
  if (stopped_) return;
  if (!std::exchange(external_, true)) waiting_.clear();
  if (running()) waiting_.push_back(outgoing);
}

std::size_t Device::make_way_for(const can::Frame& frame, std::size_t most) {
  const std::size_t before = waiting_.size();
  std::erase_if(waiting_, [&](const Outgoing& old) { return urgency(old) == frame.arbitration_key(); });
  while (waiting_.size() >= most) waiting_.pop_front();
  return before - waiting_.size();
}

std::optional<Outgoing> Device::next(Nanos now) {
  if (babbles_ == 0) return waiting_.empty() ? std::nullopt : std::optional(waiting_.front());
  if (!babbled_) {
    const bool own = babbles_own_frames_ && !sources_.empty();
    babbled_ = {own ? make_frame(sources_.front()) : can::Frame{.id = 0, .dlc = 8}, now};
  }
  return babbled_;
}

std::optional<Outgoing> Device::find(const can::Frame& frame) const {
  if (babbled_ && babbled_->frame == frame) return babbled_;
  const auto found = std::ranges::find(waiting_, frame, &Outgoing::frame);
  return found == waiting_.end() ? std::nullopt : std::optional(*found);
}

void Device::on_sent(const can::Frame& frame) {
  const std::optional<Outgoing> sent = find(frame);
  if (sent == babbled_) {
    babbled_.reset();
  } else if (sent) {
    waiting_.erase(std::ranges::find(waiting_, *sent));
  }
}

void Device::set_alive(bool alive) {
  alive_ = alive;
  if (alive) return;
  ++deaths_;
  pauses_ = babbles_ = 0;
  waiting_.clear();
  babbled_.reset();
}

void Device::stall(const vehicle::Fault& fault) {
  ++(fault.kind == vehicle::FaultKind::babble ? babbles_ : pauses_);
  if (fault.kind == vehicle::FaultKind::babble) babbles_own_frames_ = fault.own_frames;
}

void Device::unstall(const vehicle::Fault& fault) {
  --(fault.kind == vehicle::FaultKind::babble ? babbles_ : pauses_);
  if (babbles_ == 0) babbled_.reset();
}

}  // namespace kestrel::segment
