// Which form each stream's frames take, and how many identifiers that gets: see codec/data.hpp.
#include "deploy/core_layout.hpp"
#include "deploy/stock_timing.hpp"
#include "protocol/core/codec/data.hpp"

namespace kestrel::deploy {
namespace {

using namespace std::chrono_literals;
using namespace protocol::core;  // NOLINT(google-build-using-namespace): it fills that namespace's tables
using vehicle::Stream;
using vehicle::Vehicle;

// A stream with fewer frames has only the long form, which needs less room in a snapshot, unless streams are
// so few that the snapshot is small anyway.
constexpr int kRarestShortFrame = 150'000;
constexpr int kRarestAmongFew = 500'000;
constexpr int kRarestIfStrained = 2'000'000;
constexpr std::size_t kFewStreams = 128;
constexpr int kShortLap = 20'000;
constexpr int kMostIdsForGaps = 3;    // in each turn
constexpr int kMostIdsForChecks = 8;  // likewise

// The stream with a short form whose tail has so many values, and with at least so many turns.
StreamPlan with_short_form(StreamPlan s, int tails, int least_turns) {
  s.tails = static_cast<std::uint16_t>(tails);
  s.turns = static_cast<std::uint8_t>(std::max(least_turns, kCounts / tails));
  while (kCounts % s.turns != 0) ++s.turns;
  const int rounds = kCounts / s.turns;
  s.ids_a_turn = static_cast<std::uint8_t>(std::min((s.gaps * rounds + tails - 1) / tails, kMostIdsForGaps));
  s.gaps = static_cast<std::uint8_t>(std::min<int>(s.gaps, s.ids_a_turn * tails / rounds));
  return s;
}

}  // namespace

std::vector<StreamId> CoreLayout::busiest_first(const Vehicle& vehicle) const {
  std::vector<Nanos> gaps;
  for (const Stream& stream : vehicle.streams) gaps.push_back(frame_gap(vehicle, stream));
  std::vector<StreamId> busiest = by_priority_;
  std::ranges::stable_sort(busiest, {}, [&](StreamId id) { return gaps[id]; });
  return busiest;
}

// The streams with the most frames get a short form, for as long as the identifiers last. One that sends its
// frames back to back has more turns, since it must reload after each round.
void CoreLayout::choose_forms(const Vehicle& vehicle, bool strained) {
  const int urgent = static_cast<int>(std::ranges::count_if(streams_, is_urgent));
  const int needed = 1 + count_of(Kind::objection, plan_) + urgent;
  const int first_vouch = std::max<int>(kFirstVouchId, needed);
  spare_ids_ = {kUsableIds - first_vouch - urgent, first_vouch - needed};
  for (auto kind = static_cast<std::size_t>(Kind::vouch); kind < kControlKinds; ++kind)
    spare_ids_[0] -= count_of(static_cast<Kind>(kind), plan_);
  // A stream that takes identifiers of its own may also cut short the sharing of another.
  spare_ids_[0] -= static_cast<int>(streams_.size() / kStreamsToAnId + vehicle.classes.size());
  const int usual = streams_.size() <= kFewStreams ? kRarestAmongFew : kRarestShortFrame;
  const int rarest = strained ? kRarestIfStrained : usual;
  for (const StreamId id : busiest_first(vehicle)) {
    StreamPlan& s = streams_[id];
    const Stream& stream = vehicle.streams[id];
    const int at_once = std::clamp(stream.burst * s.parts, 2, kCounts / 4);
    const StreamPlan form = with_short_form(s,
                                            s.fd()            ? kFdTails
                                            : s.part_size < 8 ? 256
                                            : is_stock(plan_) ? 1
                                                              : 8,
                                            at_once);
    const int cost = ids_of(form) + (s.urgent ? -1 : 1);
    const bool worth_it = s.urgent || frame_gap(vehicle, stream) <= rarest * plan_.timing.bit;
    // A short frame's claim may be as old as the stream's jitter, and has to tell late from on time.
    if (worth_it && cadences_[id].stale <= s.deadline / 4 && cost <= spare_ids_[s.urgent]) {
      spare_ids_[s.urgent] -= cost;
      s = form;
    } else {
      s.shares = !s.urgent;
      s.wide = false;
      s.gaps = 0;
      cadences_[id].stale = cadences_[id].step =
          std::max(s.deadline / kStepsInDeadline, finest_step(vehicle, plan_.timing, s));
    }
  }
}

// A stream that falls behind lets a slower frame in whenever its identifiers come round. For a heavy one that
// is worth more of them.
void CoreLayout::lengthen_laps(const Vehicle& vehicle) {
  for (const StreamId id : busiest_first(vehicle)) {
    StreamPlan& s = streams_[id];
    const Nanos lap = frame_gap(vehicle, vehicle.streams[id]) * s.turns;
    if (s.urgent || s.rides || s.turns == 0 || lap > kShortLap * plan_.timing.bit) continue;
    const StreamPlan form = with_short_form(s, s.tails, kCounts);
    const int cost = ids_of(form) - ids_of(s);
    if (cost > spare_ids_[0]) continue;
    spare_ids_[0] -= cost;
    s = form;
  }
}

// What identifiers are left save the busiest streams their extra byte.
void CoreLayout::drop_tails(const Vehicle& vehicle) {
  for (const StreamId id : busiest_first(vehicle)) {
    StreamPlan& s = streams_[id];
    if (s.tails != 256 || s.rides) continue;
    const StreamPlan form = with_short_form(s, 1, kCounts);
    const int cost = ids_of(form) - ids_of(s);
    if (form.gaps < s.gaps || cost > spare_ids_[s.urgent]) continue;
    spare_ids_[s.urgent] -= cost;
    s = form;
  }
}

// The more values a turn has, the stronger its check. So a lap is no longer than it need be, and the turns
// get the identifiers that not even a refill could use.
void CoreLayout::widen_turns(const Vehicle& vehicle) {
  for (StreamId id = 0; StreamPlan & s : streams_) {
    const Stream& stream = vehicle.streams[id++];
    while (s.turns > 0 && s.turns % 2 == 0 && s.tails == 1 && stream.burst * s.parts == 1 &&
           (s.urgent || frame_gap(vehicle, stream) * (s.turns / 2) > kShortLap * plan_.timing.bit)) {
      s.turns /= 2;
      s.ids_a_turn *= 2;
    }
  }
  spare_ids_[0] -= plan_.seats() * kMostRefillIds;
  const std::vector<StreamId> busiest = busiest_first(vehicle);
  for (int round = 1; round < kMostIdsForChecks; ++round) {
    for (const StreamId id : busiest) {
      StreamPlan& s = streams_[id];
      const bool enough = s.wide || s.check_size > 0 || s.tails > 8 || s.ids_a_turn >= kMostIdsForChecks;
      if (s.turns == 0 || s.rides || enough || s.turns > spare_ids_[s.urgent]) continue;
      spare_ids_[s.urgent] -= s.turns;
      ++s.ids_a_turn;
    }
  }
}

}  // namespace kestrel::deploy
