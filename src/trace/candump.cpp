#include <fmt/format.h>
#include <linux/can.h>

#include "trace/cuts.hpp"
#include "trace/output.hpp"
#include "trace/sighting.hpp"
#include "trace/time_sorter.hpp"
#include "wire/notation.hpp"

namespace kestrel::trace {
namespace {

struct LogLine {
  std::string_view interface;
  std::string frame;
};

void write_log(const record::Reader& run, const Window& window, std::uint8_t highest_code, std::FILE* out) {
  const Cuts cuts(run, window.from, window.to);
  const vehicle::Vehicle rates = window.rates(run);
  TimeSorter<LogLine> sorter;
  const auto describe = [&](const record::Attempt& attempt) {
    const std::string_view interface = !window.segment && cuts.hide(attempt)
                                           ? kCutInterfaceNames.at(attempt.bus)
                                           : window.interface(run, attempt.bus);
    if (auto seen = frame_of(attempt, rates)) {
      if (!seen->frame.fd()) seen->frame.dlc = std::min(seen->frame.dlc, highest_code);
      sorter.add(seen->at, {interface, wire::format_frame(seen->frame)});
    }
    if (const auto error = error_of(attempt, rates)) {
      sorter.add(error->at, {interface, fmt::format("{:08X}#{:02X}", CAN_ERR_FLAG | error->frame.error_class,
                                                    fmt::join(error->frame.data, ""))});
    }
  };
  Output output(out);
  const Nanos shift = Window::shift(run);
  sorter.play(run, window, describe, [&](Nanos at, const LogLine& line) {
    write_log_line(output, at + shift, line.interface, line.frame);
  });
}

}  // namespace

void write_candump(const record::Reader& run, const Window& window, std::FILE* out) {
  write_log(run, window, CAN_MAX_RAW_DLC, out);
}

void write_candump8(const record::Reader& run, const Window& window, std::FILE* out) {
  write_log(run, window, CAN_MAX_DLC, out);
}

}  // namespace kestrel::trace
