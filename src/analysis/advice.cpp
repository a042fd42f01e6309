#include "analysis/advice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "deploy/core_layout.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;
using vehicle::Stream;
using vehicle::Vehicle;

constexpr int kLeastPercent = 5;
// Planning is what takes time, so large vehicles get fewer drafts: this many streams in all.
constexpr int kStreamsPlanned = 2 * kMaxStreams;
constexpr int kDeadlinesTried = 5;

// A changed copy of the vehicle, and the words for what was changed.
struct Draft {
  Vehicle vehicle;
  std::vector<std::string> changes{};
};

double in_ms(Nanos time) { return Seconds(time).count() * 1e3; }

bool is_urgent(const Vehicle& vehicle, const Stream& stream) {
  return deploy::is_urgent_class(vehicle, stream.class_index);
}

Draft with_guardians(Draft draft) {
  if (!std::exchange(draft.vehicle.hardware.guardian, true))
    draft.changes.emplace_back("set guardian = true");
  return draft;
}

Draft at_full_speed(Draft draft) {
  if (std::exchange(draft.vehicle.bitrate, vehicle::kMaxBitrate) == vehicle::kMaxBitrate) return draft;
  draft.changes.push_back(fmt::format("raise the bitrate to {}", vehicle::kMaxBitrate));
  if (Nanos& removal = draft.vehicle.bound.removal; removal > vehicle::kDefaultRemoval) {
    removal = vehicle::kDefaultRemoval;
    draft.changes.push_back(fmt::format("set removal_ms = {:g}", in_ms(removal)));
  }
  return draft;
}

Draft on_default_hardware(Draft draft) {
  const vehicle::Hardware stock;
  vehicle::Hardware& hardware = draft.vehicle.hardware;
  const auto improve = [&](auto& value, auto better, bool worse, std::string_view key, auto shown) {
    if (!worse) return;
    value = better;
    draft.changes.push_back(fmt::format("use hardware with {} = {}", key, shown));
  };
  improve(hardware.reaction, stock.reaction, hardware.reaction > stock.reaction, "reaction_us",
          stock.reaction / 1us);
  improve(hardware.jitter, stock.jitter, hardware.jitter > stock.jitter, "jitter_us", stock.jitter / 1us);
  improve(hardware.tx_mailboxes, stock.tx_mailboxes, hardware.tx_mailboxes < stock.tx_mailboxes,
          "tx_mailboxes", stock.tx_mailboxes);
  return draft;
}

Draft released_together(Draft draft) {
  bool changed = false;
  for (Stream& stream : draft.vehicle.streams) {
    if (!is_urgent(draft.vehicle, stream)) continue;
    const Stream before = stream;
    stream.offset = stream.jitter = 0ns;
    stream.min_gap.reset();
    changed |= stream != before;
  }
  if (changed)
    draft.changes.emplace_back("give every urgent stream offset_ms = 0, and no jitter_ms or min_gap_ms");
  return draft;
}

Draft staggered(Draft draft, int class_index) {
  auto streams = draft.vehicle.streams |
                 std::views::filter([&](const Stream& stream) { return stream.class_index == class_index; });
  const Nanos step = std::ranges::min(streams, {}, &Stream::period).period / std::ranges::distance(streams);
  for (int turn = 0; Stream & stream : streams) stream.offset = step * turn++;
  draft.changes.push_back(
      fmt::format("give the {} streams offset_ms values spread evenly over their shortest period",
                  draft.vehicle.classes[class_index].name));
  return draft;
}

Draft slowed(Draft draft, int percent) {
  for (Stream& stream : draft.vehicle.streams) {
    stream.period = stream.period * 100 / percent;
    if (stream.min_gap) stream.min_gap = *stream.min_gap * 100 / percent;
    if (stream.offset) stream.offset = *stream.offset * 100 / percent;
  }
  draft.changes.push_back(fmt::format("send all streams at {}% of their rates", percent));
  return draft;
}

Draft unhurried(Draft draft) {
  constexpr int kBits = 2'000'000;
  Vehicle& changed = draft.vehicle;
  const Nanos least = kBits * changed.bit_time();
  for (vehicle::MessageClass& each : changed.classes) each.deadline = std::max(each.deadline, least);
  draft.changes.push_back(fmt::format("raise every deadline to {:g} ms", in_ms(least)));
  if (const Nanos longest = vehicle::longest_removal(changed.bitrate);
      std::exchange(changed.bound.removal, longest) != longest)
    draft.changes.push_back(fmt::format("set removal_ms = {:g}", in_ms(longest)));
  return draft;
}

// The protocol's timers follow a deadline, so its bound moves with it: hence a step to spare.
Nanos enough_for(Nanos worst, Nanos deadline) {
  if (worst <= deadline) return deadline;
  if (worst == kNever) return 3 * deadline;
  const Nanos step = worst < 5ms ? 100us : worst < 50ms ? 1ms : 10ms;
  return (worst + worst / 20) / step * step + step;
}

class Adviser {
 public:
  Adviser(Analyzer& analyzer, const Faults& faults)
      : analyzer_(analyzer),
        faults_(faults),
        drafts_left_(kStreamsPlanned / std::max<int>(analyzer.vehicle().streams.size(), 1)) {}

  std::vector<std::string> run() {
    const Draft as_it_is{analyzer_.vehicle()};
    const Analysis& analysis = analyzer_.under(faults_);
    const Draft start = analysis.obstacle ? with_guardians(as_it_is) : as_it_is;
    if (offer(start)) return lines_;
    const Draft best = released_together(on_default_hardware(at_full_speed(start)));
    const Draft easiest = unhurried(slowed(on_default_hardware(start), kLeastPercent));
    const auto at_ease = analysis_of(easiest.vehicle);
    with_removal_ =
        at_ease && at_ease->removal.value_or(StreamBound{0ns, {}}).worst <= easiest.vehicle.bound.removal;
    if (!with_removal_ && misses(start.vehicle, analysis).empty()) return {};

    const auto offer_if_changed = [&](const Draft& draft) {
      return draft.changes != start.changes && offer(draft);
    };
    offer_if_changed(at_full_speed(start));
    offer_if_changed(on_default_hardware(start));
    offer_if_changed(released_together(start));
    if (const auto missed = misses(start.vehicle, analysis); !missed.empty())
      offer(staggered(start, start.vehicle.streams[missed[0]].class_index));
    offer_slower(start);
    offer_later(start);
    if (!lines_.empty()) return lines_;

    if (best.changes != start.changes && (offer(best) || offer_slower(best))) return lines_;
    if (!offer_later(slowed(start, 50))) offer_later(slowed(best, 20));
    if (lines_.empty() && at_ease && suffices(easiest.vehicle, *at_ease)) note(easiest);
    return lines_;
  }

 private:
  [[nodiscard]] std::optional<Analysis> analysis_of(const Vehicle& vehicle) {
    if (vehicle == analyzer_.vehicle()) return analyzer_.under(faults_);
    if (drafts_left_-- <= 0) return std::nullopt;
    try {
      return Analyzer(vehicle, analyzer_.protocol()).under(faults_);
    } catch (const vehicle::InputError&) {
      return std::nullopt;  // past the protocol's limits
    }
  }

  [[nodiscard]] bool suffices(const Vehicle& vehicle, const Analysis& analysis) const {
    return with_removal_ ? schedulable(vehicle, analysis) : misses(vehicle, analysis).empty();
  }

  [[nodiscard]] bool proved(const Draft& draft) {
    const auto analysis = analysis_of(draft.vehicle);
    return analysis && suffices(draft.vehicle, *analysis);
  }

  void note(const Draft& draft) {
    lines_.push_back(fmt::format(
        "{}{}", with_removal_ ? "" : "for the streams, as the removal needs fewer nodes or faults: ",
        fmt::join(draft.changes, ", and ")));
  }

  bool offer(const Draft& draft) {
    if (!proved(draft)) return false;
    note(draft);
    return true;
  }

  bool offer_slower(const Draft& draft) {
    const auto enough = [&](int percent) { return proved(slowed(draft, percent)); };
    if (!enough(kLeastPercent)) return false;
    const auto more = std::views::iota(kLeastPercent + 1, 100);
    const auto gained = std::ranges::partition_point(more, enough) - more.begin();
    note(slowed(draft, kLeastPercent + static_cast<int>(gained)));
    return true;
  }

  // Classes keep their order.
  bool offer_later(Draft draft) {
    const Vehicle before = draft.vehicle;
    Vehicle& changed = draft.vehicle;
    for (int tried = 0;; ++tried) {
      const auto analysis = analysis_of(changed);
      if (analysis && suffices(changed, *analysis)) break;
      if (!analysis || tried == kDeadlinesTried || !relax(changed, *analysis)) return false;
    }
    for (std::size_t i = 0; i < changed.classes.size(); ++i) {
      if (changed.classes[i] == before.classes[i]) continue;
      draft.changes.push_back(fmt::format("raise the {} deadline to {:g} ms", changed.classes[i].name,
                                          in_ms(changed.classes[i].deadline)));
    }
    if (changed.bound != before.bound)
      draft.changes.push_back(fmt::format("set removal_ms = {:g}", in_ms(changed.bound.removal)));
    note(draft);
    return true;
  }

  // Whether there was anything to relax. What waits behind a class that has no bound is left for next time.
  static bool relax(Vehicle& vehicle, const Analysis& analysis) {
    const Vehicle before = vehicle;
    Nanos least{0};
    bool bounded = true;
    for (int index = 0; vehicle::MessageClass & of_class : vehicle.classes) {
      const Nanos worst = worst_of_class(vehicle, analysis, index++);
      least = std::max(least, bounded ? enough_for(worst, of_class.deadline) : of_class.deadline);
      of_class.deadline = least;
      bounded &= worst != kNever;
    }
    if (bounded && analysis.removal && analysis.removal->worst > vehicle.bound.removal)
      vehicle.bound.removal = vehicle::longest_removal(vehicle.bitrate);
    return vehicle != before;
  }

  Analyzer& analyzer_;
  Faults faults_;
  int drafts_left_;
  bool with_removal_ = true;  // unless no change to the traffic proves that
  std::vector<std::string> lines_;
};

}  // namespace

std::vector<std::string> remedies(Analyzer& analyzer, const Faults& faults) {
  return analyzer.proves(faults) ? std::vector<std::string>{} : Adviser(analyzer, faults).run();
}

std::optional<Faults> largest_proof(Analyzer& analyzer, const Faults& faults, bool first_class_only) {
  const auto proves = [&](const Faults& some) {
    return first_class_only ? analyzer.proves_first_class(some) : analyzer.proves(some);
  };
  for (int f = faults.crashes; f >= 0; --f) {
    const auto with = [&](int k, FaultModel model) { return Faults{k, f, model, faults.one_bus_out}; };
    const auto tried = std::views::iota(0, faults.omissions + 1);
    const auto proved = [&](int k) { return proves(with(k, FaultModel::crashes)); };
    const int k = static_cast<int>(std::ranges::partition_point(tried, proved) - tried.begin()) - 1;
    if (k >= 0) return with(k, proves(with(k, faults.model)) ? faults.model : FaultModel::crashes);
  }
  return std::nullopt;
}

}  // namespace kestrel::analysis
