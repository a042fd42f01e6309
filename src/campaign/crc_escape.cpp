#include "campaign/crc_escape.hpp"

#include "campaign/trial.hpp"
#include "can/fragility.hpp"
#include "sim/in_memory.hpp"

namespace kestrel::campaign {
namespace {

// Only control frames have escapes, and about one in ten thousand.
constexpr int kMostRehearsals = 16;

class Search : public record::Observer {
 public:
  Search(Nanos from, Nanos until) : from_(from), until_(until) {}

  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& attempt : attempts) {
      if (!found.is_null() || attempt.start < from_ || attempt.start >= until_ ||
          !can::fragile(attempt.frame))
        continue;
      if (const auto escapes = wire::escapes(attempt.frame); !escapes.empty()) {
        found = {{"start", attempt.start.count()},
                 {"bus", attempt.bus},
                 {"senders", attempt.senders},
                 {"flips", escapes.front().flips}};
      }
    }
  }

  Json found;

 private:
  Nanos from_;
  Nanos until_;
};

Json find_escape(const sim::Job& job, Nanos from) {
  const auto rehearse = [&] {
    Search search(from, job.scenario.duration);
    sim::Extras extras;
    extras.observers.push_back(&search);
    sim::run_in_memory(job, extras);
    return search.found;
  };
  return isolate(rehearse, patience(job)).result.value_or(Json{});
}

}  // namespace

void add_flips(vehicle::Scenario& scenario, BusId bus, Nanos start, std::span<const int> flips,
               NodeSet seen_by) {
  vehicle::Fault fault;
  fault.kind = vehicle::FaultKind::flip;
  fault.at = start - Nanos{1};
  fault.bus = static_cast<vehicle::BusChoice>(bus);
  fault.nodes = seen_by;
  for (const int bit : flips) {
    fault.bit = bit;
    scenario.faults.push_back(fault);
  }
}

void aim_crc_escape(sim::Job& job, vehicle::Random& random) {
  sim::Job rehearsal = job;
  Json found;
  for (int tries = 0; tries < kMostRehearsals && found.is_null(); ++tries) {
    if (tries > 0) ++rehearsal.scenario.seed;
    found = find_escape(rehearsal, random.between(Nanos{1}, job.scenario.duration / 4));
  }
  if (found.is_null()) return;
  job = rehearsal;
  const NodeSet receivers = job.vehicle.all_nodes() & ~found["senders"].get<NodeSet>();
  add_flips(job.scenario, found["bus"], Nanos{found["start"].get<std::int64_t>()},
            found["flips"].get<wire::Flips>(), random.pick_nodes(receivers, random.between(1, 3)));
}

}  // namespace kestrel::campaign
