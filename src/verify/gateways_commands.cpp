// From the group to a device: the active gateway writes each command once, in order, unless its time runs
// out.
#include "verify/gateways.hpp"
#include "wire/notation.hpp"

namespace kestrel::verify {
namespace {

// A controller that is bus-off comes back after 128 times 11 idle bits.
constexpr int kLongestSilenceBits = 1'600;

}  // namespace

void Gateways::take_command(Post& post, const vehicle::Mapping& mapping, const record::HistoryEntry& entry,
                            Nanos at) {
  const auto& streams = context_->vehicle.streams;
  for (const vehicle::Mapping& other : segment_of(post).mappings) {
    if (streams[other.stream].can_id == streams[entry.stream].can_id) {
      lane_of(post, other).previous.reset();
      lane_of(post, other).overwritten_at = kNever;
    }
  }
  for (Command& command : post.commands) {
    if (post.active_since != kNever || !streams[entry.stream].has_id_of(command.frame)) continue;
    entry.late ? void(command.optional = true) : void(command.off_at = std::min(command.off_at, at));
  }
  if (entry.late) {
    troubled_until_ = std::max(troubled_until_, at);
    return;
  }
  if (mapping.repeat) lane_of(post, mapping).previous = entry.data;
  if (post.active_since != kNever) return expect(post, entry.stream, entry.data, at);
  if (mapping.repeat) return;
  const Nanos timeout = segment_of(post).command_timeout;
  while (!post.unheard.empty() && post.unheard.front().off_at + slack(timeout) < at) post.unheard.pop_front();
  post.unheard.push_back({streams[entry.stream].frame_with(entry.data), at, at + timeout, true, entry.stream,
                          lane_of(post, mapping).position, true});
}

// Once it has heard a later command, it can know that those which it missed are done with.
void Gateways::follow_other(Post& post, const can::Frame& frame, bool heard) {
  const auto written = std::ranges::find_if(
      post.unheard, [&](const Command& one) { return !one.missed && one.frame == frame; });
  if (written == post.unheard.end()) return;
  written->missed = true;
  if (heard) std::erase_if(post.unheard, [](const Command& one) { return one.missed; });
}

// They are owed only at a plain crash. A standby forgets them when in doubt, and up to 0.6.0 it kept none.
void Gateways::inherit(Post& post, Nanos at) const {
  const vehicle::Vehicle& vehicle = context_->vehicle_at(at);
  for (Command& command : std::exchange(post.unheard, {})) {
    const Nanos doubt = 2 * vehicle.classes.back().deadline + vehicle.hardware.deadline_recovery();
    command.optional = is_of_0_6(at) || troubled_until_ > command.given - doubt ||
                       at > command.given + vehicle.bound.removal;
    auto place = post.commands.end();
    while (place != post.commands.begin() && place[-1].position > command.position) --place;
    post.commands.insert(place, command);
  }
}

void Gateways::expect_repeats(Post& post, Nanos at, bool all) {
  std::map<record::Position, std::pair<StreamId, can::Bytes>> repeats;
  for (const vehicle::Mapping& mapping : segment_of(post).mappings) {
    Lane& lane = lane_of(post, mapping);
    // Within one instant it is not known which came first, and it may then repeat at any time.
    const bool overwritten = std::exchange(lane.overwritten_at, kNever) + kSameInstant <= at;
    if (!mapping.command || !lane.previous || !(all || overwritten)) continue;
    repeats[lane.position] = {mapping.stream, *lane.previous};
    lane.may_repeat &= !overwritten;
  }
  for (const auto& [position, command] : repeats) expect(post, command.first, command.second, at);
}

void Gateways::expect(Post& post, StreamId stream, const can::Bytes& data, Nanos at) {
  const Nanos timeout = segment_of(post).command_timeout;
  std::deque<Command>& commands = post.commands;
  const Nanos longest_frame = can::Waveform::kBits * segment_of(post).bit_time();
  while (!commands.empty() &&
         std::max(commands.front().off_at, post.stalled_until) + slack(timeout) + longest_frame < at)
    commands.pop_front();
  commands.push_back({context_->vehicle.streams[stream].frame_with(data), at, at + timeout, false, stream,
                      lane_of(post, *segment_of(post).mapping_of(stream)).position});
  // A full queue drops its oldest. After a stall it may also count one that has been sent.
  if (commands.size() >= vehicle::kMaxWaitingCommands)
    commands[commands.size() - vehicle::kMaxWaitingCommands].optional = true;
}

void Gateways::hear_command(Post& post, const record::SegmentLine& line) {
  const auto waiting = std::ranges::find_if(post.commands, [&](const Command& one) {
    return one.frame == line.frame && one.off_at > line.at && !one.optional;
  });
  if (waiting != post.commands.end()) waiting->optional = true;
  for (const vehicle::Mapping& mapping : segment_of(post).mappings) {
    const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
    Lane& lane = lane_of(post, mapping);
    if (!mapping.repeat || !stream.has_id_of(line.frame)) continue;
    // It reads this only when its stall is over.
    const bool stalled = line.at <= post.stalled_until;
    const bool differs = post.active_since != kNever && lane.previous && *lane.previous != line.frame.data;
    const bool may_follow =
        std::ranges::any_of(post.commands, [&](const Command& one) { return stream.has_id_of(one.frame); });
    lane.may_repeat |= stalled || differs;
    lane.overwritten_at = differs && !stalled && !may_follow ? line.at : kNever;
  }
}

bool Gateways::takes_up_repeat(Post& post, const record::SegmentLine& line) {
  for (const vehicle::Mapping& mapping : segment_of(post).mappings) {
    Lane& lane = lane_of(post, mapping);
    if (!lane.may_repeat || !context_->vehicle.streams[mapping.stream].has_id_of(line.frame) ||
        lane.previous != line.frame.data)
      continue;
    if (line.kind == record::SegmentLine::Kind::error) return true;
    lane.may_repeat = false;
    if (const Nanos since = std::exchange(lane.overwritten_at, kNever); since != kNever)
      check_not_stale(post, line, lane.position, since);
    return true;
  }
  return false;
}

// Whatever its own views say. Only a command that was already waiting may follow a newer one.
void Gateways::check_not_stale(const Post& post, const record::SegmentLine& line, record::Position position,
                               Nanos given) {
  Written& newest = cables_[post.segment].newest[line.frame.arbitration_key()];
  if (position > newest.position) newest = {position, line.at};
  if (position == newest.position || given < newest.at) return;
  blame(
      post, Promise::order, "command-stale", line.at,
      fmt::format("wrote {} after the segment had carried a newer command", wire::format_frame(line.frame)));
}

void Gateways::check_attempt(Post& post, const record::SegmentLine& line, Nanos start) {
  // It may have crashed during the attempt.
  const Timeline& timeline = context_->situation.timeline();
  if (contains(timeline.at(start - kSameInstant).alive & ~timeline.throughout(start, line.at).alive,
               post.node))
    return;
  // Two that send one identifier at once destroy each other's frames, and the line has only one of those.
  if (line.kind == record::SegmentLine::Kind::error && !std::has_single_bit(line.senders)) return;
  const auto fail = [&](Promise promise, const char* check, std::string_view why) {
    blame(post, promise, check, line.at, fmt::format("wrote {}{}", wire::format_frame(line.frame), why));
  };
  post.neglected = {};
  const Nanos leeway = slack(segment_of(post).command_timeout);
  std::deque<Command>& commands = post.commands;
  // An attempt that began while its link was down shows only from when that came back, and fails.
  if (line.kind == record::SegmentLine::Kind::error)
    start -= can::Waveform::kBits * segment_of(post).bit_time();
  const auto own = std::ranges::find_if(commands, [&](const Command& command) {
    return command.frame == line.frame && start <= std::max(command.off_at, post.stalled_until) + leeway;
  });
  // A sender can see success in an attempt that some receiver saw fail. Its frame has then been judged.
  if (line.kind == record::SegmentLine::Kind::error && line.frame == post.written) return;
  if (own == commands.end()) {
    if (takes_up_repeat(post, line)) return;
    if (line.frame == post.written) return fail(Promise::agreement, "command-repeated", " a second time");
    return fail(Promise::agreement, "command-not-due", ", which was no command that it then had to write");
  }
  if (line.kind == record::SegmentLine::Kind::error) return;
  const auto is_owed = [&](const Command& command) {
    return !command.optional && command.off_at > start + leeway;
  };
  // If that one had been dropped, this was the next with the same bytes.
  const auto twin = std::find_if(own, commands.end(),
                                 [&](const Command& one) { return one.frame == line.frame && is_owed(one); });
  if (twin != commands.end()) twin->optional = true;
  const auto newest_like = std::find_if(commands.rbegin(), commands.rend(),
                                        [&](const Command& one) { return one.frame == line.frame; });
  const auto skipped = std::find_if(commands.begin(), own, is_owed);
  if (skipped != own)
    fail(Promise::order, "command-skipped",
         " without the earlier command " + wire::format_frame(skipped->frame));
  if (post.station == lowest(line.senders)) check_receipt(post, line);
  if (&*newest_like == &*own) check_not_stale(post, line, own->position, own->given);
  Crossings& figures = figures_of(own->stream);
  ++figures.crossed;
  figures.slowest = std::max(figures.slowest, line.at - own->given);
  post.written = line.frame;
  post.wrote_at = line.at;
  commands.erase(commands.begin(), own + 1);
}

// Whatever either gateway knew. A real gateway does not know who received its frame, so all count as having.
void Gateways::check_receipt(const Post& post, const record::SegmentLine& line) {
  const vehicle::Segment& segment = segment_of(post);
  NodeSet devices = 0;
  for (const vehicle::Mapping& mapping : segment.mappings) {
    if (!context_->vehicle.streams[mapping.stream].is_carried_by(line.frame)) continue;
    if (mapping.repeat) return;
    devices |= segment.devices_of(mapping);
  }
  if (line.receivers != 0) devices &= line.receivers;
  bool known = false;
  for (Receipt& receipt : cables_[post.segment].receipts) {
    if (receipt.frame != line.frame) continue;
    known = true;
    devices &= std::exchange(receipt.devices, receipt.devices | devices);
  }
  if (!known || devices == 0) return;
  blame(post, Promise::agreement, "command-repeated", line.at,
        fmt::format("wrote {}, which {} had already received", wire::format_frame(line.frame),
                    context_->vehicle.name_of({post.segment, lowest(devices)})));
}

void Gateways::note_idle(Post& post, Nanos until) {
  const Cable& cable = cables_[post.segment];
  const vehicle::Segment& segment = segment_of(post);
  const Nanos leeway = slack(segment.command_timeout);
  // A leaver is told late that it is out.
  if (post.leaving && !contains(context_->situation.view(), post.node)) return;
  // A stall may have cost it a command that it still waits for, until that one's time is up.
  const Nanos free =
      std::max({cable.idle_since, cable.troubled_until, post.stalled_until + segment.command_timeout});
  const auto first = std::ranges::find_if(post.commands, [&](const Command& command) {
    return !command.optional && command.off_at - leeway > free;
  });
  if (first == post.commands.end() || cable.troubles > 0 || cable.ended || free > cable.idle_since)
    post.neglected = {};
  if (first == post.commands.end() || cable.troubles > 0 || cable.ended) return;
  post.neglected += std::max(
      Nanos{0}, std::min(until, first->off_at - leeway) -
                    std::max({free, first->inherited ? std::min(post.active_since, until) : first->given,
                              post.held_until}));
  // An heir first leaves the other gateway a chance to write.
  const bool inherits = std::ranges::any_of(post.commands, &Command::inherited);
  if (post.neglected <= kLongestSilenceBits * segment.bit_time() + (inherits ? 4 : 2) * leeway) return;
  blame(post, Promise::no_silent_failure, "command-lost", first->given,
        fmt::format("did not write {}, though the segment was free", wire::format_frame(first->frame)));
  first->optional = true;
  post.neglected = {};
}

}  // namespace kestrel::verify
