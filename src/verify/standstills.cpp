#include "verify/standstills.hpp"

namespace kestrel::verify {
namespace {

constexpr int kLongestFrameBits = 160;
constexpr int kFramesOfAPage = 70;
// Beside a refill, all fetches together have one frame in so many. See docs/disk.md.
constexpr int kShareInARefill = 21;

}  // namespace

void Standstills::on_event(const record::Event& event) {
  if (event.kind != record::EventKind::accept) return;
  const vehicle::Vehicle& vehicle = context_->vehicle;
  accepted_frames_ += vehicle.framing.frames_for(vehicle.streams[event.stream].bytes);
  for (const vehicle::State& state : vehicle.states) {
    if (!state.is(vehicle::State::kReceipt, event.stream)) continue;
    auto& receipts = rebuilds_[state.first_stream].receipts;
    receipts = {receipts[1], accepted_frames_};
  }
}

void Standstills::on_holding(const record::Holding& holding) {
  // A crash line comes ahead of the last lines of the life that it ends.
  if (holding.kind == record::Holding::Kind::fetch_over ||
      contains(context_->situation.health().crashed, holding.node)) {
    fetches_.erase(holding.node);
    return;
  }
  const std::uint64_t entries = std::min(holding.end - holding.first, context_->verdict.tally.accepted);
  const std::uint64_t frames_each =
      entries == 0 ? 0 : accepted_frames_ / context_->verdict.tally.accepted + 1;
  fetches_[holding.node] = {.since = holding.at, .frames = kFramesOfAPage + entries * frames_each};
}

void Standstills::on_crash(NodeSet nodes) {
  std::erase_if(fetches_, [&](const auto& one) { return contains(nodes, one.first); });
}

// `fetch_latest` may give a refill a second, and a refill that has stopped is awaited for 100,000 bit times.
Nanos Standstills::patience() const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  return std::max(4 * vehicle.hardware.deadline_recovery(), 500'000 * vehicle.bit_time());
}

bool Standstills::age(Wait& wait, Nanos spare, int share, Nanos more) const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const Nanos frame = std::max(kLongestFrameBits * vehicle.bit_time(),
                               vehicle.hardware.is_stock() ? 2 * vehicle.hardware.reaction : Nanos{0});
  wait.age += spare;
  return wait.age > patience() + more + static_cast<std::int64_t>(wait.frames) * share * frame &&
         !std::exchange(wait.is_reported, true);
}

void Standstills::report(Promise promise, const char* check, NodeId node, const Wait& wait,
                         std::string_view what) {
  context_->breach_by(only(node), promise, check, context_->situation.now(), [&] {
    return CheckContext::Description{
        fmt::format("{} has waited since {} for {}, although the buses had {} to spare", context_->name(node),
                    millis(wait.since), what, millis(wait.age))};
  });
}

void Standstills::age_fetches(const Conditions& held, Nanos spare) {
  for (auto& [node, wait] : fetches_) {
    if (contains(held.members(), node) &&
        age(wait, spare, kShareInARefill * static_cast<int>(fetches_.size())))
      report(Promise::recovery, "fetch-stands-still", node, wait, "its fetch to go on");
  }
}

void Standstills::age_outcomes(const Conditions& held, Nanos spare) {
  const std::map<NodeId, Nanos> oldest = submits_->open_before(context_->situation.now() - patience() / 4);
  std::erase_if(outcomes_, [&](const auto& one) { return !oldest.contains(one.first); });
  const Tally& tally = context_->verdict.tally;
  for (const auto& [node, submitted] : oldest) {
    Wait& wait = outcomes_[node];
    if (wait.since != submitted) wait = {.since = submitted};
    // A disk may first have to copy all that waits to be accepted.
    const std::uint64_t waiting = tally.delivered - std::min(tally.delivered, tally.accepted);
    wait.frames = std::max(wait.frames, waiting * (accepted_frames_ / (tally.accepted + 1) + 1));
    if (contains(held.members() & held.reaching_copies & held.reaching_disks, node) && age(wait, spare, 2))
      report(Promise::no_silent_failure, "outcome-stands-still", node, wait, "the outcome of a message");
  }
}

// While a computer or a disk is missing the state may be unknown, and a refill goes first.
void Standstills::age_rebuilds(const vehicle::State& state, const Conditions& held, Nanos spare) {
  const Verdict& verdict = context_->verdict;
  const NodeSet computers = context_->vehicle.computers();
  const auto figures = verdict.states.find(state.first_stream);
  if (figures == verdict.states.end()) return;  // the record has no lines of its replicas
  const bool is_known = (computers & (~held.members() | context_->situation.health().bad_disks)) == 0 &&
                        verdict.refills.whole >= verdict.refills.replaced && !verdict.passed_limit;
  const NodeSet waiting = is_known ? state.replicas & held.members() & ~figures->second.in_step : 0;
  Rebuilds& rebuilds = rebuilds_[state.first_stream];
  std::erase_if(rebuilds.waits, [&](const auto& one) { return !contains(waiting, one.first); });
  for_each_node(waiting, [&](NodeId node) {
    const Wait fresh{.since = swept_at_, .frames = accepted_frames_ - rebuilds.receipts[0]};
    Wait& wait = rebuilds.waits.try_emplace(node, fresh).first->second;
    if (age(wait, spare, 2 * std::popcount(state.replicas), context_->vehicle.join_time(state)))
      report(Promise::recovery, "state-stands-still", node, wait,
             "its " + std::string(state.name) + " to be in step");
  });
}

void Standstills::sweep() {
  Situation& situation = context_->situation;
  const Nanos now = situation.now();
  const Nanos spare_now = situation.spare_time();
  if (swept_at_ != kNever) {
    const Conditions held = situation.timeline().throughout(swept_at_, now);
    const Nanos spare = held.within_bound ? std::max(spare_now - spare_then_, Nanos{0}) : Nanos{0};
    age_fetches(held, spare);
    age_outcomes(held, spare);
    for (const vehicle::State& state : context_->vehicle.states) age_rebuilds(state, held, spare);
  }
  swept_at_ = now;
  spare_then_ = spare_now;
}

}  // namespace kestrel::verify
