// Follows the log and the faults. The checks are in gateways_*.cpp.
#include "verify/gateways.hpp"

namespace kestrel::verify {
namespace {

using vehicle::FaultKind;

constexpr record::Position kLeastLeap = 1024;  // at a restart of the group
// A run that ends sooner than this after its devices have stopped has nothing left to do.
constexpr Nanos kUnforcedEnd = std::chrono::milliseconds(700);

bool withholds_frames(FaultKind kind) {
  using enum FaultKind;
  return kind == link_down || kind == bus_down || kind == bus_off || kind == split || kind == pause;
}

}  // namespace

void Gateways::Trouble::add(const record::Fault& fault) {
  const bool is_open = lasts(fault.kind) && fault.until == kNever;
  lasting += is_open ? 1 : fault.kind == FaultKind::repair && lasting > 0 ? -1 : 0;
  add(fault.until == kNever ? fault.at : fault.until);
}

Gateways::Gateways(CheckContext& context, bool keeps_log) : context_(context), keeps_log_(keeps_log) {
  start_afresh();
  for (const vehicle::Segment& segment : context.vehicle.segments) {
    for (const vehicle::Mapping& mapping : segment.mappings) figures_of(mapping.stream) = {};
  }
}

void Gateways::start_afresh() {
  segments_.clear();
  blind_ = false;
  for (SegmentId id = 0; const vehicle::Segment& segment : context_->vehicle.segments)
    segments_.push_back({id++, std::vector<Gateway>(segment.gateways.size())});
}

void Gateways::blame(const Segment& segment, Promise promise, const char* check, Nanos at,
                     const std::string& what) {
  // Up to 0.6.0 the first gateway took over whenever it returned, which could repeat a reading.
  const auto part = context_->parts.lower_bound(floor<std::chrono::microseconds>(at));
  if (blind_ || (part != context_->parts.end() && part->second.is_before("0.7.0") && !tells_)) return;
  context_->breach_by(plan_of(segment).gateway_nodes(), promise, check, at,
                      [&]() -> CheckContext::Description {
                        return {fmt::format("on the segment {}, {}", plan_of(segment).name, what)};
                      });
}

Nanos Gateways::slack(Nanos wait) const {
  constexpr int kTimerSlackBits = 300;
  const vehicle::Vehicle& vehicle = context_->vehicle;
  return kTimerSlackBits * vehicle.bit_time() + 2 * vehicle.hardware.reaction + vehicle.hardware.jitter +
         std::chrono::ceil<Nanos>(wait * 3e-6 * vehicle.hardware.clock_ppm);
}

bool Gateways::is_calm_but_for_links(const Segment& segment, Nanos since) const {
  const Situation& situation = context_->situation;
  const NodeSet nodes = plan_of(segment).gateway_nodes();
  const auto stayed = [&](const Gateway& one) { return one.member_since < since && !one.cut.since(since); };
  return keeps_log_ && !segment.cable_fault.since(since) && !segment.outage.since(since) &&
         std::ranges::any_of(segment.gateways, stayed) &&
         context_->timely(plan_of(segment).reports, since, situation.now()) &&
         (situation.timeline().throughout(since, situation.now()).unhindered & nodes) == nodes;
}

bool Gateways::is_calm(const Segment& segment, Nanos since) const {
  return is_calm_but_for_links(segment, since) &&
         std::ranges::none_of(segment.gateways, [&](const Gateway& one) { return one.cut.since(since); });
}

bool Gateways::has_one_sound_gateway(const Segment& segment, Nanos since) const {
  return segment.crashed_at < since && !segment.errors.since(since) && is_calm_but_for_links(segment, since);
}

bool Gateways::is_faultless(const Segment& segment, Nanos since) const {
  return has_one_sound_gateway(segment, since) && is_calm(segment, since);
}

Nanos Gateways::told_until(const Segment& segment, bool at_end) const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Segment& plan = plan_of(segment);
  const Nanos now = context_->situation.now();
  if (!tells_ || plan.mappings.empty()) return kLongAgo;
  if (at_end && segment.silenced_at < now && segment.ended_at <= now && now < segment.ended_at + kUnforcedEnd)
    return kNever;
  const Nanos report = std::max(vehicle.deadline(vehicle.streams[plan.reports]), vehicle.report_gap(plan));
  const Nanos limit = now - 6 * vehicle.hardware.report_interval() - 4 * report;
  return segment.silenced_at < limit ? limit : kLongAgo;
}

void Gateways::pass_time(Nanos now) {
  const Situation& situation = context_->situation;
  // A flatsat does not say which release it ran, so on stock adapters the first report does.
  if (!tells_ && keeps_log_ && now > Nanos{0} && !context_->vehicle.hardware.is_stock()) {
    const auto part = context_->parts.lower_bound(floor<std::chrono::microseconds>(now));
    tells_ = part == context_->parts.end() || part->second.gateways_report;
  }
  for (Segment& segment : segments_) {
    const vehicle::Segment& plan = plan_of(segment);
    NodeSet able = situation.timeline().now().members();
    for (std::size_t station = 0; Gateway & gateway : segment.gateways) {
      const NodeId node = plan.gateways[station++];
      if (contains(situation.health().paused | situation.health().babbling, node)) {
        gateway.stalled_until = std::max(gateway.stalled_until, now);
        segment.outage.add(now);
      }
      if (gateway.going || gateway.stalled_until >= now) able &= ~only(node);
    }
    if ((plan.gateway_nodes() & situation.view() & ~able) != 0 || !context_->timely(plan.reports, now, now))
      segment.silenced_at = now;
    note_unknowable(segment, now);
  }
}

void Gateways::judge(bool at_end) {
  follow_log(at_end ? kNever : context_->situation.now() - context_->vehicle.hardware.accept_time());
  pass_time(context_->situation.now());
  for (Segment& segment : segments_) {
    judge_readings(segment, at_end);
    judge_commands(segment, at_end);
  }
}

bool Gateways::serves(const Segment& segment, StreamId stream) const {
  const vehicle::Mapping* mapping = plan_of(segment).mapping_of(context_->vehicle.original(stream));
  return mapping != nullptr ? !mapping->command : plan_of(segment).has_report(stream);
}

void Gateways::take(const record::Event& event) {
  pass_time(event.at);
  for (Segment& segment : segments_) {
    if (event.kind == record::EventKind::excluded) take_exclusion(segment, event.node);
    const std::optional<NodeId> station = plan_of(segment).station_of(event.node);
    if (!station) continue;
    if (event.kind == record::EventKind::submit) check_pace(segment, *station, event);
    // Timeliness judges the refusal itself. Readings are held up and lost behind it, and told as gaps.
    if (event.kind == record::EventKind::refuse && serves(segment, event.stream))
      segment.refused_at = event.at;
    if (event.kind != record::EventKind::excluded) continue;
    segment.gateways[*station].member_since = kNever;
    segment.outage.add(event.at);
  }
}

// A joiner's first lines may come before the others' lines of earlier positions.
void Gateways::take(const record::Delivery& delivery) {
  pass_time(delivery.at);
  for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
    const Delivered one{position++, entry, delivery.nodes, delivery.at};
    ahead_.insert(std::ranges::upper_bound(ahead_, one.position, {}, &Delivered::position), one);
  }
  follow_log(delivery.at - context_->vehicle.hardware.accept_time());
  for (Segment& segment : segments_) {
    for (auto& [sender, next] : segment.senders)
      next = contains(delivery.nodes, sender) ? delivery.first + delivery.entries.size() : next;
  }
}

void Gateways::follow_log(Nanos overdue) {
  for (; !ahead_.empty(); ahead_.pop_front()) {
    const Delivered& next = ahead_.front();
    const bool restarts = next.position > next_position_ + kLeastLeap;
    if (next.position > next_position_ && !restarts && next.at > overdue) return;
    const bool is_newest = next.position >= next_position_;
    const bool is_first = is_newest || (next.position >= missing_from_ && next.position < missing_until_);
    if (next.position > next_position_)
      std::tie(missing_from_, missing_until_) = std::pair(next_position_, next.position);
    blind_ &= next.position != 0;
    if (is_first) (is_newest ? next_position_ : missing_from_) = next.position + 1;
    for (Segment& segment : segments_) {
      if (is_newest && next.entry.is_view()) {
        segment.served = plan_of(segment).first_in(next.entry.members()) != kNoNode;
        // One that is cut off or babbles may never learn of its removal.
        for (std::size_t station = 0; Gateway & gateway : segment.gateways) {
          if (!contains(next.entry.members(), plan_of(segment).gateways[station++]))
            gateway.member_since = kNever;
        }
        if (restarts) segment.outage.add(next.at);
        if (restarts || !segment.served) settle(segment, next.position, vehicle::Fate::uncertain, next);
      }
      if (is_first) take_first(segment, next, is_newest);
      take_at_gateways(segment, next);
    }
  }
}

void Gateways::take_first(Segment& segment, const Delivered& delivered, bool is_newest) {
  const auto& [position, entry, nodes, at] = delivered;
  const vehicle::Segment& plan = plan_of(segment);
  if (const vehicle::Mapping* mapping = plan.mapping_of(context_->vehicle.original(entry.stream)))
    return mapping->command ? take_command(segment, entry, position, at)
                            : take_reading(segment, entry, at, is_newest);
  if (!keeps_log_ || !plan.has_report(entry.stream)) return;
  tells_ = true;
  const auto report = vehicle::SegmentReport::from(entry.data, position);
  if (report.is_of_absences()) {
    using enum vehicle::SegmentReport::Kind;
    const std::size_t by = entry.stream - plan.reports;
    segment.absence_at = at;
    if (report.kind == absence) segment.gateways.at(by).asked_at = at;
    if (report.kind == covered) segment.gateways.at(segment.gateways.size() - 1 - by).asked_at = kNever;
  }
  if (report.has_fate()) settle(segment, report.through, report.fate(), delivered);
  report.for_each_gap([&, at = at](std::size_t lane, std::uint32_t count) {
    if (lane < plan.mappings.size()) take_gap(segment, plan.mappings[lane].stream, count, at);
  });
}

void Gateways::take_at_gateways(Segment& segment, const Delivered& delivered) {
  const auto& [position, entry, nodes, at] = delivered;
  const vehicle::Segment& plan = plan_of(segment);
  const vehicle::Mapping* mapping = plan.mapping_of(entry.stream);
  for (NodeId station = 0; station < segment.gateways.size(); ++station) {
    const NodeId node = plan.gateways[station];
    if (!contains(nodes, node)) continue;
    Gateway& gateway = segment.gateways[station];
    if (entry.is_view() && contains(entry.members(), node) && !context_->situation.has_just_crashed(node))
      gateway.member_since = std::min(gateway.member_since, position == 0 ? kLongAgo : at);
    gateway.first_joined = std::min(gateway.first_joined, gateway.member_since);
    if (entry.late && plan.has_report(entry.stream)) segment.outage.add(segment.silenced_at = at);
    if (mapping == nullptr || !mapping->command) continue;
    const auto tally =
        segment.tallies.find(key_of(context_->vehicle.streams[entry.stream].frame_with(entry.data)));
    if (tally != segment.tallies.end() && !entry.late) {
      tally->second.on_time_at |= only(station);
      tally->second.given = at;
    }
    const auto command = std::ranges::lower_bound(segment.commands, position, {}, &Command::position);
    if (command == segment.commands.end() || command->position != position) continue;
    command->late |= entry.late;
    if (entry.late) segment.errors.add(at);
    if (!command->sent()) command->given = at;
  }
}

void Gateways::on_fault(const record::Fault& fault) {
  using enum FaultKind;
  pass_time(fault.at);
  if (fault.kind == crash || fault.kind == power_cycle) follow_log(kNever);
  if (fault.kind == resume && fault.node == kNoNode) return start_afresh();
  for (Segment& segment : segments_) {
    for (std::size_t station = 0; Gateway & gateway : segment.gateways) {
      if (fault.node != plan_of(segment).gateways[station++] && fault.kind != power_cycle) continue;
      if (fault.kind == crash || fault.kind == power_cycle) {
        gateway = {.cut = gateway.cut};
        segment.crashed_at = fault.at;
      }
      if (fault.kind == restart) gateway.going = false;
      gateway.going |= fault.kind == leave || fault.kind == switch_off;
      const Nanos until = fault.until == kNever ? fault.at : fault.until;
      if (fault.kind == pause || fault.kind == babble)
        gateway.stalled_until = std::max(gateway.stalled_until, until);
      if (gateway.going || gateway.stalled_until >= fault.at || fault.kind == misled)
        segment.outage.add(until);
    }
  }
}

// A gateway on a flatsat records its short stalls as pauses on its segments.
void Gateways::take_fault(Segment& segment, const record::Fault& fault) {
  const FaultKind kind = fault.kind == FaultKind::repair ? fault.ends : fault.kind;
  const bool is_of_link =
      fault.node < segment.gateways.size() && (kind == FaultKind::link_down || kind == FaultKind::bus_off);
  (is_of_link               ? segment.gateways[fault.node].cut
   : withholds_frames(kind) ? segment.cable_fault
                            : segment.errors)
      .add(fault);
  segment.burst_frames += fault.kind == FaultKind::burst ? fault.frames : 0;
  if (fault.kind == FaultKind::pause && fault.node < segment.gateways.size() && fault.until != kNever)
    segment.gateways[fault.node].stalled_until =
        std::max(segment.gateways[fault.node].stalled_until, fault.until);
}

void Gateways::on_segment(const record::SegmentLine& line) {
  using Kind = record::SegmentLine::Kind;
  pass_time(line.at);
  Segment& segment = segments_[line.segment];
  const vehicle::Segment& plan = plan_of(segment);
  if (line.kind == Kind::fault) return take_fault(segment, line.fault);
  if ((line.senders & ~plan.device_stations()) != 0 && !segment.tallies.contains(key_of(line.frame)))
    follow_log(kNever);
  if (line.kind == Kind::end) return void(segment.ended_at = line.at);
  const Nanos start =
      line.kind == Kind::error ? line.since : line.at - can::wire_length(line.frame) * plan.bit_time();
  note_idle(segment, start);
  segment.idle_since = line.at;
  segment.busy += line.at - start;
  if (line.kind == Kind::error && segment.burst_frames > 0) {
    --segment.burst_frames;
    segment.errors.add(line.at);
  }
  if (line.kind == Kind::error) return;
  const auto mapping = std::ranges::find_if(plan.mappings, [&](const vehicle::Mapping& one) {
    return context_->vehicle.streams[one.stream].is_carried_by(line.frame);
  });
  mapping != plan.mappings.end() && !mapping->command ? hear_reading(segment, *mapping, line)
                                                      : hear_command(segment, line);
}

}  // namespace kestrel::verify
