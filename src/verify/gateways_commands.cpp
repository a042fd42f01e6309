// From the group to a device: each command gets a fate, and the segment carries it as often as that says.
#include "verify/gateways.hpp"
#include "wire/notation.hpp"

namespace kestrel::verify {
namespace {

using vehicle::Fate;

// A controller that is bus-off comes back after 128 times 11 idle bits.
constexpr int kLongestSilenceBits = 1'600;
constexpr std::int64_t kAnyNumber = 1 << 20;
// A stalled gateway's controller may write any command later still.
constexpr std::size_t kTalliesRemembered = 1024;

bool is_through_linux(const vehicle::Vehicle& vehicle, const record::SegmentLine& line) {
  return line.receivers == 0 && vehicle.hardware.is_stock();
}

}  // namespace

Gateways::Key Gateways::key_of(const can::Frame& frame) {
  return {std::uint64_t{frame.arbitration_key()} << 8 | frame.dlc, frame.data};
}

// Unless it is told to be written or dropped.
std::int64_t Gateways::most_writes(StreamId stream) const {
  const vehicle::Mapping& mapping = *context_->vehicle.mapping_of(stream);
  return mapping.repeat ? kAnyNumber : mapping.at_most_once ? 1 : 2;
}

void Gateways::take_command(Segment& segment, const record::HistoryEntry& entry, record::Position position,
                            Nanos at) {
  const can::Frame frame = context_->vehicle.streams[entry.stream].frame_with(entry.data);
  ++figures_of(entry.stream).offered;
  Tally& tally = segment.tallies[key_of(frame)];
  ++tally.commands;
  tally.most += most_writes(entry.stream);
  tally.position = std::max(tally.position, position);
  tally.stream = entry.stream;
  tally.given = at;
  segment.set_points.erase(frame.arbitration_key());
  if (plan_of(segment).mapping_of(entry.stream)->repeat)
    segment.set_points[frame.arbitration_key()] = {frame, position};
  const Command command{position, frame, entry.stream, at, segment.busy};
  const NodeId sender = context_->vehicle.streams[entry.stream].sender;
  segment.senders.try_emplace(sender);
  check_senders_room(segment, sender, at);
  if (!segment.served && tells_) return settle(segment, command, Fate::dropped, at);
  segment.commands.insert(std::ranges::upper_bound(segment.commands, position, {}, &Command::position),
                          command);
}

void Gateways::give_up(Command& command) {
  if (tells_ && !std::exchange(command.given_up, true))
    ++figures_of(command.stream).fates[static_cast<std::size_t>(Fate::uncertain)];
}

// A sender that has no room for one more open command tells its program that the oldest is uncertain.
void Gateways::check_senders_room(Segment& segment, NodeId sender, Nanos at) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  std::size_t room = 0;
  std::size_t open = 0;
  for (const Segment& one : segments_) {
    room += vehicle.untold_commands(plan_of(one), sender);
    open += one.commands.size();
  }
  if (!tells_ || open < room) return;
  Command* oldest = nullptr;
  open = 0;
  for (Segment& one : segments_) {
    for (Command& command : one.commands) {
      if (command.given_up || vehicle.streams[command.stream].sender != sender) continue;
      ++open;
      if (oldest == nullptr || command.position < oldest->position) oldest = &command;
    }
  }
  if (open < room) return;
  give_up(*oldest);
  if (!is_faultless(segment, oldest->given)) return;
  blame(segment, Promise::no_silent_failure, "command-lost", at,
        fmt::format("the command at position {} was told to be uncertain, since its fate came too late",
                    oldest->position));
}

// It tells its program that those which it has delivered are uncertain, unless it has seen their fates.
void Gateways::take_exclusion(Segment& segment, NodeId sender) {
  if (!segment.senders.contains(sender)) return;
  const record::Position next = segment.senders[sender];
  const auto is_its = [&](StreamId stream, record::Position position) {
    return context_->vehicle.streams[stream].sender == sender && position < next;
  };
  for (Command& command : segment.commands) {
    if (is_its(command.stream, command.position)) give_up(command);
  }
  for (Unseen& one : segment.unseen) {
    if (!is_its(one.stream, one.command) || one.told < next) continue;
    --figures_of(one.stream).fates[static_cast<std::size_t>(std::exchange(one.fate, Fate::uncertain))];
    ++figures_of(one.stream).fates[static_cast<std::size_t>(Fate::uncertain)];
  }
}

void Gateways::settle(Segment& segment, record::Position through, Fate fate, const Delivered& by) {
  std::erase_if(segment.unseen, [&](const Unseen& one) {
    return one.told < segment.senders[context_->vehicle.streams[one.stream].sender];
  });
  for (; !segment.commands.empty() && segment.commands.front().position <= through;
       segment.commands.pop_front()) {
    const Command& command = segment.commands.front();
    if (tells_ && !command.given_up)
      segment.unseen.push_back({command.position, by.position, command.stream, fate});
    settle(segment, command, fate, by.at);
    if (fate != Fate::written) pass_write_on(segment);
  }
}

// A write goes to the oldest of equal commands. If that one is not told to be written, it may be a later
// one's.
void Gateways::pass_write_on(Segment& segment) {
  const Command& first = segment.commands.front();
  Nanos spare = first.sent_at;
  for (auto one = segment.commands.begin() + 1; one != segment.commands.end() && spare != kNever; ++one) {
    if (one->frame != first.frame) continue;
    if (spare < one->given) return;
    one->passed_over = std::min(one->passed_over, spare - one->given);
    std::swap(spare, one->sent_at);
  }
}

// A command waits for nothing else than its licence and the segment.
void Gateways::note_idle(Segment& segment, Nanos until) {
  const Nanos since = std::exchange(segment.idle_since, std::max(segment.idle_since, until)) + slack({});
  if (since >= until || segment.commands.empty() || segment.commands.back().sent()) return;
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Segment& plan = plan_of(segment);
  const Nanos licence =
      tells_ ? vehicle.licence_wait(plan, vehicle.deadline(vehicle.streams[plan.reports])) : Nanos{0};
  for (Command& one : segment.commands) {
    const Nanos from = std::max(since, one.given + licence + slack({}));
    if (!one.sent())
      one.passed_over += std::max(std::min(until, one.given + plan.command_timeout) - from, Nanos{0});
  }
}

void Gateways::check_wait(Segment& segment, const Command& command) {
  const vehicle::Segment& plan = plan_of(segment);
  if (command.passed_over <= kLongestSilenceBits * plan.bit_time() || command.late ||
      !is_faultless(segment, command.given - context_->vehicle.longest_command_wait(plan)))
    return;
  blame(segment, Promise::no_silent_failure, "command-lost", command.given,
        fmt::format("the command at position {} was not written, though the segment was idle",
                    command.position));
}

// Its timeout cannot have passed with the segment too busy for it, or without a gateway that can write.
bool Gateways::had_its_chance(const Segment& segment, const Command& command) const {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Segment& plan = plan_of(segment);
  const Nanos since = command.given - vehicle.longest_command_wait(plan);
  const Nanos silence = segment.errors.since(since) ? kLongestSilenceBits * plan.bit_time() : Nanos{0};
  // The end of the run cuts a timeout short.
  const Nanos allowed = std::min(plan.command_timeout, segment.ended_at - command.given);
  return !command.late && (segment.busy - command.busy_before + silence < allowed / 2 ||
                           context_->situation.now() < command.given + allowed / 2);
}

void Gateways::settle(Segment& segment, const Command& command, Fate fate, Nanos at) {
  const vehicle::Mapping& mapping = *plan_of(segment).mapping_of(command.stream);
  const Nanos since = command.given - context_->vehicle.longest_command_wait(plan_of(segment));
  const auto fail = [&](Promise promise, const char* check, std::string_view why) {
    blame(
        segment, promise, check, at,
        fmt::format("the command {} at position {} was told to be {}, {}", wire::format_frame(command.frame),
                    command.position, record::name_of(fate, vehicle::kFateNames), why));
  };
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Segment& plan = plan_of(segment);
  // A frame may be on the cable, whose line comes only at its end.
  note_idle(segment, at - can::worst_bits(8, true) * plan.bit_time());
  check_wait(segment, command);
  const bool had_room = tells_ && fate != Fate::written && had_its_chance(segment, command);
  // A whole batch is uncertain if fates have changed faster than reports can go.
  const Nanos batch_since = since - 2 * vehicle.hardware.report_interval();
  const bool is_owed =
      had_room && is_calm(segment, since) && (fate == Fate::dropped || !segment.errors.since(since));
  // A hand-over takes a report, and the heir's licence.
  const Nanos report = std::max(vehicle.deadline(vehicle.streams[plan.reports]), vehicle.report_gap(plan));
  const bool has_time_to_hand_over =
      plan.command_timeout > std::max(vehicle.bound.removal, plan.least_timeout()) + 6 * report;
  if ((is_owed && (fate == Fate::dropped || is_faultless(segment, batch_since))) ||
      (had_room && fate == Fate::dropped && has_time_to_hand_over && has_one_sound_gateway(segment, since)))
    fail(Promise::no_silent_failure, "command-lost", "though the segment was free and a gateway at work");
  if (command.overtaken && fate == Fate::written)
    fail(Promise::order, "command-order", "but came after a later one");

  // After one crash alone it must act once, whatever is told.
  const bool is_once =
      fate == Fate::written || (is_owed && fate == Fate::uncertain && most_writes(command.stream) == 2);
  Tally& tally = segment.tallies[key_of(command.frame)];
  tally.least += is_once ? 1 : 0;
  if (fate == Fate::dropped || (is_once && !mapping.repeat))
    tally.most -= most_writes(command.stream) - (is_once ? 1 : 0);
  tally.dropped += fate == Fate::dropped ? 1 : 0;
  if (tells_ && !command.given_up) figures_of(command.stream).fates[static_cast<std::size_t>(fate)] += 1;
  if (tally.acknowledged < tally.least) {
    tally.least = tally.acknowledged;
    fail(Promise::no_silent_failure, "command-lost", "but the segment has not carried it");
  }
  check_count(segment, command.frame, at);
  const auto newest = segment.set_points.find(command.frame.arbitration_key());
  if (newest != segment.set_points.end() && newest->second.position == command.position &&
      fate != Fate::written)
    segment.set_points.erase(newest);
}

void Gateways::check_count(Segment& segment, const can::Frame& frame, Nanos at) {
  Tally& tally = segment.tallies[key_of(frame)];
  if (tally.dropped == tally.commands && std::exchange(tally.acknowledged, 0) != 0 && tally.succeeded == 0) {
    blame(segment, Promise::agreement, "command-not-due", at,
          fmt::format("{} was acknowledged, though it is told to be dropped", wire::format_frame(frame)));
  }
  if (tally.succeeded <= tally.most) return;
  blame(segment, Promise::agreement, tally.most == 0 ? "command-not-due" : "command-repeated", at,
        fmt::format("{} was written {} times, where the log allows {}", wire::format_frame(frame),
                    tally.succeeded, tally.most));
  tally.succeeded = tally.most;
}

void Gateways::hear_command(Segment& segment, const record::SegmentLine& line) {
  const bool by_gateway = (line.senders & ~plan_of(segment).device_stations()) != 0;
  const auto tally = segment.tallies.find(key_of(line.frame));
  const bool may_be_forgotten =
      by_gateway && segment.forgotten_at != kNever &&
      (is_through_linux(context_->vehicle, line) ||
       segment.gateways[lowest(line.senders)].stalled_until >= segment.forgotten_at);
  if (tally != segment.tallies.end()) {
    ++tally->second.acknowledged;
    by_gateway ? check_write(segment, tally->second, line) : check_count(segment, line.frame, line.at);
  } else if (by_gateway && !may_be_forgotten) {
    blame(segment, Promise::agreement, "command-not-due", line.at,
          fmt::format("{} was written, which is no command of the log's", wire::format_frame(line.frame)));
  }
  const auto newest = segment.set_points.find(line.frame.arbitration_key());
  if (newest != segment.set_points.end() && by_gateway)
    newest->second.overwritten_at = newest->second.wanted == line.frame ? kNever : line.at;
}

void Gateways::check_write(Segment& segment, Tally& tally, const record::SegmentLine& line) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Segment& plan = plan_of(segment);
  const bool repeat = plan.mapping_of(tally.stream)->repeat;
  const auto fail = [&](Promise promise, const char* check, std::string_view why) {
    blame(segment, promise, check, line.at,
          fmt::format("{} was written {}", wire::format_frame(line.frame), why));
  };
  ++tally.succeeded;
  check_count(segment, line.frame, line.at);
  Crossings& figures = figures_of(tally.stream);
  ++figures.crossed;
  const auto command = std::ranges::find_if(
      segment.commands, [&](const Command& one) { return !one.sent() && one.frame == line.frame; });
  if (command != segment.commands.end()) {
    command->sent_at = line.at;
    figures.slowest = std::max(figures.slowest, line.at - command->given);
  }
  const NodeSet devices = plan.devices_of(*plan.mapping_of(tally.stream));
  tally.received += line.receivers == 0 || (line.receivers & devices) == devices ? 1 : 0;
  if (!tells_ && keeps_log_ && !repeat && tally.received > tally.commands)
    fail(Promise::agreement, "command-repeated", "a second time, and nobody was told");
  if (!tells_) return;

  if ((line.senders & tally.on_time_at) == 0)
    fail(Promise::agreement, "command-not-due", "by a gateway that had not delivered it on time");
  // Nothing stops a stalled gateway's controller, or Linux.
  const Nanos longest = vehicle.longest_command_wait(plan);
  const Nanos overdue = tally.given + longest + longest / 50 + plan.least_timeout() / 4;
  if (!repeat && !is_through_linux(vehicle, line) && line.at > overdue &&
      segment.gateways[lowest(line.senders)].stalled_until < tally.given)
    fail(Promise::agreement, "command-not-due", "after its time was up");
  const Nanos since = tally.given - longest;
  const bool is_undisturbed = is_calm(segment, since) && segment.crashed_at < since;
  if (repeat && tally.succeeded > tally.commands + tally.restored) {
    ++tally.restored;
    if (is_undisturbed && !segment.errors.since(since))
      fail(Promise::agreement, "command-repeated", "again, though no gateway had failed");
  }
  if (tally.commands > 1 || (repeat && tally.succeeded > 1)) return;
  const bool is_overtaken = tally.position < segment.newest_written;
  segment.newest_written = std::max(segment.newest_written, tally.position);
  // Until its fate is told, which may be that it is uncertain. A set point may be made up at a takeover.
  if (is_overtaken && command != segment.commands.end()) command->overtaken = !repeat || is_undisturbed;
}

void Gateways::judge_commands(Segment& segment, bool at_end) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const Nanos now = context_->situation.now();
  const Nanos longest = vehicle.longest_command_wait(plan_of(segment));
  const Nanos told = told_until(segment, at_end);
  if (segment.ended_at >= now) note_idle(segment, now - can::Waveform::kBits * plan_of(segment).bit_time());
  // Where no fates are told, it forgets a command after a while.
  const Nanos overdue = tells_   ? told - longest
                        : at_end ? kNever
                                 : now - longest - vehicle.hardware.deadline_recovery();
  for (; !segment.commands.empty() && segment.commands.front().given < overdue;
       segment.commands.pop_front()) {
    const Command& command = segment.commands.front();
    check_wait(segment, command);
    if (tells_) {
      blame(segment, Promise::no_silent_failure, "command-untold", command.given,
            fmt::format("the command at position {} has got no fate", command.position));
    }
  }
  for (auto& [key, newest] : segment.set_points) {
    const bool is_open = !segment.commands.empty() && segment.commands.front().position <= newest.position;
    if (is_open || newest.overwritten_at >= told - longest) continue;
    const Nanos at = std::exchange(newest.overwritten_at, kNever);
    const auto is_cut = [&](const Gateway& one) { return one.cut.since(at); };
    const auto stayed = [&](const Gateway& one) { return one.member_since < at && !one.going; };
    if (!segment.cable_fault.since(at) && std::ranges::none_of(segment.gateways, is_cut) &&
        !segment.errors.since(at) && std::ranges::any_of(segment.gateways, stayed)) {
      blame(segment, Promise::order, "command-stale", at,
            fmt::format("an older command overwrote {}, which was not written again",
                        wire::format_frame(newest.wanted)));
    }
  }
  if (segment.tallies.size() >= 2 * kTalliesRemembered) forget_tallies(segment);
}

// The newest of each stream stays, since it may be a set point that is written again.
void Gateways::forget_tallies(Segment& segment) {
  std::vector<record::Position> positions;
  std::map<StreamId, record::Position> newest;
  for (const auto& [key, tally] : segment.tallies) {
    positions.push_back(tally.position);
    newest[tally.stream] = std::max(newest[tally.stream], tally.position);
  }
  const auto oldest_kept = positions.end() - kTalliesRemembered;
  std::ranges::nth_element(positions, oldest_kept);
  const record::Position kept =
      std::min(*oldest_kept, segment.commands.empty() ? *oldest_kept : segment.commands.front().position);
  Nanos forgotten_at = kLongAgo;
  std::erase_if(segment.tallies, [&](const auto& one) {
    const bool goes = one.second.position < std::min(kept, newest[one.second.stream]);
    forgotten_at = goes ? std::max(forgotten_at, one.second.given) : forgotten_at;
    return goes;
  });
  if (forgotten_at != kLongAgo) segment.forgotten_at = forgotten_at;
}

}  // namespace kestrel::verify
