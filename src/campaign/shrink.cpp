#include "campaign/shrink.hpp"

#include <algorithm>

#include "campaign/program_trial.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::campaign {
namespace {

using namespace std::chrono_literals;
using vehicle::Fault;

constexpr int kMostVictimsTried = 12;

// False if a stream or a fault needs the node.
bool remove_node(sim::Job& job, NodeId node) {
  vehicle::Vehicle& vehicle = job.vehicle;
  const NodeSet below = only(node) - 1;
  vehicle.nodes.erase(vehicle.nodes.begin() + node);
  for (vehicle::Stream& stream : vehicle.streams) {
    if (stream.sender == node) return false;
    if (stream.sender > node) --stream.sender;
  }
  const auto without_it = [&](NodeSet nodes) { return (nodes & below) | (nodes >> 1 & ~below); };
  for (vehicle::State& state : vehicle.states)
    state.replicas = without_it(state.replicas);  // each is a sender
  for (Fault& fault : job.scenario.faults) {
    if (fault.node == node || fault.nodes == only(node)) return false;
    if (fault.node > node && fault.node < kMaxNodes) --fault.node;
    fault.nodes = without_it(fault.nodes);
    const NodeSet cabled = fault.bus == vehicle::BusChoice::link ? vehicle.computers() : vehicle.all_nodes();
    if (fault.kind == vehicle::FaultKind::split &&
        ((fault.nodes & cabled) == 0 || (cabled & ~fault.nodes) == 0))
      return false;
  }
  return vehicle.nodes.size() >= 3 && std::popcount(vehicle.computers()) > 2 * vehicle.bound.crashes;
}

// A program may rightly fail without a command that it was meant to get, so those stay.
void remove_faults(sim::Job& job, std::ptrdiff_t first, std::ptrdiff_t end) {
  std::vector<Fault>& faults = job.scenario.faults;
  const auto may_go = [&](const Fault& one) {
    return one.kind != vehicle::FaultKind::send || !has_programs(job.vehicle) ||
           one.at > job.scenario.duration;
  };
  faults.erase(std::remove_if(faults.begin() + first, faults.begin() + end, may_go), faults.begin() + end);
}

// A chain goes with any of its streams, and so does a send.
void remove_stream(sim::Job& job, StreamId gone) {
  vehicle::Vehicle& vehicle = job.vehicle;
  const auto renumber = [&](StreamId& id) { id = static_cast<StreamId>(id > gone ? id - 1 : id); };
  vehicle.streams.erase(vehicle.streams.begin() + gone);
  std::erase_if(vehicle.chains,
                [&](const vehicle::Chain& chain) { return std::ranges::count(chain.streams, gone) != 0; });
  for (vehicle::Chain& chain : vehicle.chains) std::ranges::for_each(chain.streams, renumber);
  for (vehicle::State& state : vehicle.states) {
    std::ranges::for_each(state.inputs, renumber);
    renumber(state.first_stream);
  }
  std::erase_if(job.scenario.faults,
                [&](const Fault& one) { return one.kind == vehicle::FaultKind::send && one.stream == gone; });
  for (Fault& one : job.scenario.faults) renumber(one.stream);
}

// But for those that a state needs.
void remove_streams(sim::Job& job, std::ptrdiff_t first, std::ptrdiff_t end) {
  for (auto id = static_cast<StreamId>(end); id-- > first;) {
    const auto needs_it = [&](const vehicle::State& one) { return one.has_input(id) || one.has_stream(id); };
    if (std::ranges::none_of(job.vehicle.states, needs_it)) remove_stream(job, id);
  }
}

void remove_states(sim::Job& job, std::ptrdiff_t first, std::ptrdiff_t end) {
  while (end-- > first) {
    const vehicle::State state = job.vehicle.states[end];
    job.vehicle.states.erase(job.vehicle.states.begin() + end);
    for (auto id = static_cast<StreamId>(job.vehicle.streams.size()); id-- > 0;) {
      if (state.has_stream(id)) remove_stream(job, id);
    }
  }
}

// A state's own streams follow from the rest of the file, and the saved run must be the one that was tried.
bool reads_back(const vehicle::Vehicle& vehicle) try {
  return vehicle::parse_vehicle(to_toml(vehicle)) == vehicle;
} catch (const vehicle::InputError&) {
  return false;
}

class Shrinker {
 public:
  Shrinker(sim::Job job, const StillFails& still_fails, Allowance allowance)
      : best_(std::move(job)), still_fails_(still_fails), left_(allowance) {}

  sim::Job shrink() {
    failed_at_ = rerun(best_).value_or(0ns);
    do {
      progress_ = false;
      shorten();
      thin_out(best_.scenario.faults, remove_faults);
      simplify_faults();
      name_victims();
      // These may need any of its streams and nodes.
      if (has_programs(best_.vehicle) || !best_.vehicle.segments.empty()) continue;
      const auto follows_submit = [](const Fault& one) {
        return one.after && one.after->kind == vehicle::Trigger::Kind::submit;
      };
      if (std::ranges::any_of(best_.scenario.faults, follows_submit)) continue;
      thin_out(best_.vehicle.states, remove_states);
      thin_out(best_.vehicle.streams, remove_streams);
      remove_nodes();
    } while (progress_);
    return std::move(best_);
  }

 private:
  std::optional<Nanos> rerun(const sim::Job& job) {
    if (left_.runs <= 0 || left_.steps <= 0) return std::nullopt;
    const Rerun outcome = still_fails_(job);
    --left_.runs;
    left_.steps -= outcome.steps;
    return outcome.failed_at;
  }

  bool keep_if_it_fails(sim::Job candidate) {
    const bool same = candidate.vehicle == best_.vehicle && candidate.scenario == best_.scenario;
    const bool has_new_states = !candidate.vehicle.states.empty() && candidate.vehicle != best_.vehicle;
    if (same || (has_new_states && !reads_back(candidate.vehicle))) return false;
    const auto at = rerun(candidate);
    if (!at) return false;
    failed_at_ = *at;
    best_ = std::move(candidate);
    progress_ = true;
    return true;
  }

  template <class Edit>
  bool attempt(Edit edit) {
    sim::Job candidate = best_;
    edit(candidate);
    return keep_if_it_fails(std::move(candidate));
  }

  void shorten() {
    const Nanos whole = best_.scenario.duration;
    for (const Nanos end : {failed_at_ + 5ms, failed_at_ + 250ms, whole / 2, whole * 3 / 4}) {
      const Nanos duration = std::chrono::ceil<std::chrono::milliseconds>(end);
      if (duration < whole && attempt([&](sim::Job& job) { job.scenario.duration = duration; })) return;
    }
  }

  // Drops all the items, then halves, then quarters, down to single ones or sixteenths of a long list.
  // `list` is part of `best_`, and so shrinks meanwhile.
  template <class List, class Remove>
  void thin_out(const List& list, Remove remove) {
    const auto size = [&] { return std::ssize(list); };
    for (auto chunk = size(); chunk > size() / 32; chunk /= 2) {
      for (auto end = size(); end > 0; end -= chunk) {
        attempt([&](sim::Job& job) { remove(job, std::max(0L, end - chunk), end); });
      }
    }
  }

  void simplify_faults() {
    attempt([](sim::Job& job) { job.scenario.payload = vehicle::Payload::random; });
    for (std::size_t index = 0; index < best_.scenario.faults.size(); ++index) {
      const auto edit = [&](auto change) {
        attempt([&](sim::Job& job) { change(job.scenario.faults[index]); });
      };
      edit([](Fault& fault) { fault.mid_frame = false; });
      edit([](Fault& fault) { fault.disk = vehicle::DiskFate::kept; });
      edit([](Fault& fault) {
        if (fault.kind == vehicle::FaultKind::last_bit) {
          fault.crash_sender = false;
          fault.restart_after.reset();
        }
      });
    }
  }

  // Whom `any` or `leader` strikes depends on the other faults, so those cannot go until it has a name.
  void name_victims() {
    const int candidates = std::min(static_cast<int>(best_.vehicle.nodes.size()), kMostVictimsTried);
    for (std::size_t index = 0; index < best_.scenario.faults.size(); ++index) {
      const NodeId drawn = best_.scenario.faults[index].node;
      if (best_.scenario.faults[index].segment ||
          best_.scenario.faults[index].bus == vehicle::BusChoice::link)
        continue;
      if (drawn != vehicle::kAnyNode && drawn != vehicle::kLeaderNode) continue;
      for (NodeId node = 0; node < candidates; ++node) {
        if (attempt([&](sim::Job& job) { job.scenario.faults[index].node = node; })) break;
      }
    }
  }

  void remove_nodes() {
    for (auto node = static_cast<NodeId>(best_.vehicle.nodes.size()); node-- > 0;) {
      if (sim::Job candidate = best_; remove_node(candidate, node)) keep_if_it_fails(std::move(candidate));
    }
  }

  sim::Job best_;
  const StillFails& still_fails_;
  Allowance left_;
  Nanos failed_at_{};
  bool progress_ = false;
};

}  // namespace

sim::Job shrink(sim::Job job, const StillFails& still_fails, Allowance allowance) {
  return Shrinker(std::move(job), still_fails, allowance).shrink();
}

}  // namespace kestrel::campaign
