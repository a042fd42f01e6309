#include "verify/chains.hpp"

namespace kestrel::verify {

Chains::Chains(CheckContext& context) : context_(context), steps_of_(context.vehicle.streams.size()) {
  context.verdict.chains.resize(context.vehicle.chains.size());
  for (std::size_t chain = 0; chain < context.vehicle.chains.size(); ++chain) {
    for (std::size_t index = 0; const StreamId stream : context.vehicle.chains[chain].streams) {
      steps_of_[stream].push_back(steps_.size());
      if (stream > 0 && context.vehicle.streams[stream - 1].is_copy)
        steps_of_[stream - 1].push_back(steps_.size());
      steps_.push_back({chain, index++});
    }
  }
}

void Chains::carry_over(const vehicle::Vehicle& earlier) {
  const std::vector<Step> loaded = std::move(steps_);
  const std::vector<ChainLatency> figures = std::exchange(context_->verdict.chains, {});
  steps_ = Chains(*context_).steps_;
  for (Step& step : steps_) {
    const auto same = std::ranges::find_if(loaded, [&](const Step& old) {
      return old.index == step.index && earlier.chains.at(old.chain) == context_->vehicle.chains[step.chain];
    });
    if (same == loaded.end()) continue;
    step = {step.chain, step.index, same->passed_on, same->waiting};
    context_->verdict.chains[step.chain] = figures.at(same->chain);
  }
}

void Chains::note_delivery(Nanos at, NodeSet nodes, record::Position position, StreamId stream) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  for (const std::size_t id : steps_of_[stream]) {
    Step& step = steps_[id];
    const std::vector<StreamId>& streams = vehicle.chains[step.chain].streams;
    if (step.index + 1 < streams.size() && contains(nodes, vehicle.streams[streams[step.index + 1]].sender))
      step.passed_on[position] = at;
  }
}

std::optional<Chains::Cause> Chains::answered(Step& step, const Slot& slot) {
  const StreamId stream = slot.entry.stream;
  if (step.index == 0) return Cause{{slot.submitted, {}, slot.n, stream}};
  const NodeId sender = context_->vehicle.streams[stream].sender;
  const Timeline& timeline = context_->situation.timeline();
  std::optional<Cause> oldest;
  for (; !step.waiting.empty() && step.waiting.front().arrived <= slot.submitted; step.waiting.pop_front()) {
    const Cause& cause = step.waiting.front();
    if (oldest || !contains(timeline.throughout(cause.arrived, slot.submitted).alive, sender)) continue;
    oldest = cause;
    // A stretch that begins at the first view itself would take in the time before it.
    const Nanos from = std::max(cause.first.submitted, Nanos{1});
    oldest->judged &= contains(timeline.throughout(from, slot.submitted).bound_by_deadlines(), sender) &&
                      context_->timely(stream, from, slot.submitted);
  }
  return oldest;
}

void Chains::finish(const Step& step, const Cause& cause, const Slot& slot) {
  ChainLatency& chain = context_->verdict.chains[step.chain];
  const Nanos took = std::max(slot.first_at, slot.last_at) - cause.first.submitted;
  ++chain.count;
  if (took > context_->vehicle.chains[step.chain].deadline) ++chain.past_deadline;
  if (took > chain.slowest.latency)
    chain.slowest = {cause.first.submitted, took, cause.first.n, cause.first.stream};
  if (cause.judged)
    chain.worst_within_bound = std::max(chain.worst_within_bound, slot.last_bound_at - cause.first.submitted);
}

void Chains::settle(record::Position position, const Slot& slot, bool judged) {
  for (const std::size_t id : steps_of_[slot.entry.stream]) {
    Step& step = steps_[id];
    std::optional<Cause> cause = answered(step, slot);
    const auto passed = step.passed_on.extract(position);
    step.passed_on.erase(step.passed_on.begin(), step.passed_on.lower_bound(position));
    if (!cause) continue;
    cause->judged &= judged;
    if (step.index + 1 == context_->vehicle.chains[step.chain].streams.size()) {
      finish(step, *cause, slot);
    } else if (passed) {
      std::deque<Cause>& waiting = steps_[id + 1].waiting;
      waiting.push_back({cause->first, passed.mapped(), cause->judged});
      while (waiting.front().arrived < passed.mapped() - kRemembered) waiting.pop_front();
    }
  }
}

}  // namespace kestrel::verify
