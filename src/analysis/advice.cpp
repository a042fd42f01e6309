#include "analysis/advice.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "can/frame.hpp"
#include "deploy/core_layout.hpp"
#include "deploy/deployment.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::analysis {
namespace {

using namespace std::chrono_literals;
using vehicle::Stream;
using vehicle::Vehicle;

constexpr int kLeastPercent = 5;
// Planning is what takes time, so large vehicles get fewer drafts: this many streams in all.
constexpr int kStreamsPlanned = 2 * kMaxStreams;
constexpr int kBeatsFilled = 240;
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

Draft with_gates(Draft draft, const Faults& faults) {
  if (draft.vehicle.hardware.is_stock()) return draft;  // it can have neither
  if (!faults.crashes_only() && !std::exchange(draft.vehicle.hardware.guardian, true))
    draft.changes.emplace_back("set guardian = true");
  if (!std::exchange(draft.vehicle.hardware.monitor, true)) draft.changes.emplace_back("set monitor = true");
  return draft;
}

Draft at_full_speed(Draft draft) {
  if (std::exchange(draft.vehicle.bitrate, vehicle::kMaxBitrate) == vehicle::kMaxBitrate) return draft;
  draft.changes.push_back(fmt::format("raise the bitrate to {}", vehicle::kMaxBitrate));
  if (Nanos& removal = draft.vehicle.bound.removal; removal > draft.vehicle.longest_removal()) {
    removal = draft.vehicle.longest_removal();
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
  improve(hardware.reaction_spread, stock.reaction_spread, hardware.reaction_spread > hardware.reaction - 1us,
          "reaction_spread_us", stock.reaction_spread / 1us);
  improve(hardware.jitter, stock.jitter, hardware.jitter > stock.jitter, "jitter_us", stock.jitter / 1us);
  improve(hardware.tx_mailboxes, stock.tx_mailboxes, hardware.tx_mailboxes < stock.tx_mailboxes,
          "tx_mailboxes", stock.tx_mailboxes);
  return draft;
}

// Each urgent stream gets a whole number of beats as its period, and the beat that is emptiest so far.
Draft on_beats(Draft draft) {
  const Nanos beat = deploy::beat_of(draft.vehicle);
  std::vector<int> frames(kBeatsFilled);
  std::vector<std::string> told;
  for (Stream& stream : draft.vehicle.streams) {
    if (!is_urgent(draft.vehicle, stream)) continue;
    const Stream before = stream;
    const std::int64_t beats = std::max<std::int64_t>(stream.period / beat, 1);
    const auto first = std::min_element(frames.begin(), frames.begin() + std::min(beats, std::ssize(frames)));
    for (auto at = first - frames.begin(); at < std::ssize(frames); at += beats)
      frames[at] += stream.burst * draft.vehicle.framing.frames_for(stream.bytes);
    stream.period = beats * beat;
    stream.offset = (first - frames.begin()) * beat;
    stream.jitter = std::min(stream.jitter, beat / 50);
    stream.min_gap.reset();
    if (stream == before) continue;
    told.push_back(fmt::format(
        "{} period_ms = {:g}, offset_ms = {:g}{}{}", stream.name, in_ms(stream.period), in_ms(*stream.offset),
        stream.jitter < before.jitter ? fmt::format(", jitter_ms = {:g}", in_ms(stream.jitter)) : "",
        before.min_gap ? ", no min_gap_ms" : ""));
  }
  if (!told.empty())
    draft.changes.push_back(
        fmt::format("release the urgent streams on the beats ({})", fmt::join(told, "; ")));
  return draft;
}

Draft in_next_class(Draft draft, StreamId id) {
  Stream& stream = draft.vehicle.streams[id];
  if (stream.class_index + 1 == std::ssize(draft.vehicle.classes)) return draft;
  draft.changes.push_back(
      fmt::format("move {} to the class {}", stream.name, draft.vehicle.classes[++stream.class_index].name));
  return draft;
}

void slow_down(Stream& stream, int percent) {
  stream.period = stream.period * 100 / percent;
  if (stream.min_gap) stream.min_gap = *stream.min_gap * 100 / percent;
  // Whoever follows the advice rounds such a period, and its releases then drift past the others.
  if (100 % percent != 0 && stream.offset < stream.period) stream.offset.reset();
}

Draft halved(Draft draft, StreamId id) {
  slow_down(draft.vehicle.streams[id], 50);
  draft.changes.push_back(fmt::format("send {} half as often", draft.vehicle.streams[id].name));
  return draft;
}

// Urgent streams keep their rates unless `all`, since most other rates would take them off the beats.
Draft slowed(Draft draft, int percent, bool all = true) {
  for (Stream& stream : draft.vehicle.streams) {
    if (all || !is_urgent(draft.vehicle, stream)) slow_down(stream, percent);
  }
  draft.changes.push_back(
      fmt::format("send all streams {}at {}% of their rates", all ? "" : "that are not urgent ", percent));
  return draft;
}

Draft unhurried(Draft draft) {
  constexpr int kBits = 2'000'000;
  Vehicle& changed = draft.vehicle;
  const Nanos least = kBits * changed.bit_time();
  for (vehicle::MessageClass& each : changed.classes) each.deadline = std::max(each.deadline, least);
  draft.changes.push_back(fmt::format("raise every deadline to {:g} ms", in_ms(least)));
  if (const Nanos longest = changed.longest_removal();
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
    const Draft start = analysis.obstacle ? with_gates(as_it_is, faults_) : as_it_is;
    if (offer(start)) return lines_;
    const Draft quickest = on_default_hardware(at_full_speed(start));
    const Draft best = has_beats() ? on_beats(quickest) : quickest;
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
    if (has_beats()) offer_if_changed(on_beats(start));
    if (const auto cause = cause_of(start.vehicle, analysis)) {
      offer_if_changed(in_next_class(start, *cause));
      offer(halved(start, *cause));
    }
    offer_slower(start);
    offer_later(start);
    if (!lines_.empty()) return lines_;

    if (best.changes != start.changes && (offer(best) || offer_slower(best) || offer_later(best)))
      return lines_;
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
    if (with_removal_) return schedulable(vehicle, analysis);
    return !analysis.obstacle && misses(vehicle, analysis).empty() && !missed_chain(vehicle, analysis);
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

  [[nodiscard]] bool has_beats() const { return analyzer_.protocol() == deploy::kDefaultProtocol; }

  // The late flag's margin has one step of a claim, whose size depends on the period's last digits. So a
  // slowed stream must have room for the largest.
  [[nodiscard]] bool proved_however_rounded(const Draft& draft) {
    std::optional<Analysis> analysis = analysis_of(draft.vehicle);
    if (!analysis) return false;
    for (StreamId id = 0; const Stream& stream : draft.vehicle.streams) {
      Nanos& worst = analysis->streams[id++].worst;
      if (has_beats() && !is_urgent(draft.vehicle, stream) && worst != kNever)
        worst += draft.vehicle.deadline(stream) / deploy::kStepsInDeadline;
    }
    return suffices(draft.vehicle, *analysis);
  }

  bool offer_slower(const Draft& draft) {
    const auto enough = [&](int percent) {
      return proved_however_rounded(slowed(draft, percent, !has_beats()));
    };
    if (!enough(kLeastPercent)) return offer(slowed(draft, 50)) || offer(slowed(draft, 25));
    const auto more = std::views::iota(kLeastPercent + 1, 100);
    const auto gained = std::ranges::partition_point(more, enough) - more.begin();
    note(slowed(draft, kLeastPercent + static_cast<int>(gained), !has_beats()));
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
    for (std::size_t i = 0; i < changed.chains.size(); ++i) {
      if (changed.chains[i] == before.chains[i]) continue;
      draft.changes.push_back(fmt::format("raise the deadline of the chain {} to {:g} ms",
                                          changed.chains[i].name, in_ms(changed.chains[i].deadline)));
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
    for (std::size_t i = 0; bounded && i < vehicle.chains.size(); ++i)
      vehicle.chains[i].deadline = enough_for(analysis.chains[i].worst, vehicle.chains[i].deadline);
    if (bounded && analysis.removal && analysis.removal->worst > vehicle.bound.removal)
      vehicle.bound.removal = vehicle.longest_removal();
    return vehicle != before;
  }

  Analyzer& analyzer_;
  Faults faults_;
  int drafts_left_;
  bool with_removal_ = true;  // unless no change to the traffic proves that
  std::vector<std::string> lines_;
};

}  // namespace

std::optional<StreamId> cause_of(const Vehicle& vehicle, const Analysis& analysis) {
  const std::vector<StreamId> missed = misses(vehicle, analysis);
  if (missed.empty() || analysis.obstacle) return std::nullopt;
  const Stream& late = vehicle.streams[missed[0]];
  const Nanos span = vehicle.deadline(late);
  const auto bits = [&](StreamId id) {
    const Stream& stream = vehicle.streams[id];
    const auto releases = (span + stream.jitter - 1ns) / stream.min_gap.value_or(stream.period) + 1;
    const bool contends = stream.class_index <= late.class_index || is_urgent(vehicle, stream);
    return contends ? static_cast<double>(releases) * stream.burst *
                          vehicle.framing.mean_message_bits(stream.bytes)
                    : 0;
  };
  return std::ranges::max(std::views::iota(StreamId{0}, static_cast<StreamId>(vehicle.streams.size())), {},
                          bits);
}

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
    const auto proved = [&](int k) { return proves(with(k, FaultModel::few_crashes)); };
    const int k = static_cast<int>(std::ranges::partition_point(tried, proved) - tried.begin()) - 1;
    for (const FaultModel model : {FaultModel::all, FaultModel::crashes, FaultModel::few_crashes}) {
      if (k >= 0 && model >= faults.model && proves(with(k, model))) return with(k, model);
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::analysis
