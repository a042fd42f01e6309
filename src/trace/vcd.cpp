#include <fmt/format.h>

#include <algorithm>

#include "can/any_bits.hpp"
#include "trace/output.hpp"
#include "trace/sighting.hpp"
#include "trace/time_sorter.hpp"

namespace kestrel::trace {
namespace {

// sigrok makes one sample a tick, so a finer one would only slow it down.
constexpr Nanos kClassicTick{100};
constexpr Nanos kFdTick{25};
// A decoder finds the first frame by the falling edge after these.
constexpr int kIdleBits = 11;
constexpr int kFlagBits = 6;

constexpr std::array<char, kBusCount> kLevelCodes{'a', 'b'};
constexpr std::array<char, kBusCount> kErrorCodes{'e', 'f'};

struct Change {
  bool asserts = false;
  char code = 0;
};
using Changes = TimeSorter<Change>;

// A signal is asserted while at least one span covers it.
void add_span(Changes& sorter, char code, Nanos from, Nanos to) {
  sorter.add(from, {true, code});
  sorter.add(to, {false, code});
}

// A dead bus has no attempts, so it is drawn from the faults.
class Outages final : public record::Observer {
 public:
  void on_checkpoint(const record::Checkpoint& checkpoint) override { restate_faults(checkpoint, *this); }
  void on_fault(const record::Fault& fault) override {
    if (fault.kind == vehicle::FaultKind::bus_down) outages_.push_back(fault);
    const bool run_resumed = fault.kind == vehicle::FaultKind::resume && fault.node == kNoNode;
    if (!run_resumed && fault.kind != vehicle::FaultKind::repair) return;
    for (record::Fault& outage : outages_) {
      if (run_resumed || fault.repairs(outage)) outage.until = std::min(outage.until, fault.at);
    }
  }

  void draw(const Window& window, Changes& sorter) const {
    for (const record::Fault& outage : outages_) {
      const Nanos from = std::max(outage.at, window.from);
      const Nanos to = std::min(outage.until, window.to);
      if (from >= to) continue;
      for_each_node(outage.buses & window.buses, [&](BusId bus) {
        add_span(sorter, kErrorCodes.at(bus), from, to);
        if (outage.dominant) add_span(sorter, kLevelCodes.at(bus), from, to);
      });
    }
  }

 private:
  std::vector<record::Fault> outages_;
};

class VcdWriter {
 public:
  VcdWriter(const vehicle::Vehicle& vehicle, BusSet buses, std::FILE* out) : vehicle_(vehicle), out_(out) {
    out_.add(fmt::format("$version Kestrel $end\n$timescale {} ns $end\n$scope module kestrel $end\n",
                         tick_.count()));
    for_each_node(buses, [&](BusId bus) {
      out_.add(fmt::format("$var wire 1 {} {} $end\n", kLevelCodes.at(bus), kInterfaceNames.at(bus)));
      out_.add(fmt::format("$var wire 1 {} {}_error $end\n", kErrorCodes.at(bus), kInterfaceNames.at(bus)));
      at_rest_ += fmt::format("1{}\n0{}\n", kLevelCodes.at(bus), kErrorCodes.at(bus));
    });
    out_.add("$upscope $end\n$enddefinitions $end\n");
  }

  void describe(const record::Attempt& attempt, Changes& sorter) {
    const Nanos end = attempt.end - can::kIntermissionBits * bit_time_;
    // Both sides of a split can be busy at once, and one trace can show only one.
    if (attempt.start < drawn_until_.at(attempt.bus)) return;
    drawn_until_[attempt.bus] = end;

    bool was_dominant = false;
    draw(attempt, [&](Nanos from_start, bool dominant) {
      if (std::exchange(was_dominant, dominant) != dominant)
        sorter.add(attempt.start + from_start, {dominant, kLevelCodes[attempt.bus]});
    });
    if (const auto error = error_of(attempt, vehicle_)) {
      add_span(sorter, kErrorCodes[attempt.bus], error->at - bit_time_, std::max(end, error->at));
    }
  }

  void write(Nanos at, Change change) {
    if (now_ == kLongAgo) begin(at - kIdleBits * bit_time_);
    const auto [asserts, code] = change;
    int& spans = spans_[code - kLevelCodes.front()];
    if ((asserts ? spans++ : --spans) != 0) return;
    move_to(at);
    const bool active_low = std::ranges::count(kLevelCodes, code) != 0;
    const std::array line{asserts != active_low ? '1' : '0', code, '\n'};
    out_.add({line.data(), line.size()});
  }

  void finish(Nanos window_start) {
    if (now_ == kLongAgo) begin(window_start);
    move_to(now_ + 2 * kIdleBits * bit_time_);
  }

 private:
  // The record has one sample in each bit time of a disturbed attempt. So the frame's own bits are drawn for
  // as long as they agree with those, and then the samples.
  void draw(const record::Attempt& attempt, const auto& set_level) {
    if (!frame_ || frame_->view() != attempt.view()) find_edges(attempt.view());
    const int intact = intact_bit_times(attempt);
    for (bool dominant = false; const int bit : edges_) {
      if (shape_.bit_time_of(bit, vehicle_.framing.ratio) >= intact) break;
      set_level(start_of(bit, shape_), dominant = !dominant);
    }
    const int sampled =
        attempt.waveform.empty() ? std::min(intact + 1, can::Waveform::kBits) : can::Waveform::kBits;
    for (int time = intact; time < sampled; ++time)
      set_level(time * bit_time_, attempt.waveform.dominant(time));
    int end = std::max(intact, can::Waveform::kBits);
    if (attempt.error != record::WireError::none && attempt.error_bit + kFlagBits >= can::Waveform::kBits) {
      // The samples end before the error flag does.
      if (attempt.error_bit >= end) set_level(end * bit_time_, false);
      set_level(std::max(end, attempt.error_bit + 1) * bit_time_, true);
      end = attempt.error_bit + 1 + kFlagBits;
    }
    set_level(end * bit_time_, false);
  }

  void find_edges(can::FrameView frame) {
    frame_.emplace(frame);
    shape_ = can::shape_of(frame);
    const can::AnyBits bits = can::encode(frame);
    edges_.resize(bits.size);
    std::size_t count = 0;
    // Without a branch, which random payloads would defeat. The level is recessive after an even count.
    for (int bit = 0; bit < bits.size; ++bit) {
      edges_[count] = bit;
      count += bits.levels[bit] == (count % 2 != 0) ? 1 : 0;
    }
    edges_.resize(count);
  }

  [[nodiscard]] int intact_bit_times(const record::Attempt& attempt) const {
    const int whole = shape_.bit_times(vehicle_.framing.ratio);
    if (attempt.sent && attempt.waveform.empty()) return whole;
    const can::Waveform clean = can::sampled_waveform(attempt.view(), vehicle_.framing.ratio);
    const int most = attempt.error == record::WireError::none ? whole : attempt.error_bit + 1;
    for (int time = 0; time < std::min(most, can::Waveform::kBits); ++time) {
      if (clean.dominant(time) != attempt.waveform.dominant(time)) return time;
    }
    return most;
  }

  // A real controller changes rate at the sample point of BRS, three quarters through it, and decoders rely
  // on that.
  [[nodiscard]] Nanos start_of(int bit, const can::Shape& shape) const {
    const int ratio = vehicle_.framing.ratio;
    if (!shape.is_fast(bit)) return shape.bit_time_of(bit, ratio) * bit_time_;
    return (4 * shape.first_fast - 1) * bit_time_ / 4 +
           (4 * (bit - shape.first_fast) + 1) * bit_time_ / (4 * ratio);
  }

  void begin(Nanos at) {
    move_to(std::max(at, Nanos{0}));
    out_.add(fmt::format("$dumpvars\n{}$end\n", at_rest_));
  }

  void move_to(Nanos at) {
    if (std::exchange(now_, at) == at || std::exchange(ticks_, at / tick_) == at / tick_) return;
    out_.add('#');
    out_.add_number(ticks_);
    out_.add('\n');
  }

  const vehicle::Vehicle& vehicle_;
  Nanos bit_time_ = vehicle_.bit_time();
  Nanos tick_ = vehicle_.framing.fd() ? kFdTick : kClassicTick;
  Output out_;
  std::string at_rest_;
  std::array<int, kErrorCodes.back() - kLevelCodes.front() + 1> spans_{};  // by code
  std::optional<can::AnyFrame> frame_;  // the last, which is usually on the other bus too
  can::Shape shape_{};
  std::vector<int> edges_;  // its bits that change the level
  Nanos now_ = kLongAgo;
  std::int64_t ticks_ = now_ / tick_;
  std::array<Nanos, kBusCount> drawn_until_{};
};

}  // namespace

void write_vcd(const record::Reader& run, const Window& window, std::FILE* out) {
  VcdWriter writer(run.info().vehicle, window.buses, out);
  Changes sorter;
  Outages outages;
  run.replay(outages, {.attempts = false, .from = run.checkpoint_before(window.from), .to = window.to});
  outages.draw({window.from, std::min(window.to, run.extent().to), window.buses}, sorter);
  sorter.play(
      run, window, [&](const record::Attempt& attempt) { writer.describe(attempt, sorter); },
      [&](Nanos at, Change change) { writer.write(at, change); });
  writer.finish(window.from);
}

}  // namespace kestrel::trace
