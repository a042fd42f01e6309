#include "verify/states.hpp"

namespace kestrel::verify {
namespace {

using vehicle::State;
using Kind = record::Holding::Kind;

// These keep a run of any length in bounded memory. What a state has passed over before them is not judged.
constexpr std::size_t kImagesKept = 8;
constexpr std::size_t kInputsKept = 1 << 18;
constexpr std::size_t kPassedOverKept = 1 << 12;
constexpr record::Position kUntilADelivery = ~record::Position{0};

void keep_newest(auto& items, std::size_t most) {
  while (items.size() > most) items.erase(items.begin());
}

}  // namespace

void States::on_holding(const record::Holding& holding) {
  catch_up(holding.at);
  waiting_.push_back(holding);
}

void States::catch_up(Nanos now) {
  if (waiting_.empty() || waiting_.front().at >= now) return;
  for (const record::Holding& line : std::exchange(waiting_, {})) {
    const auto state = std::ranges::find(declared(), line.sum.plain, &State::first_stream);
    if (state != declared().end()) take(*state, line);  // or else a resume has removed it
  }
}

void States::take(const State& state, const record::Holding& line) {
  Replication& seen = states_[state.first_stream];
  Contents& contents = seen.replicas[line.node].contents;
  if (line.kind == Kind::state_reset) contents = {};
  if (line.kind == Kind::state_applied) on_applied(state, line);
  if (line.kind == Kind::state_saved) on_saved(state, line);
  if (line.kind == Kind::state_in_step) on_in_step(state, line);
  if (line.kind == Kind::state_out_of_step) leave_step(state, line.node, line.at);
  if (line.kind != Kind::state_loaded) return;
  const auto image = seen.images.find({line.first, line.sum.weighted});
  contents = image != seen.images.end() ? image->second : Contents{line.first, {}};
  if (image != seen.images.end() || line.first < seen.images_from) return;
  context_->breach(Promise::agreement, "state-image", line.at, [&] {
    return CheckContext::Description{fmt::format("{} loaded an image of {} that nobody saved at position {}",
                                                 context_->name(line.node), state.name, line.first)};
  });
}

void States::pass_to(const State& state, const record::Holding& line, Position end) {
  Replication& seen = states_[state.first_stream];
  Contents& contents = seen.replicas[line.node].contents;
  for (auto input = seen.inputs.lower_bound(contents.end); input != seen.inputs.end() && input->first < end;
       ++input) {
    if (contents.lacking.size() < kPassedOverKept) contents.lacking.push_back(input->first);
    seen.passed_over.insert(*input);
    if (!contains(figures(state).in_step, line.node)) continue;
    context_->breach(Promise::agreement, "state-skips-input", line.at, [&] {
      return CheckContext::Description{
          fmt::format("{} was in step, and did not apply the input at position {} to {}",
                      context_->name(line.node), input->first, state.name)};
    });
  }
  keep_newest(seen.passed_over, 2 * kPassedOverKept);
  contents.end = std::max(contents.end, end);
}

void States::on_applied(const State& state, const record::Holding& line) {
  Replication& seen = states_[state.first_stream];
  Contents& contents = seen.replicas[line.node].contents;
  const std::uint64_t count = line.sum.weighted;
  const bool is_countable = count > 1 && line.first >= seen.known_from;
  if (line.first < contents.end ||
      (is_countable && std::cmp_not_equal(count, std::distance(seen.inputs.lower_bound(line.first),
                                                               seen.inputs.lower_bound(line.end))))) {
    context_->breach(Promise::order, "state-order", line.at, [&] {
      return CheckContext::Description{
          fmt::format("{} did not apply the inputs of {} once each and in order, from position {}",
                      context_->name(line.node), state.name, line.first)};
    });
  }
  pass_to(state, line, line.first);
  contents.end = line.end;
}

void States::on_saved(const State& state, const record::Holding& line) {
  Replication& seen = states_[state.first_stream];
  pass_to(state, line, line.first);
  const Contents& contents = seen.replicas[line.node].contents;
  if (seen.images.empty() || seen.images.rbegin()->first.first < line.first) ++figures(state).checkpoints;
  // If two have the same bytes, what one of them lacks has made no difference.
  Contents& image = seen.images.try_emplace({line.first, line.sum.weighted}, contents).first->second;
  if (contents.lacking.size() < image.lacking.size()) image = contents;
  if (seen.images.size() <= kImagesKept) return;
  seen.images_from = std::max(seen.images_from, seen.images.begin()->first.first + 1);
  keep_newest(seen.images, kImagesKept);
  seen.known_from = std::max(seen.known_from, seen.images.begin()->first.first);
  seen.inputs.erase(seen.inputs.begin(), seen.inputs.lower_bound(seen.known_from));
}

void States::on_in_step(const State& state, const record::Holding& line) {
  Replication& seen = states_[state.first_stream];
  Replica& replica = seen.replicas[line.node];
  Replications& tally = figures(state);
  pass_to(state, line, line.first);
  const bool doubted = line.sum.weighted != 0;
  tally.doubts += doubted ? 1 : 0;
  // A doubt is handed on for ever, so it excuses further inputs only after a further wait.
  const bool has_waited =
      state.patience && std::ranges::any_of(seen.replicas, [&](const auto& one) {
        return one.second.joined_at && one.second.out_of_step_since <= line.at - *state.patience;
      });
  for (const Position position : std::exchange(replica.contents.lacking, {})) {
    if (doubted && position >= line.sum.weighted - 1 && (has_waited || position < seen.doubted_end)) {
      seen.doubted_end = std::max(seen.doubted_end, position + 1);
      continue;
    }
    seen.forgone.insert(position);
    const auto input = seen.passed_over.find(position);
    if (input == seen.passed_over.end() || !input->second) continue;
    context_->breach(Promise::durability, "state-lacks-input", line.at, [&] {
      return CheckContext::Description{
          fmt::format("{} came into step, and its {} lacks the accepted input at position {}",
                      context_->name(line.node), state.name, position)};
    });
  }
  keep_newest(seen.forgone, kPassedOverKept);

  time_joins(state, line.at);
  if (std::exchange(replica.is_overdue, false)) report_slow(state, line.node);
  const Nanos took = line.at - replica.joined_at.value_or(line.at);
  if (std::exchange(replica.is_timed, false)) {
    ++tally.joins_judged;
    tally.slowest_join = std::max(tally.slowest_join, took);
  }
  if (line.first != 0 && tally.in_step == 0) {
    ++tally.rebuilds;
    // All come into step with one seed, in no certain order.
    for (const auto& [node, waiting] : seen.replicas)
      tally.slowest_rebuild = std::max(tally.slowest_rebuild, line.at - waiting.joined_at.value_or(line.at));
  } else if (line.first != 0) {
    ++tally.joins;
  }
  if (!replica.joined_at) return;
  tally.in_step |= only(line.node);
  replica.out_of_step_since = kNever;
}

void States::leave_step(const State& state, NodeId node, Nanos at) {
  Nanos& since = states_[state.first_stream].replicas[node].out_of_step_since;
  since = std::min(since, at);
  if (context_->verdict.states.contains(state.first_stream)) figures(state).in_step &= ~only(node);
}

void States::on_accept(const State& state, const record::Event& accept) {
  Replication& seen = states_[state.first_stream];
  if (accept.position >= seen.known_from) seen.inputs[accept.position] = true;
  if (const auto input = seen.passed_over.find(accept.position); input != seen.passed_over.end())
    input->second = true;
  if (!seen.forgone.contains(accept.position)) return;
  context_->breach(Promise::durability, "state-lacks-input", accept.at, [&] {
    return CheckContext::Description{
        fmt::format("an input was accepted that {} had come into step without", state.name),
        context_->line(accept)};
  });
}

void States::on_event(const record::Event& event) {
  catch_up(event.at);
  for (const State& state : declared()) {
    if (event.kind == record::EventKind::accept && state.has_input(context_->vehicle.original(event.stream)))
      on_accept(state, event);
    if (event.kind == record::EventKind::excluded) on_gone(state, only(event.node));
    // Only this shows that the run had not ended, after which no checkpoint can be sent.
    if (event.kind != record::EventKind::submit || context_->vehicle.is_from_device(event.stream)) continue;
    for (auto& [node, replica] : states_[state.first_stream].replicas) {
      if (std::exchange(replica.is_overdue, false)) report_slow(state, node);
    }
  }
}

void States::on_delivery(const record::Delivery& delivery) {
  catch_up(delivery.at);
  for (const State& state : declared()) {
    Replication& seen = states_[state.first_stream];
    if (seen.images_from == kUntilADelivery) seen.images_from = delivery.first;
    for (Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
      if (position >= seen.known_from && state.has_input(context_->vehicle.original(entry.stream)))
        seen.inputs.try_emplace(seen.inputs.end(), position, false);
      ++position;
      if (!entry.is_view()) continue;
      if ((std::exchange(seen.members, entry.members()) & state.replicas & ~entry.members()) != 0)
        stop_timing(state);
      for_each_node(delivery.nodes & state.replicas, [&](NodeId node) {
        Replica& replica = seen.replicas[node];
        if (replica.joined_at || context_->situation.has_just_crashed(node)) return;
        replica.joined_at = delivery.at;
        replica.is_timed = context_->verdict.states.contains(state.first_stream) &&
                           (figures(state).in_step & entry.members() & ~only(node)) != 0;
      });
    }
    if (seen.inputs.size() <= kInputsKept) continue;
    keep_newest(seen.inputs, kInputsKept);
    seen.known_from = seen.inputs.begin()->first;
  }
}

void States::on_fault(const record::Fault& fault) {
  catch_up(fault.at);
  for (const State& state : declared()) {
    stop_timing(state);
    if (fault.kind == record::FaultKind::power_cycle) on_gone(state, ~NodeSet{0});
    // The record of a run that was killed may lack its last images, up to the next delivery.
    if (fault.kind == record::FaultKind::power_cycle && context_->breaks_off_at(fault.at))
      states_[state.first_stream].images_from = kUntilADelivery;
    if (fault.kind == record::FaultKind::crash && fault.node != kNoNode) on_gone(state, only(fault.node));
  }
}

void States::on_gone(const State& state, NodeSet nodes) {
  if ((nodes & state.replicas) == 0) return;
  stop_timing(state);
  for (auto& [node, replica] : states_[state.first_stream].replicas) {
    if (!contains(nodes, node)) continue;
    replica.joined_at.reset();
    replica.is_overdue = false;
    leave_step(state, node, context_->situation.now());
  }
}

void States::stop_timing(const State& state) {
  time_joins(state, context_->situation.now());
  for (auto& [node, replica] : states_[state.first_stream].replicas) replica.is_timed = false;
}

void States::sweep() {
  catch_up(context_->situation.now());
  for (const State& state : declared()) time_joins(state, context_->situation.now());
}

// The promised time rests on the deadline of the state's class.
void States::time_joins(const State& state, Nanos now) {
  constexpr Nanos kLookBack = std::chrono::milliseconds(200);  // to the sweep before, and more
  const vehicle::Vehicle& vehicle = context_->vehicle;
  for (auto& [node, replica] : states_[state.first_stream].replicas) {
    if (!replica.is_timed) continue;
    replica.is_timed =
        context_->timely(state.first_stream, std::max(*replica.joined_at, now - kLookBack), now);
    if (replica.is_timed && now > *replica.joined_at + vehicle.join_time(state)) {
      replica.is_timed = false;
      replica.is_overdue = true;
    }
  }
}

void States::report_slow(const State& state, NodeId node) {
  context_->breach(Promise::recovery, "state-join-slow", context_->situation.now(), [&] {
    return CheckContext::Description{fmt::format("{} was not in step with {} within {} of joining",
                                                 context_->name(node), state.name,
                                                 millis(context_->vehicle.join_time(state)))};
  });
}

}  // namespace kestrel::verify
