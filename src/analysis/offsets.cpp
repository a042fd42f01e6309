#include "analysis/offsets.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "deploy/deployment.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/random.hpp"

namespace kestrel::analysis {
namespace {

// Planning is what takes time, so large vehicles get fewer drafts: this many streams in all.
constexpr int kStreamsSearched = 30'000;
constexpr int kMostDrafts = 600;
constexpr int kMostGroups = 8;
constexpr int kLargestBatch = 6;
constexpr Nanos kOffsetStep = std::chrono::microseconds(10);

// How far a vehicle is from its proof, where 0 is proved. The most urgent class weighs most, since the others
// wait for it.
double distance_from_proof(const vehicle::Vehicle& vehicle, const Analysis& analysis) {
  const auto excess = [](const StreamBound& bound, Nanos deadline) {
    if (bound.worst <= deadline) return 0.0;
    const Nanos known = bound.worst == kNever && !bound.terms.empty() ? total(bound.terms) : bound.worst;
    return std::min(Seconds(known) / deadline, 10.0);
  };
  double distance = analysis.removal ? excess(*analysis.removal, vehicle.bound.removal) : 0;
  for (std::size_t id = 0; const vehicle::Stream& stream : vehicle.streams) {
    const StreamBound& bound = analysis.streams[id++];
    if (!stream.retired)
      distance += excess(bound, vehicle.deadline(stream)) *
                  (Seconds(vehicle.urgent_deadline()) / vehicle.deadline(stream));
  }
  for (std::size_t index = 0; const vehicle::Chain& chain : vehicle.chains)
    distance += excess(analysis.chains[index++], chain.deadline);
  return distance;
}

class OffsetSearch {
 public:
  OffsetSearch(const vehicle::Vehicle& given, std::string_view protocol, const Faults& faults)
      : given_(given), protocol_(protocol), faults_(faults), beat_(deploy::beat_of(given)), best_(given) {}

  std::optional<vehicle::Vehicle> run() {
    attempt(given_);
    if (analysis_.obstacle) return std::nullopt;
    for (const bool keep_given : {true, false}) {
      const std::vector<StreamId> movable = movable_streams(keep_given);
      if (!proved() && movable != movable_) search(movable);
    }
    if (!proved()) return std::nullopt;
    put_back();
    return best_;
  }

 private:
  [[nodiscard]] bool proved() const { return distance_ == 0; }
  [[nodiscard]] int drafts() const {
    return std::min<int>(kMostDrafts, kStreamsSearched / std::max<int>(given_.streams.size(), 1));
  }
  [[nodiscard]] bool is_urgent(StreamId id) const {
    return deploy::is_urgent_class(given_, given_.streams[id].class_index);
  }

  // The default protocol's analysis uses no other stream's offset.
  [[nodiscard]] std::vector<StreamId> movable_streams(bool keep_given) const {
    std::vector<StreamId> movable;
    for (StreamId id = 0; id < given_.streams.size(); ++id) {
      const vehicle::Stream& stream = given_.streams[id];
      const auto has_it = [&](const vehicle::Chain& chain) {
        return std::ranges::count(chain.streams, id) != 0;
      };
      const bool counts = protocol_ != deploy::kDefaultProtocol || is_urgent(id) ||
                          std::ranges::any_of(given_.chains, has_it);
      if (counts && !stream.min_gap && !(keep_given && stream.offset)) movable.push_back(id);
    }
    std::ranges::stable_sort(movable, {}, [&](StreamId id) { return given_.streams[id].period; });
    return movable;
  }

  // Keeps the draft unless it is further from a proof than the best so far.
  void attempt(const vehicle::Vehicle& draft) {
    try {
      Analysis analysis = Analyzer(draft, protocol_).under(faults_);
      const double distance = distance_from_proof(draft, analysis);
      if (distance > distance_) return;
      best_ = draft;
      analysis_ = std::move(analysis);
      distance_ = distance;
    } catch (const vehicle::InputError&) {
      if (&draft == &given_) throw;  // any other is only past the protocol's limits
    }
  }

  void search(const std::vector<StreamId>& movable) {
    movable_ = movable;
    for (int groups = 1; groups <= kMostGroups && !proved(); ++groups) {
      attempt(in_groups(groups, beat_));
      if (groups > 1 && !proved())
        attempt(in_groups(groups, common_period() / groups / kOffsetStep * kOffsetStep));
    }
    // Only streams of one period share a round, so a beat is best left to a batch of those.
    for (int batch = 2, tried = 0; batch <= std::min<int>(kLargestBatch, movable.size()); ++batch) {
      for (int groups = 2; groups <= kMostGroups && !proved() && tried++ < drafts(); ++groups)
        attempt(in_groups(groups, beat_, batch));
    }
    vehicle::Random random(1);
    for (int draft = 0; draft < drafts() && !proved(); ++draft) {
      const bool chains = !given_.chains.empty() && draft % 4 == 0;
      if (const vehicle::Vehicle next = chains ? with_chain_in_step(random) : with_one_moved(random);
          next != best_)
        attempt(next);
    }
  }

  [[nodiscard]] Nanos common_period() const {
    std::int64_t common = 0;
    for (const StreamId id : movable_) common = std::gcd(common, given_.streams[id].period.count());
    return Nanos{common};
  }

  // Streams that are released together share one round of vouches, but wait for each other. So each joins the
  // lightest of so many groups, which begin with an urgent stream that cannot be moved if there is one.
  [[nodiscard]] vehicle::Vehicle in_groups(int groups, Nanos apart, int batch = 1) const {
    vehicle::Vehicle draft = given_;
    apart = std::max(apart, kOffsetStep);
    std::vector<int> frames(groups);
    std::optional<Nanos> phase;
    const auto book = [&](const vehicle::Stream& stream, Nanos after_phase) {
      for (Nanos at = after_phase; at < groups * apart; at += stream.period)
        frames[at / apart] += stream.burst * draft.framing.frames_for(stream.bytes);
    };
    for (StreamId id = 0; id < draft.streams.size(); ++id) {
      const vehicle::Stream& stream = draft.streams[id];
      if (!stream.offset || !is_urgent(id) || std::ranges::count(movable_, id) != 0) continue;
      phase = phase.value_or(*stream.offset);
      book(stream, ((*stream.offset - *phase) % stream.period + stream.period) % stream.period);
    }
    Nanos after_phase{};
    Nanos period{};
    for (int in_batch = 0; const StreamId id : movable_) {
      vehicle::Stream& stream = draft.streams[id];
      if (std::exchange(period, stream.period) != stream.period || ++in_batch == batch) {
        const auto reached = std::clamp<std::int64_t>(period / apart, 1, groups);
        after_phase = (std::min_element(frames.begin(), frames.begin() + reached) - frames.begin()) * apart;
        in_batch = 0;
      }
      book(stream, after_phase);
      stream.offset = (phase.value_or(Nanos{0}) + after_phase) % stream.period;
    }
    return draft;
  }

  // To some release of another stream, to a beat, or to anywhere.
  [[nodiscard]] vehicle::Vehicle with_one_moved(vehicle::Random& random) const {
    vehicle::Vehicle draft = best_;
    const vehicle::Stream other = draft.streams[random.pick(movable_)];
    vehicle::Stream& stream = draft.streams[random.pick(movable_)];
    const Nanos step = random.chance(0.4) ? other.period : random.chance(0.6) ? beat_ : kOffsetStep;
    const auto steps = static_cast<std::int64_t>(random.below(stream.period / step + 1));
    stream.offset = (other.offset.value_or(Nanos{0}) + steps * step) % stream.period;
    return draft;
  }

  // Each sender's release comes just after it is sure to have the message that it answers, or at the next
  // beat.
  [[nodiscard]] vehicle::Vehicle with_chain_in_step(vehicle::Random& random) const {
    vehicle::Vehicle draft = best_;
    const Nanos urgent_step = random.chance(0.5) ? beat_ : kOffsetStep;
    const Nanos slack = random.between(0, 20) * kOffsetStep;
    std::optional<StreamId> before;
    for (const StreamId id : random.pick(given_.chains).streams) {
      vehicle::Stream& stream = draft.streams[id];
      const bool movable = std::ranges::count(movable_, id) != 0;
      if (movable && before && analysis_.streams[*before].worst != kNever) {
        const vehicle::Stream& answered = draft.streams[*before];
        const Nanos step = is_urgent(id) ? urgent_step : kOffsetStep;
        const Nanos wait =
            answered.jitter + analysis_.streams[*before].worst + 2 * analysis_.clock_error + slack;
        stream.offset = (answered.offset.value_or(Nanos{0}) + (wait / step + 1) * step) % stream.period;
      } else if (movable && !stream.offset) {
        stream.offset = Nanos{0};
      }
      before = id;
    }
    return draft;
  }

  void put_back() {
    for (int tried = 0; const StreamId id : movable_) {
      if (best_.streams[id].offset == given_.streams[id].offset || tried++ >= drafts()) continue;
      vehicle::Vehicle draft = best_;
      draft.streams[id].offset = given_.streams[id].offset;
      attempt(draft);
    }
  }

  const vehicle::Vehicle& given_;
  std::string_view protocol_;
  Faults faults_;
  Nanos beat_;
  std::vector<StreamId> movable_;  // the most frequent first
  vehicle::Vehicle best_;
  Analysis analysis_;
  double distance_ = std::numeric_limits<double>::infinity();
};

}  // namespace

std::optional<vehicle::Vehicle> with_proving_offsets(const vehicle::Vehicle& vehicle,
                                                     std::string_view protocol, const Faults& faults) {
  return OffsetSearch(vehicle, protocol, faults).run();
}

}  // namespace kestrel::analysis
