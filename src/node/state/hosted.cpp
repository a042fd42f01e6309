#include "node/state/hosted.hpp"

#include <fmt/format.h>

#include <list>

#include "node/state/replicas.hpp"
#include "node/turn.hpp"

namespace kestrel::node {
namespace {

// A replica in step has one line for many inputs. Out of step, where it could pass over one, it has one each.
class StateReport final : public StateWitness {
 public:
  StateReport(const vehicle::State& state, TellHolding tell) : state_(state), tell_(std::move(tell)) {}

 private:
  using enum record::Holding::Kind;
  static constexpr std::uint64_t kMostInALine = 1024;

  void on_reset() override { tell(state_reset); }
  void on_applied(Position position) override {
    if (position < applied_.end) flush();
    if (count_++ == 0) applied_.first = position;
    applied_.end = position + 1;
    if (!in_step_ || count_ == kMostInALine) flush();
  }
  void on_saved(const Image& image) override { tell(state_saved, image.mark(), digest_of(image)); }
  void on_loaded(const Image& image) override { tell(state_loaded, image.mark(), digest_of(image)); }
  void on_in_step(Position position, Position doubt) override {
    in_step_ = true;
    tell(state_in_step, position, doubt == kNowhere ? 0 : doubt + 1);
  }
  void on_out_of_step() override {
    in_step_ = false;
    tell(state_out_of_step);
  }

  static std::uint64_t digest_of(const Image& image) { return digest_of_state(std::as_bytes(image.bytes())); }
  void flush() {
    if (count_ == 0) return;
    tell_({.first = applied_.first,
           .end = applied_.end,
           .kind = state_applied,
           .sum = {state_.first_stream, std::exchange(count_, 0)}});
  }
  void tell(record::Holding::Kind kind, Position position = 0, std::uint64_t value = 0) {
    flush();
    tell_({.first = position, .end = position, .kind = kind, .sum = {state_.first_stream, value}});
  }

  const vehicle::State& state_;
  TellHolding tell_;
  Range applied_;
  std::uint64_t count_ = 0;
  bool in_step_ = false;
};

// A base, so that it is made before Replicas is.
struct OwnReplicas {
  OwnReplicas(const vehicle::Vehicle& vehicle, NodeId node, protocol::Store* disk) {
    for (const vehicle::State& state : vehicle.states) {
      if (contains(state.replicas, node))
        pointers.push_back(&replicas.emplace_back(vehicle, state, disk,
                                                  memory.emplace_back(Replica::memory_for(vehicle, state))));
    }
  }

  std::list<std::vector<std::uint8_t>> memory;
  std::list<Replica> replicas;
  std::vector<Replica*> pointers;
};

class HostedReplicas final : OwnReplicas, public Replicas {
 public:
  HostedReplicas(const vehicle::Vehicle& vehicle, NodeId node, protocol::Store* disk, Application& own,
                 TellHolding tell)
      : OwnReplicas(vehicle, node, disk), Replicas(pointers, own), tell_(std::move(tell)) {}

 private:
  void on_start(Host& host) override {
    Replicas::on_start(host);
    for (Replica& replica : replicas) {
      Machine* const own = machine(replica.state().name);
      if (own == nullptr) {
        throw std::runtime_error(
            fmt::format("{} is a replica of the state {}, but its program does not keep that",
                        host.vehicle().nodes[host.self()].name, replica.state().name));
      }
      replica.attach(*own, tell_ ? &reports_.emplace_back(replica.state(), tell_) : nullptr);
    }
  }

  TellHolding tell_;
  std::list<StateReport> reports_;
};

}  // namespace

std::unique_ptr<Interposer> host_replicas(const vehicle::Vehicle& vehicle, NodeId node, protocol::Store* disk,
                                          Application& own, const TellHolding& tell) {
  return std::make_unique<HostedReplicas>(vehicle, node, disk, own, tell);
}

}  // namespace kestrel::node
