#include "watch/condition.hpp"

namespace kestrel::watch {

std::string_view condition_of(const fleet::Line& line) {
  using fleet::State;
  if (line.failed()) return "failed";
  if (line.state == State::waiting || line.state == State::starting) return "waiting";
  const bool stands_still = Seconds(line.silence_s) > fleet::kWorthNaming || line.members == 0 ||
                            std::ranges::count(line.troubles, sim::kStoppedByHand) != 0;
  if (line.state == State::running ? stands_still : line.state != State::finished) return "stopped";
  const bool lags =
      Seconds(line.gauges.value("lag_s", 0.0)) > fleet::kWorthNaming;  // which is one of its troubles
  if (line.troubles.size() > (lags ? 1 : 0)) return "troubled";
  return lags ? "lagging" : "ok";
}

}  // namespace kestrel::watch
