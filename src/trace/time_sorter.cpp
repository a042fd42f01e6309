#include "trace/time_sorter.hpp"

#include "trace/sighting.hpp"

namespace kestrel::trace {
namespace {

class AttemptFilter final : public record::Observer {
 public:
  AttemptFilter(const Window& window, Nanos bit_time,
                const std::function<void(const record::Attempt&)>& visit)
      : window_(window), bit_time_(bit_time), visit_(visit) {}

  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& attempt : attempts) {
      const bool in_time = attempt.start >= window_.from && attempt.start < window_.to;
      if (in_time && contains(window_.buses, attempt.bus)) visit_(attempt);
    }
  }
  void on_boot(std::span<const record::Attempt> attempts) override { on_attempts(attempts); }
  // A frame that only some stations kept is two attempts here: one that shows the frame, and one its error.
  void on_segment(const record::SegmentLine& line) override {
    const bool valid = line.kind == record::SegmentLine::Kind::frame;
    if (line.segment != window_.segment || (!valid && line.kind != record::SegmentLine::Kind::error)) return;
    const record::Attempt attempt{
        .start = valid ? line.at - can::wire_length(line.frame) * bit_time_ : line.since,
        .end = line.at + can::kIntermissionBits * bit_time_,
        .frame = line.frame,
        .error_bit = line.error_bit,
        .error = line.error,
        .waveform = line.waveform,
        .sent = valid,
        .accepted = valid};
    on_attempts({&attempt, 1});
  }

 private:
  const Window& window_;
  Nanos bit_time_;
  const std::function<void(const record::Attempt&)>& visit_;
};

}  // namespace

vehicle::Vehicle Window::rates(const record::Reader& run) const {
  const vehicle::Vehicle& whole = run.info().vehicle;
  vehicle::Vehicle rates;
  rates.bitrate = segment ? whole.segments[*segment].bitrate : whole.bitrate;
  if (!segment) rates.framing = whole.framing;
  return rates;
}

Nanos Window::shift(const record::Reader& run) {
  return run.info().vehicle.hardware.time_source == vehicle::TimeSource::pulse ? run.info().age : Nanos{0};
}

std::string_view Window::interface(const record::Reader& run, BusId bus) const {
  return segment ? run.info().vehicle.segments[*segment].name : kInterfaceNames.at(bus);
}

void for_each_attempt(const record::Reader& run, const Window& window,
                      const std::function<void(const record::Attempt&)>& visit) {
  AttemptFilter filter(window, window.rates(run).bit_time(), visit);
  run.replay(filter, {.history = window.segment.has_value(),
                      .attempts = !window.segment,
                      .from = window.from,
                      .to = window.to});
}

}  // namespace kestrel::trace
