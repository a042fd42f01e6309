// From a device to the group: the delivered readings are a subsequence of the segment's frames, and programs
// are told of those that are missing.
#include <ranges>

#include "verify/gateways.hpp"

namespace kestrel::verify {
namespace {

constexpr std::size_t kMostPending = 2 * vehicle::kMostWaitingReadings;
constexpr std::size_t kMostPassed = 256;
constexpr int kSlowestGain = 40;  // one part in so many: a gateway that catches up more slowly may skip

Nanos gap_of(const vehicle::Stream& stream) { return stream.min_gap.value_or(stream.period); }

}  // namespace

void Gateways::hear_reading(Segment& segment, const vehicle::Mapping& mapping,
                            const record::SegmentLine& line) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  Readings& readings = segment.readings[mapping.stream];
  // Each gateway on a flatsat records the frames that it hears itself, as it reads them.
  const bool is_real = line.senders == 0 && line.since == line.at;
  Frame frame{line.frame.data, line.since, line.at, line.receivers, 0, line.senders != 0};
  for (NodeId station = 0; station < segment.gateways.size(); ++station) {
    Gateway& gateway = segment.gateways[station];
    if (!contains(line.receivers, station) || line.at >= segment.ended_at) continue;
    const bool stalled = line.at <= gateway.stalled_until + (is_real ? slack({}) : Nanos{0});
    gateway.stalled_frames = stalled ? gateway.stalled_frames + 1 : 0;
    if (!stalled || (!is_real && gateway.stalled_frames <= vehicle.hardware.rx_queue / 2))
      frame.witnesses |= only(station);
  }
  readings.countable += 2;
  // Only a babbler goes on after the end.
  if (frame.sent && frame.queued <= segment.ended_at) ++figures_of(mapping.stream).offered;

  // It is no new frame if it is another station's line of the same, or a retransmission with a counter.
  const Nanos near = is_real ? vehicle.bound.removal / 8 : Nanos{0};
  const Nanos gap = gap_of(vehicle.streams[mapping.stream]);
  Frame* same = nullptr;
  bool is_newest = true;
  for (std::deque<Frame>* frames : {&readings.pending, &readings.passed}) {
    for (Frame& one : std::views::reverse(*frames)) {
      const bool is_alike =
          std::exchange(is_newest, false) && !mapping.counter.empty() && one.data == frame.data;
      frame.came_round |=
          is_alike && one.sent && frame.queued > one.at && line.at >= one.at + gap + slack(gap);
      const bool is_repeat = is_alike && !frame.came_round;
      if (!is_repeat && one.at < line.at - near) break;
      if (one.data == frame.data && (is_repeat || (one.heard_by & frame.heard_by) == 0)) same = &one;
    }
  }
  if (same != nullptr) {
    same->heard_by |= frame.heard_by;
    same->witnesses |= frame.witnesses;
    same->sent |= frame.sent;
    return;
  }
  if (is_real && frame.witnesses != 0) ++figures_of(mapping.stream).offered;

  if (line.at < readings.turn + (is_real ? slack({}) : 2 * vehicle.hardware.jitter))
    readings.too_fast_at = line.at;
  if (line.at < readings.turn + gap + gap / kSlowestGain) readings.no_room_at = line.at;
  if (line.at >= readings.turn) readings.turn = std::max(line.at, readings.turn + gap);
  if (readings.pending.empty()) readings.emptied_at = line.at;
  if (readings.pending.size() == kMostPending) {
    readings.pending.pop_front();
    readings.overflowed = true;
  }
  readings.pending.push_back(frame);
}

// Whatever a device does, the main buses are unharmed.
void Gateways::check_pace(Segment& segment, NodeId station, const record::Event& submit) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Mapping* mapping = plan_of(segment).mapping_of(vehicle.original(submit.stream));
  if (mapping == nullptr || mapping->command) return;
  const vehicle::Stream& stream = vehicle.streams[mapping->stream];
  const Nanos last = std::exchange(segment.readings[mapping->stream].submitted_at.at(station), submit.at);
  const Gateway& gateway = segment.gateways[station];
  Readings& readings = segment.readings[mapping->stream];
  const auto newest_first = std::views::reverse(readings.pending);
  const auto frame = std::ranges::find(newest_first, submit.data, &Frame::data);
  const Nanos since = readings.prompt_at - gap_of(stream) - vehicle.bound.removal;
  const bool is_known = std::ranges::count(readings.pending, submit.data, &Frame::data) == 1;
  if (is_known && submit.at <= frame->at + slack({})) readings.prompt_at = submit.at;
  if (is_known && submit.at > frame->at + gap_of(stream) + 2 * slack(gap_of(stream)) && tells_ &&
      is_faultless(segment, since) && segment.refused_at < since &&
      std::ranges::none_of(segment.gateways, &Gateway::going)) {
    blame(segment, Promise::no_silent_failure, "reading-held", frame->at,
          fmt::format("a reading of {} was submitted only at {}", stream.name, millis(submit.at)));
  }
  // Of a device that sends too fast, a gateway that nothing has held up submits the newest frame.
  const auto is_newer = [&](const Frame& one) {
    return contains(one.witnesses, station) && one.at + slack({}) <= submit.at;
  };
  if (is_known && tells_ && readings.too_fast_at >= frame->at &&
      std::any_of(newest_first.begin(), frame, is_newer) && is_calm(segment, since) &&
      std::max(segment.crashed_at, segment.refused_at) < since &&
      std::ranges::none_of(segment.gateways, &Gateway::going)) {
    blame(segment, Promise::agreement, "reading-not-heard", submit.at,
          fmt::format("{} submitted a reading of {} that was not the newest frame",
                      context_->name(submit.node), stream.name));
  }
  if (submit.at >= last + gap_of(stream) - slack(gap_of(stream)) || gateway.member_since > last ||
      gateway.going || submit.at >= segment.ended_at || gateway.stalled_until + slack({}) >= last)
    return;
  blame(segment, Promise::agreement, "reading-too-soon", submit.at,
        fmt::format("{} submitted a reading of {} within min_gap_ms of the last", context_->name(submit.node),
                    stream.name));
}

// The earliest that its next reading can have had its *turn*. A gateway's turns are at least min_gap apart.
// It passes on no frame from before it joined, or from before the other's last reading.
Nanos Gateways::least_turn(const Segment& segment, StreamId stream, NodeId station) const {
  const Readings& readings = segment.readings.at(stream);
  const Gateway& gateway = segment.gateways[station];
  const Nanos gap = gap_of(context_->vehicle.streams[stream]);
  const bool goes_on = readings.last_station == station && gateway.member_since <= readings.last_turn;
  const bool knows_joining = gateway.member_since != kNever && gateway.stalled_until < gateway.member_since;
  return std::max(readings.last_turn + (goes_on ? gap - (slack(gap) - slack({})) : Nanos{0}),
                  knows_joining ? gateway.member_since : kLongAgo);
}

// The oldest pending frame with those bytes that the gateway can have kept, which is only the last before
// each turn. A babble may hold the same bytes many times.
std::deque<Gateways::Frame>::iterator Gateways::frame_of(Segment& segment, StreamId stream, NodeId station,
                                                         const can::Bytes& data) {
  Readings& readings = segment.readings[stream];
  std::deque<Frame>& pending = readings.pending;
  const Nanos turn = least_turn(segment, stream, station);
  // After an outage, one with a counter that has come round may lie behind one that this gateway missed.
  const bool has_counter = !context_->vehicle.mapping_of(stream)->counter.empty();
  const auto heard = std::ranges::find_if(pending, [&](const Frame& one) {
    return one.data == data && (!has_counter || contains(one.heard_by, station));
  });
  const auto oldest = heard != pending.end() ? heard : std::ranges::find(pending, data, &Frame::data);
  auto frame = oldest;
  for (; frame != pending.end(); frame = std::ranges::find(frame + 1, pending.end(), data, &Frame::data)) {
    const auto next = frame + 1;
    if (next == pending.end() || !contains(next->witnesses, station) || next->at + slack({}) >= turn) break;
  }
  readings.last_station = station;
  readings.last_turn = frame == pending.end() ? kLongAgo : std::max(frame->at, turn);
  return frame == pending.end() ? oldest : frame;
}

void Gateways::take_reading(Segment& segment, const record::HistoryEntry& entry, Nanos at, bool is_newest) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const StreamId stream = vehicle.original(entry.stream);
  const NodeId sender = vehicle.streams[entry.stream].sender;
  Readings& readings = segment.readings[stream];
  Crossings& figures = figures_of(stream);
  ++figures.crossed;
  readings.countable = std::max<std::int64_t>(readings.countable - 2, 0);
  readings.delivered_at = at;
  // Only a node that had stalled has this position, and later ones have been judged.
  const auto skipped = std::ranges::find(readings.skipped, entry.data, &Frame::data);
  if (!is_newest && skipped != readings.skipped.end()) return void(readings.skipped.erase(skipped));
  const auto fail = [&](const char* check, std::string_view why) {
    if (readings.overflowed) return;
    blame(segment, Promise::agreement, check, at,
          fmt::format("{} passed on a reading of {} {}", context_->name(sender), vehicle.streams[stream].name,
                      why));
  };
  const NodeId station = plan_of(segment).station_of(sender).value();
  const auto was_heard = [&](const Frame& one) {
    return one.data == entry.data && contains(one.heard_by, station);
  };
  const auto frame = frame_of(segment, stream, station, entry.data);
  if (std::ranges::none_of(readings.pending, was_heard) && std::ranges::none_of(readings.passed, was_heard) &&
      std::ranges::none_of(readings.skipped, was_heard)) {
    fail("reading-not-heard", "that it had not heard");
  } else if (frame == readings.pending.end() ||
             (frame->came_round && frame == readings.pending.begin() && !readings.passed.empty() &&
              readings.passed.back().data == entry.data)) {
    fail("reading-repeated", "that was no newer than the one before it");
  }
  if (frame == readings.pending.end()) return;
  figures.slowest = std::max(figures.slowest, at - frame->queued);
  for (Frame& one : std::ranges::subrange(readings.pending.begin(), frame)) {
    one.has_twin = has_twin(readings, stream, one);
    if (!one.judged) readings.skipped.push_back(one);
  }
  readings.passed.push_back(*frame);
  if (readings.passed.size() > kMostPassed) readings.passed.pop_front();
  readings.pending.erase(readings.pending.begin(), frame + 1);
  readings.overflowed &= !readings.pending.empty();
}

bool Gateways::has_twin(const Readings& readings, StreamId stream, const Frame& frame) const {
  const std::ptrdiff_t lately = context_->vehicle.mapping_of(stream)->counter.empty() ? kMostPassed : 2;
  return std::ranges::count(readings.passed | std::views::reverse | std::views::take(lately), frame.data,
                            &Frame::data) != 0;
}

// A gateway must estimate what no member's software has seen: if it stalls with no other there to hear, or if
// it has been out of the group and the other cannot tell it what the log has of that time.
void Gateways::note_unknowable(Segment& segment, Nanos now) const {
  const Nanos lately = now - context_->vehicle.hardware.deadline_recovery();
  const auto has_stalled = [&](const Gateway& one) { return one.stalled_until >= lately; };
  const auto is_member = [&](const Gateway& one) { return one.member_since <= now; };
  const auto is_witness = [&](const Gateway& one) {
    return one.member_since < lately && !has_stalled(one) && !one.cut.since(lately) && !one.going;
  };
  const std::vector<Gateway>& gateways = segment.gateways;
  const bool is_watched = std::ranges::any_of(gateways, is_witness) && !segment.cable_fault.since(lately) &&
                          !segment.errors.since(lately);
  if (std::ranges::none_of(gateways, is_member))
    segment.unserved_since = std::min(segment.unserved_since, now);
  if (std::ranges::all_of(gateways, is_member)) segment.unserved_since = kNever;
  const bool lacks_word = segment.unserved_since != kNever &&
                          (now > segment.unserved_since + 3 * context_->vehicle.hardware.report_interval() ||
                           now >= segment.ended_at);
  const bool has_forgotten = segment.unserved_since != kNever && segment.crashed_at != kLongAgo;
  const auto is_unanswered = [&](const Gateway& one) {
    return one.asked_at != kNever && segment.absence_at >= lately;
  };
  const bool lacks_answer =
      std::ranges::any_of(gateways, is_unanswered) && !std::ranges::all_of(gateways, is_member);
  if (lacks_word || lacks_answer || has_forgotten ||
      (!is_watched && std::ranges::any_of(gateways, has_stalled)))
    segment.unknowable_at = now;
}

void Gateways::take_gap(Segment& segment, StreamId stream, std::uint32_t count, Nanos at) {
  Readings& readings = segment.readings[stream];
  readings.gaps.emplace_back(at, count);
  figures_of(stream).in_gaps += count;
  readings.countable -= count;
  const Nanos since = at - 4 * context_->vehicle.hardware.deadline_recovery();
  const Nanos lately = std::min(since, segment.silenced_at - (at - since));
  // Gateways that are giving up frames, and hold different ones, each count some that the other passes on.
  const bool is_deaf =
      segment.cable_fault.since(lately) || segment.errors.since(lately) ||
      std::ranges::any_of(segment.gateways, [&](const Gateway& one) { return one.cut.since(lately); });
  const bool may_differ = readings.too_fast_at >= lately || (is_deaf && segment.refused_at >= lately);
  const bool is_known = (segment.unknowable_at < lately && !may_differ) ||
                        (is_calm(segment, since) && segment.crashed_at < since);
  if (readings.countable < 0 && is_known) {
    blame(segment, Promise::agreement, "gap-not-due", at,
          fmt::format("a gap of {} counts {} frames, which is more than were lost",
                      context_->vehicle.streams[stream].name, count));
  }
  readings.countable = std::max<std::int64_t>(readings.countable, 0);
}

void Gateways::judge_readings(Segment& segment, bool at_end) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const Nanos told = told_until(segment, at_end);
  for (auto& [stream, readings] : segment.readings) {
    // The standby may wait for the end of a device's haste, and for the reader's count of that.
    const Nanos until =
        told - 2 * vehicle.deadline(vehicle.streams[stream]) - gap_of(vehicle.streams[stream]);
    for (; !readings.skipped.empty(); readings.skipped.pop_front()) {
      if (readings.skipped.front().at < until) {
        judge_loss(segment, stream, readings.skipped.front(), false);
      } else if (tells_ && readings.skipped.size() <= kMostPending) {
        break;
      }
    }
    judge_debts(segment, stream, until);
    // Those wait their turn for as long as readings are delivered.
    if (readings.delivered_at >= until || !readings.skipped.empty()) continue;
    for (Frame& frame : readings.pending) {
      if (frame.at >= until) break;
      if (!std::exchange(frame.judged, true)) judge_loss(segment, stream, frame, true);
    }
    if (readings.pending.empty()) spend_gaps_before(readings, kNever);
  }
}

void Gateways::judge_loss(Segment& segment, StreamId stream, const Frame& frame, bool is_stuck) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  Readings& readings = segment.readings[stream];
  const auto fail = [&](std::string_view why) {
    blame(segment, Promise::no_silent_failure, "reading-lost", frame.at,
          fmt::format("the frame of {} at {} was not delivered, {}", vehicle.streams[stream].name,
                      millis(frame.at), why));
  };
  bool is_witnessed = false;
  for (NodeId station = 0; const Gateway& gateway : segment.gateways)
    is_witnessed |= contains(frame.witnesses, station++) && gateway.member_since < frame.at && !gateway.going;
  const std::optional<NodeId> debtor = is_witnessed ? std::nullopt : debtor_of(segment, stream, frame);
  if (!is_witnessed && !debtor) return;

  const bool is_twin = std::exchange(readings.last_lost, frame.data) == frame.data || frame.has_twin ||
                       has_twin(readings, stream, frame);
  if (debtor) {
    Debt& debt = readings.debts.at(*debtor);
    if (!is_twin) debt = {debt.frames + 1, debt.frames == 0 ? frame.at : debt.oldest, frame.at};
    return;
  }
  const Nanos since = (is_twin ? std::min(frame.at, readings.emptied_at) : frame.at) -
                      4 * vehicle.hardware.deadline_recovery();
  const bool has_crashed = segment.crashed_at >= since;
  if (frame.sent && !frame.came_round && is_calm(segment, since) && !segment.errors.since(since) &&
      readings.too_fast_at < since && segment.refused_at < since &&
      !(has_crashed && (is_twin || readings.no_room_at >= since)))
    return fail("though the device kept its pace and a gateway was at work");
  if (is_twin && !frame.came_round) return;
  if (is_stuck && !frame.came_round && has_one_sound_gateway(segment, since) && segment.refused_at < since)
    return fail("nor any later one, though a gateway heard them");
  spend_gaps_before(readings, frame.at);
  readings.gaps.empty() ? fail("and no gap was told") : void(--readings.gaps.front().second);
}

// A gateway that has lived on, and whose software heard that frame. Or one that stayed a member while its
// controller lost the frame, unless the device was too fast for an estimate.
std::optional<NodeId> Gateways::debtor_of(const Segment& segment, StreamId stream, const Frame& frame) const {
  const bool can_guess = frame.sent && segment.readings.at(stream).too_fast_at <
                                           frame.at - context_->vehicle.hardware.report_interval();
  for (NodeId station = 0; station < segment.gateways.size() && tells_; ++station) {
    const Gateway& gateway = segment.gateways[station];
    if (gateway.going || !contains(frame.heard_by, station) || frame.at >= segment.ended_at) continue;
    if (contains(frame.witnesses, station) ? gateway.first_joined < frame.at
                                           : can_guess && gateway.member_since < frame.at)
      return station;
  }
  return std::nullopt;
}

// No frame that is yet to be judged can be in those gaps, so what is left of them pays the debts.
void Gateways::spend_gaps_before(Readings& readings, Nanos at) {
  for (; !readings.gaps.empty(); readings.gaps.pop_front()) {
    auto& [told_at, count] = readings.gaps.front();
    if (told_at >= at && count != 0) return;
    for (Debt& debt : readings.debts) {
      const auto paid = told_at < debt.oldest ? 0 : std::min<std::int64_t>(debt.frames, count);
      debt.frames -= paid;
      count -= paid;
    }
  }
}

// A gateway first waits for the other's word, and so gets twice the time.
void Gateways::judge_debts(Segment& segment, StreamId stream, Nanos until) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  Readings& readings = segment.readings[stream];
  for (std::size_t station = 0; const Gateway& gateway : segment.gateways) {
    Debt& debt = readings.debts.at(station++);
    if (gateway.going || gateway.first_joined > debt.oldest) debt = {};
    if (debt.frames == 0 || gateway.member_since >= segment.ended_at ||
        std::max({debt.newest, gateway.member_since, segment.absence_at}) >=
            until - 6 * vehicle.hardware.report_interval())
      continue;
    for (const auto& [told_at, count] : readings.gaps) debt.frames -= told_at < debt.oldest ? 0 : count;
    if (debt.frames > 0) {
      blame(segment, Promise::no_silent_failure, "reading-lost", debt.oldest,
            fmt::format(
                "{} frames of {} from {} on were not delivered, and no gap was told, though {} heard them",
                debt.frames, vehicle.streams[stream].name, millis(debt.oldest),
                context_->name(plan_of(segment).gateways[station - 1])));
    }
    debt = {};
  }
}

}  // namespace kestrel::verify
