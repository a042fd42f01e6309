#include "campaign/family.hpp"

#include <list>

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLineDraws = 0x6C69'6E65;
constexpr std::uint64_t kAimDraws = 0x61'696D;
// A moment that faults have moved by less than this is still the rehearsal's.
constexpr Nanos kSameMoment = 50ms;

// The first time and the last are more often special than any other.
Moment one_of(const std::vector<Moment>& moments, vehicle::Random& random) {
  if (random.chance(0.8)) return random.pick(moments);
  return random.chance(0.5) ? moments.front() : moments.back();
}

}  // namespace

struct Family::Line {
  Line(const Family& family, std::uint64_t number)
      : next_seed(family.first_seed_ + number),
        random(next_seed, kLineDraws),
        aim(family.aim_of(number, random)),
        draw(family.base_.vehicle, family.kinds_, family.limits_, family.base_.scenario.duration,
             vehicle::Random(next_seed, kAimDraws)) {
    for (std::uint64_t run = 0; run < kSize / kLines; ++run)
      parting = std::min(parting, fresh.emplace_back(draw.afresh(aim.moment)).start());
  }

  std::uint64_t next_seed;
  vehicle::Random random;
  Aim aim;
  AimedDraw draw;
  std::list<AimedFaults> fresh;  // for each run to come, unless it follows a lead
  Nanos parting = kNever;        // from the rehearsal
  // Those of a name that the rehearsal lacks are the only way to it, so they come first.
  std::vector<Lead> first_leads;
  std::vector<Lead> other_leads;

  [[nodiscard]] std::optional<Lead> choose_lead() {
    if (!first_leads.empty() && random.chance(0.8)) return random.pick(first_leads);
    if (!other_leads.empty() && random.chance(0.3)) return random.pick(other_leads);
    return std::nullopt;
  }
};

Family::Family(std::uint64_t witness, const sim::Job& base, const Kinds& kinds,
               std::optional<vehicle::Proof> limits, Flier& flier)
    : witness_(witness),
      first_seed_(first_seed_of(witness)),
      base_(base),
      kinds_(kinds),
      limits_(limits),
      flier_(flier),
      rehearsal_(flier.fly(base, 0ns, {})) {}

// Each name gets as many lines as any other, however seldom it is reached.
Family::Aim Family::aim_of(std::uint64_t line, vehicle::Random& random) const {
  const Moments& moments = rehearsal_.moments;
  if (moments.empty()) {
    const Nanos at = random.between(0ns, base_.scenario.duration * 9 / 10);
    return {"", {at / 1us, random.pick_node(base_.vehicle.programmed_nodes())}};
  }
  const std::uint64_t turn = (first_seed_ - 1) / kSize * kLines + line;
  const auto& [name, times] = *std::next(moments.begin(), static_cast<std::ptrdiff_t>(turn % moments.size()));
  return {name, one_of(times, random)};
}

std::map<std::uint64_t, Family::Flight> Family::fly(const RunSet& seeds, const std::function<bool()>& go_on) {
  std::list<Line> lines;
  for (std::uint64_t number = 0; number < kLines; ++number) lines.emplace_back(*this, number);
  lines.sort([](const Line& one, const Line& other) { return one.parting < other.parting; });
  std::map<std::uint64_t, Flight> flights;
  if (rehearsal_.failed_runs != 0 && seeds.contains(witness_)) {
    flier_.fly(base_, 0ns, witness_);  // for what its programs write
    flights[witness_] = {base_, rehearsal_};
    flights[witness_].tally.moments = {};
  }
  for (Line& line : lines) {
    const auto has_wanted_runs = [&] {
      for (std::uint64_t run = 0; run < line.fresh.size(); ++run) {
        if (seeds.contains(line.next_seed + run * kLines)) return true;
      }
      return false;
    };
    while (has_wanted_runs() && (flights.empty() || go_on())) {
      const std::uint64_t seed = line.next_seed;
      std::optional<Flight> flight = fly_next(line, seeds.contains(seed));
      if (flight && seeds.contains(seed)) flights[seed] = std::move(*flight);
    }
  }
  return flights;
}

std::optional<Family::Flight> Family::fly_next(Line& line, bool is_wanted) {
  const std::uint64_t seed = std::exchange(line.next_seed, line.next_seed + kLines);
  AimedFaults faults = line.fresh.front();
  line.fresh.pop_front();
  std::string name = line.aim.name;
  if (const std::optional<Lead> lead = line.choose_lead()) {
    faults = line.draw.after(lead->faults, one_of(lead->moments, line.random));
    name = lead->name;
  }
  if (seed == witness_ && rehearsal_.failed_runs != 0) return std::nullopt;

  Flight flight{base_, {}};
  vehicle::Scenario& scenario = flight.job.scenario;
  scenario.faults.insert(scenario.faults.end(), faults.placed.begin(), faults.placed.end());
  scenario.duration = faults.end;
  const auto fly = [&] {
    return flier_.fly(flight.job, line.parting, is_wanted ? std::optional(seed) : std::nullopt);
  };
  flight.tally = fly();
  // A program may rightly object to a run that ends before its work is done.
  if (flight.tally.failed_runs != 0 &&
      std::exchange(scenario.duration, base_.scenario.duration) != base_.scenario.duration)
    flight.tally = fly();

  Tally& tally = flight.tally;
  if (!name.empty() && !faults.placed.empty()) {
    tally.around[name].aimed_runs = 1;
    tally.around[name].failed_runs = tally.failed_runs;
  }
  // Its end is no proof that the trigger would not have fired.
  if (scenario.duration != base_.scenario.duration && rehearsal_.unfired_runs == 0) tally.unfired_runs = 0;
  const Moments found = new_among(std::exchange(tally.moments, {}), faults.start());
  if (tally.failed_runs != 0 || faults.spare.empty()) return flight;
  for (const auto& [mark, times] : found)
    (rehearsal_.moments.contains(mark) ? line.other_leads : line.first_leads)
        .push_back({faults, mark, times});
  return flight;
}

Moments Family::new_among(Moments moments, Nanos from) const {
  for (auto& [name, times] : moments) {
    const auto known = rehearsal_.moments.find(name);
    std::erase_if(times, [&](const Moment& moment) {
      if (moment.at() < from) return true;
      if (known == rehearsal_.moments.end()) return false;
      const auto near = std::ranges::lower_bound(known->second, moment.at() - kSameMoment, {}, &Moment::at);
      return known->second.size() == kMostMoments ||
             (near != known->second.end() && near->at() <= moment.at() + kSameMoment);
    });
  }
  std::erase_if(moments, [](const auto& named) { return named.second.empty(); });
  return moments;
}

}  // namespace kestrel::campaign
