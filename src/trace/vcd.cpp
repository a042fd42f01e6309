#include <fmt/format.h>

#include <algorithm>

#include "trace/sighting.hpp"
#include "trace/time_sorter.hpp"

namespace kestrel::trace {
namespace {

// sigrok makes one sample a tick, so a finer one would only slow it down.
constexpr Nanos kTick{100};
// A decoder finds the first frame by the falling edge after these.
constexpr int kIdleBits = 11;

constexpr std::array<char, kBusCount> kLevelCodes{'a', 'b'};
constexpr std::array<char, kBusCount> kErrorCodes{'e', 'f'};

// A signal is asserted while at least one span covers it.
void add_span(TimeSorter& sorter, char code, Nanos from, Nanos to) {
  sorter.add(from, {'+', code});
  sorter.add(to, {'-', code});
}

// A dead bus has no attempts, so it is drawn from the faults.
class Outages final : public record::Observer {
 public:
  void on_fault(const record::Fault& fault) override {
    if (fault.kind == vehicle::FaultKind::bus_down) outages_.push_back(fault);
    const bool run_resumed = fault.kind == vehicle::FaultKind::resume && fault.node == kNoNode;
    if (!run_resumed && fault.kind != vehicle::FaultKind::repair) return;
    for (record::Fault& outage : outages_) {
      if (run_resumed || fault.repairs(outage)) outage.until = std::min(outage.until, fault.at);
    }
  }

  void draw(const Window& window, TimeSorter& sorter) const {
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
  VcdWriter(Nanos bit_time, BusSet buses, std::FILE* out) : bit_time_(bit_time), out_(out) {
    fmt::print(out_, "$version Kestrel $end\n$timescale {} ns $end\n$scope module kestrel $end\n",
               kTick.count());
    for_each_node(buses, [&](BusId bus) {
      fmt::print(out_, "$var wire 1 {} {} $end\n", kLevelCodes.at(bus), kInterfaceNames.at(bus));
      fmt::print(out_, "$var wire 1 {} {}_error $end\n", kErrorCodes.at(bus), kInterfaceNames.at(bus));
      at_rest_ += fmt::format("1{}\n0{}\n", kLevelCodes.at(bus), kErrorCodes.at(bus));
    });
    fmt::print(out_, "$upscope $end\n$enddefinitions $end\n");
  }

  void describe(const record::Attempt& attempt, TimeSorter& sorter) {
    const Nanos end = attempt.end - can::kIntermissionBits * bit_time_;
    // Both sides of a split can be busy at once, and one trace can show only one.
    if (attempt.start < drawn_until_.at(attempt.bus)) return;
    drawn_until_[attempt.bus] = end;

    const bool undisturbed = attempt.sent && attempt.waveform.empty();
    const can::Waveform wave = undisturbed ? can::waveform(attempt.frame) : attempt.waveform;
    bool dominant = false;
    for (int bit = 0; bit <= can::Waveform::kBits; ++bit) {
      if (dominant == (bit < can::Waveform::kBits && wave.dominant(bit))) continue;
      dominant = !dominant;
      sorter.add(attempt.start + bit * bit_time_, {dominant ? '+' : '-', kLevelCodes[attempt.bus]});
    }
    if (const auto error = error_of(attempt, bit_time_)) {
      add_span(sorter, kErrorCodes[attempt.bus], error->at - bit_time_, std::max(end, error->at));
    }
  }

  void write(Nanos at, const std::string& change) {
    if (now_ == kLongAgo) begin(at - kIdleBits * bit_time_);
    const bool asserts = change[0] == '+';
    const char code = change[1];
    int& spans = spans_[code];
    if ((asserts ? spans++ : --spans) != 0) return;
    move_to(at);
    const bool active_low = std::ranges::count(kLevelCodes, code) != 0;
    fmt::print(out_, "{}{}\n", asserts != active_low ? '1' : '0', code);
  }

  void finish(Nanos window_start) {
    if (now_ == kLongAgo) begin(window_start);
    move_to(now_ + 2 * kIdleBits * bit_time_);
  }

 private:
  void begin(Nanos at) {
    move_to(std::max(at, Nanos{0}));
    fmt::print(out_, "$dumpvars\n{}$end\n", at_rest_);
  }

  void move_to(Nanos at) {
    if (at / kTick != now_ / kTick) fmt::print(out_, "#{}\n", at / kTick);
    now_ = at;
  }

  Nanos bit_time_;
  std::FILE* out_;
  std::string at_rest_;
  std::map<char, int> spans_;
  Nanos now_ = kLongAgo;
  std::array<Nanos, kBusCount> drawn_until_{};
};

}  // namespace

void write_vcd(const record::Reader& run, const Window& window, std::FILE* out) {
  VcdWriter writer(run.info().vehicle.bit_time(), window.buses, out);
  TimeSorter sorter;
  Outages outages;
  run.replay(outages, {.attempts = false, .to = window.to});
  outages.draw({window.from, std::min(window.to, run.extent().to), window.buses}, sorter);
  sorter.play(run, window, std::bind_front(&VcdWriter::describe, &writer),
              std::bind_front(&VcdWriter::write, &writer));
  writer.finish(window.from);
}

}  // namespace kestrel::trace
