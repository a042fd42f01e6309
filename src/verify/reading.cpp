#include "verify/reading.hpp"

#include <algorithm>

#include "verify/agreed_order.hpp"
#include "verify/checker.hpp"
#include "verify/clocks.hpp"
#include "verify/local_orders.hpp"

namespace kestrel::verify {
namespace {

// Sweeps fall on fixed times, so a live check and one from the record give the same verdict.
constexpr Nanos kSweepEvery = std::chrono::milliseconds(100);
// A run that is killed, or loses its power, has gone on for up to so long past its record.
constexpr Nanos kMostLostOfARecord = std::chrono::milliseconds(500);
constexpr auto kTwoChannelReleases = std::to_array<std::string_view>({"0.1.", "0.2.", "0.3."});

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

Reading::Reading(const vehicle::Vehicle& vehicle, std::string protocol, record::Position log_from)
    : protocol_(std::move(protocol)),
      keeps_log_(keeps_log(protocol_)),
      context_(vehicle, keeps_log_ ? vehicle.hardware.buses() : 1, log_from),
      next_sweep_(kSweepEvery) {
  const PublishedClaims* claims = published(protocol_);
  if (claims == nullptr) {
    deliveries_ = std::make_unique<AgreedOrder>(context_, submits_, membership_);
    return;
  }
  deliveries_ = std::make_unique<LocalOrders>(context_, submits_, membership_, !claims->agreement);
  for (Finding& finding : context_.verdict.findings) finding.claimed = false;
  context_.verdict[Promise::agreement].claimed = claims->agreement;
  context_.verdict[Promise::order].claimed = claims->order;
}

bool Reading::advance(Nanos to) {
  Situation& situation = context_.situation;
  for (;;) {
    const Nanos stop =
        std::min({situation.next_change(), membership_.next_due(), refill_.next_due(), next_sweep_});
    // The choice waits for the last line of its instant, so that several cuts at once need only one.
    if (situation.crosswise().must_choose() && std::min(stop, to) > situation.now()) return false;
    situation.move_to(std::min(stop, to));
    if (stop > to) return true;
    if (stop == next_sweep_) {
      deliveries_->sweep();
      submits_.sweep();
      gateways_.sweep();
      states_.sweep();
      if (keeps_log_) standstills_.sweep();
      if (keeps_log_) labels_.sweep();
      // A stretch with no lines at all needs no sweeps.
      next_sweep_ = std::max(next_sweep_, to - to % kSweepEvery - 10 * kSweepEvery) + kSweepEvery;
    } else if (stop < std::min(situation.next_change(), membership_.next_due())) {
      refill_.update();
    } else {
      situation.refresh();
      membership_.update();
      refill_.update();
    }
  }
}

std::unique_ptr<Reading> Reading::copy() const {
  auto other = std::make_unique<Reading>(context_.vehicle, protocol_, context_.log_from);
  other->context_ = context_;
  other->submits_ = submits_;
  other->membership_ = membership_;
  other->leavers_ = leavers_;
  other->refill_ = refill_;
  other->syncs_ = syncs_;
  other->gateways_ = gateways_;
  other->states_ = states_;
  other->standstills_ = standstills_;
  other->labels_ = labels_;
  dynamic_cast<AgreedOrder&>(*other->deliveries_) = dynamic_cast<const AgreedOrder&>(*deliveries_);
  other->next_sweep_ = next_sweep_;
  return other;
}

std::unique_ptr<Reading> Reading::fork() {
  std::unique_ptr<Reading> other = copy();
  keep(0);
  other->keep(1);
  return other;
}

void Reading::keep(BusId bus) {
  context_.situation.crosswise().keep(bus);
  context_.situation.refresh();
  membership_.update();
  refill_.update();
}

void Reading::on_part(const record::Part& part) {
  const auto is_it = [&](std::string_view release) { return part.version.starts_with(release); };
  if (part.version.empty() || std::ranges::any_of(kTwoChannelReleases, is_it))
    context_.two_channels_until = part.to;
  const auto [same_end, is_first] = context_.parts.emplace(floor<std::chrono::microseconds>(part.to), part);
  if (!is_first && !part.finished) context_.empty_parts.insert(same_end->first);
  context_.situation.on_part(part);
  if (!part.finished) context_.ran_until = part.to + kMostLostOfARecord;
  std::ranges::copy(part.program_failures, std::back_inserter(context_.verdict.program_failures));
}

void Reading::on_life(NodeId node, std::uint32_t life) {
  // A life is named with its first line, which may fall in the instant of its crash, and so follow that.
  const bool over = context_.situation.has_just_crashed(node);
  context_.lives[node] = life;
  if (!over) submits_.on_life(node);
  deliveries_->on_left(node);
  membership_.on_left(node);
  if (!over) context_.situation.on_start(node);
  membership_.update();
}

void Reading::on_event(const record::Event& event) {
  gateways_.on_event(event);
  states_.on_event(event);
  standstills_.on_event(event);
  Situation& situation = context_.situation;
  if (event.kind == record::EventKind::submit) {
    context_.rates.on_submit(event, situation);
    submits_.on_submit(event);
  } else if (event.kind == record::EventKind::excluded) {
    ++context_.verdict.tally.exclusions;
    if (contains(leavers_.leaving(), event.node)) {
      leavers_.on_excluded(event);
    } else {
      membership_.on_excluded(event);
    }
    membership_.on_left(event.node);
    deliveries_->on_left(event.node);
    situation.on_excluded(event.node);
    membership_.update();
  } else if (Message* message = submits_.on_outcome(event)) {
    if (event.kind == record::EventKind::accept && keeps_log_) refill_.on_accept(event);
    leavers_.on_outcome(event, *message);
    deliveries_->on_outcome(event, *message);
  }
}

void Reading::on_delivery(const record::Delivery& delivery) {
  gateways_.on_delivery(delivery);
  states_.on_delivery(delivery);
  if (keeps_log_) {
    refill_.on_delivery(delivery);
    labels_.on_delivery(delivery);
    syncs_.on_delivery(delivery, context_);
  }
  leavers_.on_delivery(delivery);
  deliveries_->on_delivery(delivery);
}

void Reading::on_fault(const record::Fault& fault) {
  using vehicle::FaultKind;
  refill_.on_any_fault(fault);
  if (fault.is_on_cross_link()) return;
  if (fault.kind == FaultKind::scarce) return refill_.on_scarce_line(fault);
  if (fault.kind == FaultKind::refilled) return refill_.on_refilled_line(fault);
  if (fault.kind == FaultKind::unrecorded) return context_.verdict.unrecorded.push_back(fault);
  if (fault.kind == FaultKind::omission) ++context_.verdict.tally.omissions;
  if (fault.kind == FaultKind::misled) ++context_.verdict.tally.misled;
  if (fault.kind == FaultKind::power_cycle) end_part(fault.at);
  if (const Tally& tally = context_.verdict.tally; fault.kind == FaultKind::resume && fault.node == kNoNode) {
    context_.verdict.resumed = {fault.at, tally.submitted, tally.judged, tally.views};
    context_.situation.begin_part(fault.at);
  }
  leavers_.on_fault(fault);
  gateways_.on_fault(fault);
  states_.on_fault(fault);
  if (fault.node != kNoNode) {
    if (fault.kind == FaultKind::plan_refused) context_.verdict.plans_refused |= only(fault.node);
    if (fault.kind == FaultKind::crash) on_crash(only(fault.node));
  }
  if (fault.kind == FaultKind::power_cycle) on_crash(context_.vehicle.all_nodes());

  context_.verdict.finished = false;  // a run that goes on after its end has been resumed
  if (fault.kind == FaultKind::omission && fault.node != kNoNode && context_.vehicle.hardware.is_stock()) {
    const auto part = context_.parts.lower_bound(floor<std::chrono::microseconds>(fault.at));
    if (part != context_.parts.end() && part->second.is_before("0.7.0"))
      context_.situation.reckon_bus_off(fault);
  }
  context_.situation.on_fault(fault);
  deliveries_->on_fault(fault);
  membership_.on_fault(fault);
  if (!keeps_log_) return;
  refill_.on_fault(fault);
  syncs_.on_fault(fault);
  if (disks_harmed(fault) != 0) durability().on_replaced(disks_harmed(fault), refill_.copies());
}

void Reading::on_crash(NodeSet nodes) {
  submits_.on_crash(nodes);
  standstills_.on_crash(nodes);
}

// A resume begins with a power cycle, which must not excuse what the part before it left undone.
void Reading::end_part(Nanos at) {
  const auto part = context_.parts.find(floor<std::chrono::microseconds>(at));
  if (part == context_.parts.end()) return;
  if (part->second.finished) {
    submits_.end_part();
    gateways_.on_end();
    context_.situation.end_part();
  }
  deliveries_->end_part(part->second.finished);
}

void Reading::on_holding(const record::Holding& holding) {
  if (!keeps_log_) return;
  if (holding.kind >= record::Holding::Kind::fetch_moved) return standstills_.on_holding(holding);
  if (holding.kind >= record::Holding::Kind::state_reset) return states_.on_holding(holding);
  if (holding.kind == record::Holding::Kind::inventory) {
    refill_.catch_up();
    syncs_.on_inventory(holding, refill_.copies());
  }
  if (holding.kind == record::Holding::Kind::dropped) {
    refill_.catch_up();
    durability().on_holding(holding, refill_.copies());
    refill_.on_holding(holding);
  } else {
    refill_.on_holding(holding);
    durability().on_holding(holding, refill_.copies());
  }
}

Durability& Reading::durability() const { return dynamic_cast<AgreedOrder&>(*deliveries_).durability(); }

const std::vector<record::Position>& Reading::stream_ends() const { return durability().stream_ends(); }

const BlockDigests& Reading::accepted() const { return durability().accepted(); }

const BlockDigests& Reading::delivered() const { return durability().delivered(); }

void Reading::on_attempts(std::span<const record::Attempt> attempts) {
  context_.load.add(attempts);
  context_.situation.on_attempts(attempts);
}

void Reading::on_end(const record::RunEnd& end) {
  context_.verdict.end = end;
  std::ranges::copy(end.program_failures, std::back_inserter(context_.verdict.program_failures));
  context_.verdict.finished = true;
  check_clocks(end, context_);
}

void Reading::finish(Nanos end, const RecoveredLog& log) {
  Verdict& verdict = context_.verdict;
  Situation& situation = context_.situation;
  if (!verdict.finished) verdict.end.at = verdict.end.submits_end = end;
  membership_.time_overdue_removals();
  if (verdict.finished) gateways_.on_end();
  states_.catch_up(kNever);
  situation.end();
  submits_.finish(verdict.finished);
  deliveries_->finish(log);
  if (keeps_log_) labels_.sweep();

  const Tally& tally = verdict.tally;
  verdict[Promise::agreement].tested = tally.delivered != 0 || tally.views > 1;
  verdict[Promise::order].tested = verdict[Promise::agreement].tested;
  verdict[Promise::timeliness].tested = tally.judged != 0;
  verdict[Promise::no_silent_failure].tested = tally.submitted != 0;
  verdict[Promise::durability].tested = verdict.had_disks && tally.accepted != 0;
  verdict[Promise::membership].tested |= situation.time_guarded() >= context_.vehicle.bound.grace();
  verdict.load = context_.load.until(verdict.end.submits_end);
  verdict.refills.scarce = context_.scarcity.time_before(situation.now());
  verdict.quorum_lost_at = situation.quorum_lost_at();
  verdict.without_quorum = situation.outages().before(verdict.end.submits_end);
  verdict.beyond_bound = situation.beyond_bound();
  if (situation.now() > Nanos{0}) {
    verdict.share_within_bound = 1 - Seconds(situation.time_beyond_bound()) / situation.now();
  }
}

}  // namespace kestrel::verify
