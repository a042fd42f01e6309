// The promises of a replicated state: it has every accepted input, each once and in order, and a joiner is in
// step in time.
//
// The record tells each call to a replica's machine. From those this works out which of the delivered inputs
// a state has passed over, and follows that through every image that is saved and loaded. Whether the states
// are equal is judged as a program's check_state is.
#pragma once

#include <map>
#include <set>

#include "record/observer.hpp"
#include "verify/check_context.hpp"

namespace kestrel::verify {

class States {
 public:
  explicit States(CheckContext& context) : context_(context) {}

  void on_event(const record::Event& event);
  void on_delivery(const record::Delivery& delivery);
  void on_fault(const record::Fault& fault);
  void on_holding(const record::Holding& holding);
  void sweep();
  // A replica's lines come ahead of the deliveries of their instant, so they wait until that is over.
  void catch_up(Nanos now);

  KESTREL_SAVED_EXCEPT((context_), states_, waiting_);

 private:
  using Position = record::Position;

  struct Contents {
    Position end = 0;               // of the inputs that it has had or passed over
    std::vector<Position> lacking;  // those that it has passed over since it was last judged

    KESTREL_SAVED(end, lacking);
  };
  struct Replica {
    Contents contents;
    std::optional<Nanos> joined_at;
    bool is_timed = false;  // another was in step then, and no fault has come since
    bool is_overdue = false;
    Nanos out_of_step_since{};  // or kNever

    KESTREL_SAVED(contents, joined_at, is_timed, is_overdue, out_of_step_since);
  };
  struct Replication {
    std::map<Position, bool> inputs;       // delivered lately, and whether each is accepted
    std::map<Position, bool> passed_over;  // likewise, by some replica
    std::set<Position> forgone;            // by one that has since come into step
    Position known_from = 0;               // `inputs` has all from here on
    std::map<std::pair<Position, std::uint64_t>, Contents> images;  // by mark and digest
    std::map<NodeId, Replica> replicas;
    NodeSet members = 0;
    Position doubted_end = 0;  // of the inputs that a replica has given up on, after its patience
    Position images_from = 0;  // `images` has all from here on

    KESTREL_SAVED(inputs, passed_over, forgone, known_from, images, replicas, members, doubted_end,
                  images_from);
  };

  void take(const vehicle::State& state, const record::Holding& line);
  void on_applied(const vehicle::State& state, const record::Holding& line);
  void on_saved(const vehicle::State& state, const record::Holding& line);
  void on_in_step(const vehicle::State& state, const record::Holding& line);
  void leave_step(const vehicle::State& state, NodeId node, Nanos at);
  void on_accept(const vehicle::State& state, const record::Event& accept);
  void on_gone(const vehicle::State& state, NodeSet nodes);
  void pass_to(const vehicle::State& state, const record::Holding& line, Position end);
  void time_joins(const vehicle::State& state, Nanos now);
  void stop_timing(const vehicle::State& state);
  void report_slow(const vehicle::State& state, NodeId node);
  [[nodiscard]] Replications& figures(const vehicle::State& state) const {
    return context_->verdict.states[state.first_stream];
  }
  [[nodiscard]] const std::vector<vehicle::State>& declared() const { return context_->vehicle.states; }

  Link<CheckContext> context_;
  std::map<StreamId, Replication> states_;  // by their first streams
  std::vector<record::Holding> waiting_;
};

}  // namespace kestrel::verify
