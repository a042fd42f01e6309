#include "node/traffic.hpp"

#include <algorithm>
#include <bit>

namespace kestrel::node {
namespace {

constexpr std::uint64_t kPayloadDraw = 0x7061'796C'6F61'6400;

// Whether a late release would leave so little time before the next that the stream exceeds its rate.
bool crowds(const vehicle::Stream& stream, Nanos until_next, Nanos bit) {
  const Nanos gap = stream.min_gap.value_or(stream.period);
  return until_next < gap - gap / 50 - stream.jitter - 2 * can::worst_bits(8, true) * bit;
}

}  // namespace

// Every bit repeats the one before it on the wire, starting from the zeros and the length that precede it.
can::Bytes most_stuffed(int size) {
  bool level = false;
  int run = 0;
  const auto put = [&](bool bit) {
    run = bit == level ? run + 1 : 1;
    level = bit;
    if (run == 5) {
      level = !level;
      run = 1;
    }
  };
  for (int bit = 6; bit >= 0; --bit) put((size >> bit & 1) != 0);
  can::Bytes data{};
  for (int bit = 0; bit < 8 * size; ++bit) {
    if (level) data[bit / 8] |= 0x80U >> bit % 8;
    put(level);
  }
  return data;
}

void fill_payload(std::span<std::uint8_t> data, vehicle::Payload payload, vehicle::Random& random) {
  const int size = static_cast<int>(data.size());
  for (int part = 0; part < can::Framing{}.frames_for(size); ++part) {
    can::Bytes bytes{};
    if (payload == vehicle::Payload::random) bytes = std::bit_cast<can::Bytes>(random.next());
    if (payload == vehicle::Payload::stuffed) bytes = most_stuffed(std::min(size, 8));
    const std::span rest = data.subspan(part * bytes.size());
    std::copy_n(bytes.begin(), std::min(bytes.size(), rest.size()), rest.begin());
  }
}

void Traffic::on_start(Host& host) {
  host_ = &host;
  const auto& streams = host.vehicle().streams;
  for (StreamId id = 0; id < streams.size(); ++id) {
    if (streams[id].sender != host.self() || streams[id].retired || streams[id].ground ||
        streams[id].is_state || host.vehicle().is_from_device(id))
      continue;
    sources_.push_back({id, &streams[id], ReleaseSchedule(streams[id], id, options_.seed),
                        vehicle::Random(options_.seed, kPayloadDraw + id, host.life())});
    sources_.back().schedule.skip_to(host.now());
  }
  std::ranges::stable_sort(sources_, {}, [](const Source& source) { return source.stream->class_index; });
  set_timer();
}

Machine* Traffic::machine(std::string_view state) {
  return &machines_.emplace_back(
      std::ranges::find(host_->vehicle().states, state, &vehicle::State::name)->bytes);
}

void Traffic::on_timer() {
  const Nanos now = host_->now();
  // A correction of the clock may leap over a release. Anything older fell due while the node was paused.
  const Nanos leap = host_->clock_error().value_or(Nanos{0});
  for (Source& source : sources_) {
    ReleaseSchedule& schedule = source.schedule;
    if (schedule.next() > now && !(source.missed && starting_)) continue;
    source.missed = !joined_;
    if (starting_) {
      schedule.skip_to(now + Nanos{1});
      if (!crowds(*source.stream, schedule.next() - now, host_->vehicle().bit_time())) release(source);
    }
    for (schedule.skip_to(now - leap); schedule.next() <= now; schedule.advance()) {
      if (joined_ && now < options_.duration) release(source);
    }
  }
  starting_ = false;
  set_timer();
}

// Time 0 is the first view, but a node's clock may be past it a little before the view comes.
void Traffic::join(Position position) {
  joined_ = true;
  const auto due = [now = host_->now()](const Source& source) {
    return source.missed || source.schedule.next() <= now;
  };
  starting_ = position == 0 && std::ranges::any_of(sources_, due);
  if (starting_) host_->set_timer(host_->now());
}

void Traffic::on_surge(int class_index, double factor) {
  for (Source& source : sources_) {
    if (source.stream->class_index != class_index) continue;
    source.schedule.skip_to(host_->now());
    source.schedule.surge(host_->now(), factor);
  }
  set_timer();
}

void Traffic::release(Source& source) {
  const int size = source.stream->bytes;
  for (int i = 0; i < source.stream->burst; ++i) {
    std::array<std::uint8_t, kMaxMessageBytes> data;
    fill_payload(std::span(data).first(size), options_.payload, source.payloads);
    host_->submit(source.id, std::span(data).first(size));
  }
}

void Traffic::set_timer() {
  Nanos first = kNever;
  for (const Source& source : sources_) first = std::min(first, source.schedule.next());
  host_->set_timer(first < options_.duration ? first : kNever);
}

}  // namespace kestrel::node
