// Follows which gateway is active, and what faults excuse. The checks are in gateways_*.cpp.
#include "verify/gateways.hpp"

namespace kestrel::verify {
namespace {

// A gateway's timers follow its idea of vehicle time, which is corrected in steps.
constexpr int kTimerSlackBits = 300;

constexpr record::Position kLeastLeap = 1024;  // at a restart of the group

bool holds_back_frames(vehicle::FaultKind kind) {
  return kind == vehicle::FaultKind::link_down || kind == vehicle::FaultKind::bus_down;
}

}  // namespace

Gateways::Gateways(CheckContext& context) : context_(context), cables_(context.vehicle.segments.size()) {
  for (SegmentId id = 0; const vehicle::Segment& segment : context.vehicle.segments) {
    for (NodeId station = 0; const NodeId node : segment.gateways)
      reset(posts_.emplace_back(Post{id, station++, node}));
    for (const vehicle::Mapping& mapping : segment.mappings) figures_of(mapping.stream) = {};
    ++id;
  }
}

void Gateways::reset(Post& post) const {
  std::vector<Lane> lanes = std::move(post.lanes);
  lanes.resize(segment_of(post).mappings.size());
  // The other gateway must not pass these on again.
  for (Lane& lane : lanes) lane = {.lately = std::move(lane.lately), .crossed = std::move(lane.crossed)};
  post = {post.segment, post.station, post.node, std::move(lanes)};
}

Nanos Gateways::slack(Nanos wait) const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  return kTimerSlackBits * vehicle.bit_time() + 2 * vehicle.hardware.reaction + vehicle.hardware.jitter +
         std::chrono::ceil<Nanos>(wait * 3e-6 * vehicle.hardware.clock_ppm);
}

void Gateways::blame(const Post& post, Promise promise, const char* check, Nanos at,
                     const std::string& what) {
  context_->breach_by(only(post.node), promise, check, at, [&]() -> CheckContext::Description {
    return {fmt::format("{}, a gateway of {}, {}", context_->name(post.node), segment_of(post).name, what)};
  });
}

// Until its deadline, if either gateway sends other messages that are as urgent. Likewise if the vehicle's
// messages together can fill the channel for as long as a claim takes, since that time does not count.
Nanos Gateways::may_queue(const Post& post, StreamId reading, Nanos at) const {
  const vehicle::Vehicle& vehicle = context_->vehicle_at(at);
  const vehicle::Segment& segment = segment_of(post);
  Nanos filled{};
  for (StreamId id = 0; const vehicle::Stream& stream : vehicle.streams) {
    const vehicle::Mapping* mapping = segment.mapping_of(vehicle.original(id++));
    filled += stream.burst * (stream.bytes / 8 + 1) * can::worst_bits(8, true) * vehicle.bit_time();
    if (filled > vehicle.bound.removal ||
        ((mapping == nullptr || mapping->command) && segment.station_of(stream.sender) &&
         stream.class_index <= vehicle.streams[reading].class_index))
      return vehicle.deadline(vehicle.streams[reading]);
  }
  return {};
}

// It waits after its claim, and for the standby's claim if it cannot write.
void Gateways::follow_wait(Post& post, Nanos now) const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const Nanos removal = vehicle.bound.removal;
  if (post.active_since != kNever && !post.alone && !post.commands.empty() &&
      now > std::max(post.commands.front().given, post.wrote_at) + removal / 4 &&
      now < post.commands.back().off_at + slack(removal)) {
    post.yields_since = now;
  }
  const auto until = [&](Nanos& since, Nanos wait) {
    const Nanos limit =
        since + wait +
        (context_->situation.timely(since, now) ? Nanos{0} : vehicle.hardware.deadline_recovery());
    if (now >= limit) since = kNever;
    return std::min(now, limit);
  };
  if (post.claimed_at != kNever)
    post.held_until = std::max(post.held_until, until(post.claimed_at, 2 * removal));
  if (post.yields_since == kNever) return;
  Nanos queued{};
  for (const vehicle::Mapping& mapping : segment_of(post).mappings) {
    if (!mapping.command) queued = std::max(queued, may_queue(post, mapping.stream, now));
  }
  post.yielded_until = until(post.yields_since, 4 * removal + queued);
}

void Gateways::pass_time(Nanos now) {
  const Health& health = context_->situation.health();
  for (Post& post : posts_) {
    // Nothing is owed once the run is being switched off.
    if (contains(health.paused | health.babbling, post.node) || cables_[post.segment].ended)
      post.stalled_until = std::max(post.stalled_until, now);
    follow_wait(post, now);
    post.active_since == kNever ? check_claims(post, now) : check_owed_readings(post, now);
  }
}

void Gateways::take(const record::Event& event) {
  pass_time(event.at);
  if (event.kind == record::EventKind::excluded) members_ &= ~only(event.node);
  if (event.kind == record::EventKind::refuse && under_way_.contains(event.stream))
    std::erase_if(under_way_[event.stream], [&](const Heard& heard) { return heard.n == event.n; });
  for (Post& post : posts_) {
    if (post.node != event.node || event.at == post.died_at) continue;
    const vehicle::Mapping* mapping = segment_of(post).mapping_of(context_->vehicle.original(event.stream));
    if (event.kind == record::EventKind::submit && mapping != nullptr && !mapping->command)
      check_submit(post, *mapping, event);
    if (event.kind != record::EventKind::excluded) continue;
    take_view(post, event.at, 0, 0);
    post.unheard.clear();
    troubled_until_ = std::max(troubled_until_, event.at);
    for (const vehicle::Mapping& each : segment_of(post).mappings) {
      Lane& lane = lane_of(post, each);
      lane = {.fresh = lane.fresh,
              .previous = each.command ? std::nullopt : lane.previous,
              .submitted = lane.submitted,
              .lately = lane.lately,
              .crossed = lane.crossed,
              .submitted_at = lane.submitted_at};
    }
    for (Command& command : post.commands) command.off_at = std::min(command.off_at, event.at);
  }
}

bool Gateways::is_of_0_6(Nanos at) const {
  const auto part = context_->parts.lower_bound(floor<std::chrono::microseconds>(at));
  return part != context_->parts.end() && part->second.is_before("0.7.0");
}

void Gateways::take_first(const record::HistoryEntry& entry, record::Position position, Nanos at) {
  // A joiner's first lines may come before the others' lines of earlier positions.
  const bool newest = position >= timed_until_;
  const bool restarts = position > timed_until_ + (members_ == 0 ? 0 : kLeastLeap);
  if (position > timed_until_) std::tie(skipped_from_, skipped_until_) = std::pair(timed_until_, position);
  (newest ? timed_until_ : skipped_from_) = position + 1;
  for (SegmentId id = 0; newest && entry.is_view() && id < cables_.size(); ++id) {
    Cable& cable = cables_[id];
    const NodeSet before = std::exchange(cable.view, entry.members());
    if (restarts || !contains(before, context_->vehicle.segments[id].gateways.back()))
      cable.vacancies.insert(position);
    if (cable.vacancies.size() > kMostRemembered) cable.vacancies.erase(cable.vacancies.begin());
  }
  const vehicle::Mapping* mapping = context_->vehicle.mapping_of(entry.stream);
  if (mapping == nullptr) return;
  Cable& cable = cables_[mapping->segment];
  if (!mapping->command) {
    cable.served_at = at;
    if (newest) check_sequence(entry, at);
    return time_reading(entry, at);
  }
  ++figures_of(mapping->stream).offered;
  cable.receipts.push_back({context_->vehicle.streams[entry.stream].frame_with(entry.data)});
  if (cable.receipts.size() > kMostRemembered) cable.receipts.pop_front();
}

void Gateways::take(const record::Delivery& delivery) {
  pass_time(delivery.at);
  for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
    const vehicle::Mapping* mapping = context_->vehicle.mapping_of(entry.stream);
    if (position >= timed_until_ || (position >= skipped_from_ && position < skipped_until_))
      take_first(entry, position, delivery.at);
    for (Post& post : posts_) {
      if (!contains(delivery.nodes, post.node) || delivery.at == post.died_at) continue;
      if (entry.is_view()) take_view(post, delivery.at, entry.members(), position);
      if (mapping != nullptr && mapping->segment == post.segment) {
        lane_of(post, *mapping).position = position;
        mapping->command ? take_command(post, *mapping, entry, delivery.at)
                         : take_reading(post, *mapping, entry, delivery.at);
      }
      if (!entry.late && post.active_since != kNever) expect_repeats(post, delivery.at, false);
    }
    ++position;
  }
  members_ |= delivery.nodes;
}

void Gateways::take_view(Post& post, Nanos at, NodeSet members, record::Position position) {
  const vehicle::Segment& segment = segment_of(post);
  const bool joins = !std::exchange(post.member, contains(members, post.node));
  if (joins) std::ranges::for_each(post.lanes, excuse);
  post.alone = post.member && segment.first_in(members & ~only(post.node)) == kNoNode;
  const bool was_active = post.active_since != kNever;
  const bool is_first = segment.first_in(members) == post.node;
  const bool leads = joins && is_first && cables_[post.segment].vacancies.contains(position);
  const bool active = is_of_0_6(at) ? is_first : post.member && (was_active || post.alone || leads);
  if (!active && was_active) post.relieved_at = at;
  if (!post.member) post.relieved_at = kLongAgo;
  if (!active || post.alone) post.claimed_at = kNever;
  if (!active) post.active_since = kNever;
  if (active && !was_active) take_over(post, at);
}

void Gateways::take_over(Post& post, Nanos at) {
  post.active_since = at;
  for (Lane& lane : post.lanes) {
    if (!lane.fresh.empty() && lane.fresh.back().data == lane.delivered) excuse(lane);
    lane.behind_since = kNever;
  }
  expect_repeats(post, at, true);
  inherit(post, at);
}

// Whichever gateway's reading was delivered last is active.
void Gateways::follow_claim(Post& post, NodeId sender, Nanos at) {
  if (is_of_0_6(at) || (post.active_since != kNever) == (sender == post.node)) return;
  troubled_until_ = std::max(troubled_until_, at);
  post.claimed_at = sender == post.node ? at : kNever;
  if (sender == post.node) return take_over(post, at);
  post.active_since = kNever;
  for (Command& command : post.commands) {
    if (command.off_at > at && !segment_of(post).mapping_of(command.stream)->repeat)
      post.unheard.emplace_back(command).inherited = true;
    command.off_at = std::min(command.off_at, at);
  }
}

void Gateways::note_trouble(const record::Fault& fault) {
  troubled_until_ = std::max(troubled_until_, lasts(fault.kind) ? fault.until : fault.at);
}

void Gateways::on_fault(const record::Fault& fault) {
  using enum vehicle::FaultKind;
  pass_time(fault.at);
  if (fault.kind == crash) members_ &= ~only(fault.node);
  if (fault.kind == power_cycle) members_ = 0;
  if (fault.kind != crash && fault.kind != omission) note_trouble(fault);
  if (fault.kind == resume && fault.node == kNoNode) std::ranges::fill(cables_, Cable{});
  for (Post& post : posts_) {
    if (fault.kind == power_cycle || (fault.kind == crash && fault.node == post.node)) {
      // A kill from outside is dated by the node's last turn, and its controller sends what that loaded.
      std::deque<Command> loaded = std::move(post.commands);
      std::erase_if(loaded, [&](const Command& one) { return one.off_at < fault.at; });
      reset(post);
      if (!loaded.empty()) post.commands.emplace_back(loaded.front()).optional = true;
      post.died_at = fault.at;
    }
    if (fault.node != post.node) continue;
    post.leaving |= fault.kind == leave || fault.kind == switch_off;
    if (fault.kind == restart && post.died_at != kLongAgo) post.commands.clear();
    if (fault.kind == restart) post.died_at = kLongAgo;  // all of the boot is one instant
    if (fault.kind != pause && fault.kind != babble) continue;
    post.stalled_until = std::max(post.stalled_until, fault.until == kNever ? fault.at : fault.until);
    for (Command& command : post.commands) command.optional = true;
  }
}

void Gateways::on_segment(const record::SegmentLine& line) {
  using Kind = record::SegmentLine::Kind;
  pass_time(line.at);
  const vehicle::Segment& segment = context_->vehicle.segments[line.segment];
  const Nanos start = line.kind == Kind::frame   ? line.at - can::wire_length(line.frame) * segment.bit_time()
                      : line.kind == Kind::error ? line.since
                                                 : line.at;
  const auto reading = std::ranges::find_if(segment.mappings, [&](const vehicle::Mapping& mapping) {
    return line.kind == Kind::frame && !mapping.command &&
           context_->vehicle.streams[mapping.stream].is_carried_by(line.frame);
  });
  // A real gateway records the frames that it hears itself, and knows nothing of their senders.
  const auto heard_alone = [&](const Post& post) {
    return post.segment == line.segment && post.active_since != kNever &&
           line.receivers == only(post.station);
  };
  const bool counts =
      line.senders != 0 || (line.since == line.at && std::ranges::any_of(posts_, heard_alone));
  if (reading != segment.mappings.end() && counts) ++figures_of(reading->stream).offered;
  if (reading != segment.mappings.end()) note_sent(reading->stream, line.frame.data);
  for (Post& post : posts_) {
    if (post.segment != line.segment) continue;
    note_idle(post, start);
    if (contains(line.senders, post.station)) check_attempt(post, line, start);
    const bool heard = contains(line.receivers, post.station);
    if (heard || (line.kind == Kind::frame && (line.senders & ~only(post.station)) != 0))
      follow_other(post, line.frame, heard);
    if (!heard) continue;
    post.stalled_frames = line.at <= post.stalled_until ? post.stalled_frames + 1 : 0;
    reading != segment.mappings.end() ? hear(post, *reading, line) : hear_command(post, line);
  }

  Cable& cable = cables_[line.segment];
  cable.idle_since = line.at + can::kIntermissionBits * segment.bit_time();
  cable.ended |= line.kind == Kind::end;
  if (line.kind != Kind::fault) return;
  const record::Fault& fault = line.fault;
  note_trouble(fault);
  for (Post& post : posts_) {
    const bool struck = post.segment == line.segment && post.station == fault.node;
    if (struck && fault.kind == vehicle::FaultKind::pause && fault.until != kNever)
      post.held_until = fault.until;
  }
  if (fault.kind == vehicle::FaultKind::repair && holds_back_frames(fault.ends)) --cable.troubles;
  if (!holds_back_frames(fault.kind)) return;
  if (fault.until == kNever) {
    ++cable.troubles;
  } else {
    cable.troubled_until = std::max(cable.troubled_until, fault.until);
  }
}

}  // namespace kestrel::verify
