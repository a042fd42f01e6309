// Follows which gateway is active, and what faults excuse. The checks are in gateways_*.cpp.
#include "verify/gateways.hpp"

namespace kestrel::verify {
namespace {

// A gateway's timers follow its idea of vehicle time, which is corrected in steps.
constexpr int kTimerSlackBits = 300;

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
  post = {post.segment, post.station, post.node, std::vector<Lane>(segment_of(post).mappings.size())};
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

void Gateways::pass_time(Nanos now) {
  const Health& health = context_->situation.health();
  for (Post& post : posts_) {
    // Nothing is owed once the run is being switched off.
    if (contains(health.paused | health.babbling, post.node) || cables_[post.segment].ended)
      post.stalled_until = std::max(post.stalled_until, now);
    check_owed_readings(post, now);
  }
}

void Gateways::take(const record::Event& event) {
  pass_time(event.at);
  if (event.kind == record::EventKind::refuse && under_way_.contains(event.stream))
    std::erase_if(under_way_[event.stream], [&](const Heard& heard) { return heard.n == event.n; });
  for (Post& post : posts_) {
    if (post.node != event.node || event.at == post.died_at) continue;
    const vehicle::Mapping* mapping = segment_of(post).mapping_of(context_->vehicle.original(event.stream));
    if (event.kind == record::EventKind::submit && mapping != nullptr && !mapping->command)
      check_submit(post, *mapping, event);
    if (event.kind != record::EventKind::excluded) continue;
    take_view(post, event.at, 0);
    post.unheard.clear();
    troubled_until_ = std::max(troubled_until_, event.at);
    for (const vehicle::Mapping& each : segment_of(post).mappings) {
      Lane& lane = lane_of(post, each);
      lane = {.previous = each.command ? std::nullopt : lane.previous,
              .submitted = lane.submitted,
              .submitted_at = lane.submitted_at};
    }
    for (Command& command : post.commands) command.off_at = std::min(command.off_at, event.at);
  }
}

void Gateways::take(const record::Delivery& delivery) {
  pass_time(delivery.at);
  for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries) {
    const vehicle::Mapping* mapping = context_->vehicle.mapping_of(entry.stream);
    if (mapping != nullptr && position >= timed_until_) {
      timed_until_ = position + 1;
      mapping->command ? void(++figures_of(mapping->stream).offered) : time_reading(entry, delivery.at);
    }
    for (Post& post : posts_) {
      if (!contains(delivery.nodes, post.node) || delivery.at == post.died_at) continue;
      if (entry.is_view()) take_view(post, delivery.at, entry.members());
      if (mapping != nullptr && mapping->segment == post.segment) {
        lane_of(post, *mapping).position = position;
        mapping->command ? take_command(post, *mapping, entry, delivery.at)
                         : take_reading(post, *mapping, entry.data);
      }
      if (!entry.late && post.active_since != kNever) expect_repeats(post, delivery.at, false);
    }
    ++position;
  }
}

void Gateways::take_view(Post& post, Nanos at, NodeSet members) {
  const vehicle::Segment& segment = segment_of(post);
  if (!std::exchange(post.member, contains(members, post.node))) {
    for (Lane& lane : post.lanes) forget_heard_before(post, lane, at);
  }
  post.alone =
      std::ranges::count_if(segment.gateways, [&](NodeId node) { return contains(members, node); }) == 1;
  const bool active = segment.active_in(members) == post.node;
  const bool takes_over = active && post.active_since == kNever;
  if (!active && post.active_since != kNever) post.relieved_at = at;
  if (!post.member) post.relieved_at = kLongAgo;
  post.active_since = active ? std::min(post.active_since, at) : kNever;
  if (!takes_over) return;
  for (Lane& lane : post.lanes) {
    if (!lane.fresh.empty() && lane.fresh.back().data == lane.delivered) forget_heard_before(post, lane, at);
  }
  expect_repeats(post, at, true);
  inherit(post, at);
}

void Gateways::note_trouble(const record::Fault& fault) {
  troubled_until_ = std::max(troubled_until_, lasts(fault.kind) ? fault.until : fault.at);
}

void Gateways::on_fault(const record::Fault& fault) {
  using enum vehicle::FaultKind;
  pass_time(fault.at);
  if (fault.kind != crash && fault.kind != omission) note_trouble(fault);
  if (fault.kind == resume && fault.node == kNoNode) std::ranges::fill(cables_, Cable{});
  for (Post& post : posts_) {
    if (fault.kind == power_cycle || (fault.kind == crash && fault.node == post.node)) {
      reset(post);
      post.died_at = fault.at;
    }
    if (fault.node != post.node) continue;
    post.leaving |= fault.kind == leave || fault.kind == switch_off;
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
  for (Post& post : posts_) {
    if (post.segment != line.segment) continue;
    note_idle(post, start);
    if (contains(line.senders, post.station)) check_attempt(post, line, start);
    const bool heard = contains(line.receivers, post.station);
    if (heard || (line.kind == Kind::frame && (line.senders & ~only(post.station)) != 0))
      follow_other(post, line.frame, heard);
    if (!heard) continue;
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
