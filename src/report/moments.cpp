#include "report/moments.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "report/wording.hpp"

namespace kestrel::report {
namespace {

using namespace std::chrono_literals;
using record::Fault;
using vehicle::FaultKind;

constexpr Nanos kMargin = 2ms;
constexpr Nanos kAfterFault = 21ms;  // long enough to see a removal
constexpr Nanos kLongestMoment = 250ms;

// Omissions and restarts come in crowds; one that is already inside the last moment needs none of its own.
std::vector<Moment> fault_moments(const vehicle::Vehicle& vehicle, std::span<const Fault> faults,
                                  std::size_t most) {
  std::vector<std::pair<std::size_t, Moment>> ranked;  // by how many of its kind came before
  std::array<std::size_t, vehicle::kFaultKindNames.size()> seen{};
  for (const Fault& fault : faults) {
    if (!ranked.empty()) {
      const Moment& last = ranked.back().second;
      const bool minor = fault.kind == FaultKind::omission || fault.kind == FaultKind::restart;
      if (minor ? fault.at < last.to : fault.at == last.at) continue;
    }
    const Nanos after = fault.kind == FaultKind::omission ? 2 * kMargin : kAfterFault;
    ranked.emplace_back(seen[static_cast<std::size_t>(fault.kind)]++,
                        Moment{fault_text(vehicle, fault), fault.at, fault.at - kMargin, fault.at + after});
  }
  std::ranges::stable_sort(ranked, {}, [](const auto& one) { return one.first; });
  std::vector<Moment> moments;
  for (std::size_t index = 0; index < std::min(most, ranked.size()); ++index)
    moments.push_back(ranked[index].second);
  std::ranges::stable_sort(moments, {}, &Moment::at);
  return moments;
}

}  // namespace

Moment moment_of(std::string title, const verify::TimedMessage& message) {
  const Nanos to = message.submitted + message.latency + kMargin;
  return {std::move(title), message.submitted, std::max(message.submitted - kMargin, to - kLongestMoment), to,
          message};
}

Moment moment_before(std::string title, Nanos at, std::string mark) {
  return {std::move(title), at, at - kAfterFault, at + 2 * kMargin, {}, std::move(mark)};
}

std::vector<Moment> choose_moments(const vehicle::Vehicle& vehicle, const verify::Verdict& verdict,
                                   std::span<const Fault> faults, std::size_t most) {
  std::vector<Moment> moments;
  for (std::size_t index = 0; index < verify::kPromiseNames.size(); ++index) {
    const verify::Finding& finding = verdict.findings[index];
    if (finding.first.empty()) continue;
    const verify::Violation& first = finding.first.front();
    moments.push_back(
        moment_before(fmt::format("First breach of {} ({})", verify::kPromiseNames[index], first.check),
                      first.at, "breach"));
  }
  if (!verdict.program_failures.empty()) {
    const record::ProgramFailure& first = verdict.program_failures.front();
    moments.push_back(moment_before(
        first.node.empty() ? "Disagreement of the programs" : "Failure of the program of " + first.node,
        first.at, "program failed"));
    moments.back().story = {first.text()};
  }
  for (std::size_t index = 0; index < vehicle.classes.size(); ++index) {
    const verify::ClassLatency& latency = verdict.latency[index];
    if (latency.count == 0) continue;
    moments.push_back(
        moment_of(fmt::format("Slowest {} message", vehicle.classes[index].name), latency.slowest));
  }
  for (std::size_t index = 0; const verify::ChainLatency& chain : verdict.chains) {
    Moment moment = moment_of("Slowest pass of the chain " + vehicle.chains[index++].name, chain.slowest);
    moment.message.reset();
    if (chain.count != 0) moments.push_back(moment);
  }
  std::ranges::move(fault_moments(vehicle, faults, most - std::min(most, moments.size())),
                    std::back_inserter(moments));
  return moments;
}

}  // namespace kestrel::report
