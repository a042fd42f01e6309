#include "adversary/trial.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "adversary/commands.hpp"

namespace kestrel::adversary {
namespace {

constexpr std::size_t kMostFramesShown = 400;

struct Tape final : FaultTape {
  void on_attempts(std::span<const record::Attempt> more) override {
    std::ranges::copy_if(more, std::back_inserter(attempts),
                         [](const record::Attempt& attempt) { return attempt.end > Nanos{0}; });
  }

  std::vector<record::Attempt> attempts;
};

std::string names(const vehicle::Vehicle& vehicle, NodeSet nodes) {
  if (std::popcount(nodes) > 7) return fmt::format("{} nodes", std::popcount(nodes));
  std::vector<std::string_view> each;
  for_each_node(nodes, [&](NodeId node) { each.emplace_back(vehicle.nodes[node].name); });
  return fmt::format("{}", fmt::join(each, " "));
}

// The margin for the late flag is no part of a message's real time.
std::string first_beaten(const vehicle::Vehicle& vehicle, const verify::Verdict& verdict,
                         const analysis::Analysis& bounds) {
  const auto words = [](std::string_view what, Nanos found, const analysis::StreamBound& bound) {
    const Nanos most = bound.worst - bound.flag_margin;
    return found <= most
               ? std::string{}
               : fmt::format("{} took {} us, against {} us", what, found.count() / 1e3, most.count() / 1e3);
  };
  std::string beaten =
      bounds.removal ? words("a removal", verdict.max_removal_within_bound, *bounds.removal) : "";
  for (StreamId id = 0; beaten.empty() && id < vehicle.streams.size(); ++id)
    beaten = words(vehicle.streams[id].name, verdict.streams[id].worst_within_bound, bounds.streams[id]);
  return beaten;
}

}  // namespace

Trial run_trial(sim::Job job, const deploy::Deployment& deployment, Target target, const Budget& budget,
                const analysis::Analysis* bounds) {
  Tape tape;
  vehicle::Scenario faults_alone = job.scenario;
  job.scenario = with_commands(std::move(job.scenario), job.vehicle);
  const verify::Verdict verdict = sim::run_in_memory(
      job, {.observers = {&tape}, .make_application = {}, .deployment = &deployment, .invariants = false});
  Trial trial{.scenario = std::move(faults_alone), .attempts = std::move(tape.attempts)};
  trial.power_on = -std::chrono::microseconds(verdict.end.counters.at("boot_us"));
  // A record has no times before the first view, and gives 0 for what was injected at power-on.
  const auto at_power_on =
      std::ranges::count(trial.scenario.faults, vehicle::kAtPowerOn, &vehicle::Fault::at);
  for (record::Fault& fault : tape.faults | std::views::take(at_power_on)) fault.at = trial.power_on;
  // The product's own reaction may take a run out of the bound, so all that was within it still counts.
  if (!budget.covers(tape.faults, tape.views)) return trial;
  const bool in_model = budget.in_model(trial.scenario);
  if (!in_model && !budget.whole_bound) return trial;
  trial.violations = verdict.violations();
  if (bounds != nullptr && in_model) trial.beaten = first_beaten(job.vehicle, verdict, *bounds);
  if (target.class_index) {
    trial.worst = verdict.latency[*target.class_index].worst_within_bound;
    trial.from = verdict.latency[*target.class_index].worst_within_bound_from;
  } else if (verdict.max_removal_within_bound > Nanos{0}) {
    trial.worst = verdict.max_removal_within_bound;
    // Of the failures, the one that began nearest to that long before a view.
    Nanos least = kNever;
    for (const record::Fault& fault : tape.faults) {
      if (fault.node == kNoNode || fault.kind == record::FaultKind::omission || fault.at < Nanos{0}) continue;
      for (const ViewChange& view : tape.views) {
        const Nanos apart = std::chrono::abs(view.at - fault.at - trial.worst);
        if (apart < least) std::tie(least, trial.from) = std::pair(apart, fault.at);
      }
    }
  }
  trial.to = trial.from + trial.worst;
  return trial;
}

std::string describe_frames(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment,
                            const Trial& trial) {
  std::vector<record::Attempt> shown;
  const Nanos lead_in = 2 * can::worst_bits(8) * vehicle.bit_time();
  std::ranges::copy_if(trial.attempts, std::back_inserter(shown), [&](const record::Attempt& attempt) {
    return attempt.end > trial.from - lead_in && attempt.start < trial.to;
  });
  // The two buses are one channel, so most frames are on both.
  const auto identity = [](const record::Attempt& a) { return std::pair(a.start, a.senders); };
  std::ranges::stable_sort(shown, {}, identity);
  shown.erase(std::ranges::unique(shown, {}, identity).begin(), shown.end());
  if (shown.size() > kMostFramesShown) return {};
  const auto micros = [&](Nanos at) { return std::chrono::round<std::chrono::microseconds>(at).count(); };
  std::string text = fmt::format("# Its frames, in us from {} us:\n", micros(trial.from));
  for (const record::Attempt& attempt : shown) {
    const deploy::FrameLabel label = deployment.label(attempt.frame);
    text += fmt::format("# {:>6} {:>6}  {}{} from {}{}{}\n", micros(attempt.start - trial.from),
                        micros(attempt.end - trial.from), label.name,
                        label.stream ? " " + vehicle.streams[*label.stream].name : "",
                        names(vehicle, attempt.senders), attempt.sent ? "" : ", failed",
                        attempt.missed != 0 ? ", missed by " + names(vehicle, attempt.missed) : "");
  }
  return text;
}

}  // namespace kestrel::adversary
