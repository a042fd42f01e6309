#include "sim/keeping.hpp"

namespace kestrel::sim {
namespace {

// On each side of a breach.
constexpr Nanos kSurroundings = std::chrono::milliseconds(500);
// After its deadline, a message has been judged within this.
constexpr Nanos kTimeToJudge = std::chrono::milliseconds(500);

}  // namespace

record::Keeping keeping(Nanos keep, const vehicle::Vehicle& vehicle, const verify::Checker& checker,
                        const store::KnownEras& eras,
                        std::function<std::vector<record::ProgramFailure>()> failures) {
  Nanos longest_deadline{};
  for (const vehicle::Stream& stream : vehicle.streams)
    longest_deadline = std::max(longest_deadline, vehicle.deadline(stream));
  const auto fill = [&checker, &eras](record::Checkpoint& checkpoint) {
    checker.fill(checkpoint);
    eras.fill(checkpoint);
  };
  const auto needs = [&checker, failures = std::move(failures)](Nanos from, Nanos to) {
    from -= kSurroundings;
    to += kSurroundings;
    const auto is_near = [&](const record::ProgramFailure& one) { return one.at >= from && one.at <= to; };
    const verify::Verdict& verdict = checker.so_far();
    return verdict.breach_times.any_between(from, to) ||
           std::ranges::any_of(verdict.program_failures, is_near) || std::ranges::any_of(failures(), is_near);
  };
  return {std::max(keep, longest_deadline + kTimeToJudge + kSurroundings), fill, needs};
}

}  // namespace kestrel::sim
