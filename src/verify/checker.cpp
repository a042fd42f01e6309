#include "verify/checker.hpp"

#include <algorithm>

#include "verify/agreed_order.hpp"
#include "verify/clocks.hpp"
#include "verify/leavers.hpp"
#include "verify/local_orders.hpp"

namespace kestrel::verify {
namespace {

// Sweeps fall on fixed times, so a live check and one from the record give the same verdict.
constexpr Nanos kSweepEvery = std::chrono::milliseconds(100);

// The published protocols run on bus a, keep no log and make at most these two of our promises.
struct PublishedClaims {
  std::string_view protocol;
  bool agreement = false;
  bool order = false;
};
constexpr auto kPublished = std::to_array<PublishedClaims>(
    {{"native", false, false}, {"edcan", true, false}, {"relcan", true, false}, {"totcan", true, true}});

const PublishedClaims* published(std::string_view protocol) {
  const auto* found = std::ranges::find(kPublished, protocol, &PublishedClaims::protocol);
  return found != kPublished.end() ? found : nullptr;
}

}  // namespace

bool keeps_log(std::string_view protocol) { return published(protocol) == nullptr; }

struct Checker::State {
  State(const vehicle::Vehicle& vehicle, const PublishedClaims* claims)
      : context(vehicle, claims != nullptr ? 1 : kBothBuses) {
    if (claims == nullptr) {
      deliveries = std::make_unique<AgreedOrder>(context, submits, membership);
      return;
    }
    deliveries = std::make_unique<LocalOrders>(context, submits, membership);
    for (Finding& finding : context.verdict.findings) finding.claimed = false;
    context.verdict[Promise::agreement].claimed = claims->agreement;
    context.verdict[Promise::order].claimed = claims->order;
  }

  // Lets time pass, stopping wherever a fault ends or something falls due.
  void advance(Nanos to) {
    Situation& situation = context.situation;
    for (;;) {
      const Nanos stop = std::min({situation.next_change(), membership.next_due(), next_sweep});
      situation.move_to(std::min(stop, to));
      if (stop > to) return;
      if (stop == next_sweep) {
        deliveries->sweep();
        submits.sweep();
        // A stretch with no lines at all needs no sweeps.
        next_sweep = std::max(next_sweep, to - to % kSweepEvery - 10 * kSweepEvery) + kSweepEvery;
      } else {
        situation.refresh();
        membership.update();
      }
    }
  }

  CheckContext context;
  Submits submits{context};
  Membership membership{context};
  Leavers leavers{context, submits};
  std::unique_ptr<Deliveries> deliveries;
  Nanos next_sweep = kSweepEvery;
  Nanos progress{};
};

Checker::Checker(const record::RunInfo& info)
    : state_(std::make_unique<State>(info.vehicle, published(info.protocol))) {
  for_each_node(info.vehicle.all_nodes() & ~info.first_nodes, [&](NodeId node) {
    on_fault({.at = kLongAgo, .kind = vehicle::FaultKind::crash, .node = node});
  });
}

Checker::~Checker() = default;

void Checker::on_life(Nanos at, NodeId node, std::uint32_t life) {
  state_->advance(at);
  state_->context.lives[node] = life;
  state_->submits.on_life(node);
  state_->deliveries->on_left(node);
  state_->membership.on_left(node);
  state_->context.situation.on_start(node);
  state_->membership.update();
}

void Checker::on_event(const record::Event& event) {
  state_->advance(event.at);
  Situation& situation = state_->context.situation;
  if (event.kind == record::EventKind::submit) {
    state_->context.rates.on_submit(event, situation.health());
    state_->submits.on_submit(event);
  } else if (event.kind == record::EventKind::excluded) {
    if (contains(state_->leavers.leaving(), event.node)) {
      state_->leavers.on_excluded(event);
    } else {
      state_->membership.on_excluded(event);
    }
    state_->membership.on_left(event.node);
    state_->deliveries->on_left(event.node);
    situation.on_excluded(event.node);
    state_->membership.update();
  } else if (Message* message = state_->submits.on_outcome(event)) {
    state_->leavers.on_outcome(event, *message);
    state_->deliveries->on_outcome(event, *message);
  }
}

void Checker::on_delivery(const record::Delivery& delivery) {
  state_->advance(delivery.at);
  state_->leavers.on_delivery(delivery);
  state_->deliveries->on_delivery(delivery);
}

void Checker::on_fault(const record::Fault& fault) {
  using vehicle::FaultKind;
  state_->advance(fault.at);
  CheckContext& context = state_->context;
  if (fault.kind == FaultKind::omission) ++context.verdict.tally.omissions;
  state_->leavers.on_fault(fault);
  if (fault.node != kNoNode) {
    if (fault.kind == FaultKind::plan_refused) context.verdict.plans_refused |= only(fault.node);
    if (fault.kind == FaultKind::crash) state_->submits.on_crash(only(fault.node));
  }
  if (fault.kind == FaultKind::power_cycle) state_->submits.on_crash(context.vehicle.all_nodes());

  context.verdict.finished = false;  // a run that goes on after its end has been resumed
  context.situation.on_fault(fault);
  state_->deliveries->on_fault(fault);
  state_->membership.on_fault(fault);
}

void Checker::on_attempts(std::span<const record::Attempt> attempts) {
  state_->context.load.add(attempts);
  state_->context.situation.on_attempts(attempts);
}

void Checker::on_progress(Nanos at) { state_->progress = at; }

void Checker::on_end(const record::RunEnd& end) {
  state_->context.verdict.end = end;
  std::ranges::copy(end.program_failures, std::back_inserter(state_->context.verdict.program_failures));
  state_->context.verdict.finished = true;
  check_clocks(end, state_->context);
}

const Verdict& Checker::so_far() const { return state_->context.verdict; }

Verdict Checker::finish(const RecoveredLog& log) {
  Verdict& verdict = state_->context.verdict;
  Situation& situation = state_->context.situation;
  if (!verdict.finished)
    verdict.end.at = verdict.end.submits_end = std::max(state_->progress, situation.now());
  state_->advance(verdict.finished ? verdict.end.at : verdict.end.at - Nanos{1});
  situation.end();
  if (verdict.finished) state_->submits.finish();
  state_->deliveries->finish(log);

  verdict.load = state_->context.load.until(verdict.end.submits_end);
  verdict.quorum_lost_at = situation.quorum_lost_at();
  verdict.beyond_bound = situation.beyond_bound();
  if (situation.now() > Nanos{0}) {
    verdict.share_within_bound = 1 - Seconds(situation.time_beyond_bound()) / situation.now();
  }
  return verdict;
}

}  // namespace kestrel::verify
