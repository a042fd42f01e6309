// From a device to the group: the frames of a device that keeps its pace cross once each, in order, as soon
// as they may.
#include <ranges>

#include "verify/gateways.hpp"

namespace kestrel::verify {
namespace {

constexpr std::size_t kMostUnderWay = 1024;
constexpr std::size_t kMostSent = 4096;
// A claim takes one removal time, or two beside a babbler, and its rounds end only at beats.
constexpr int kRemovalTimesToClaim = 4;

}  // namespace

void Gateways::hear(Post& post, const vehicle::Mapping& mapping, const record::SegmentLine& line) {
  Lane& lane = lane_of(post, mapping);
  if (line.since == line.at) lane.lately.push_back({.data = line.frame.data, .at = line.at});
  if (lane.lately.size() > kMostRemembered) lane.lately.pop_front();
  // A real gateway dates the frames of a stall just after it.
  const bool stalled = line.at <= post.stalled_until + (line.since == line.at ? slack({}) : Nanos{0});
  // The queue of a stalled gateway may overflow, so it is not known which frame it saw last.
  const bool may_be_known = std::exchange(lane.unsure, stalled) && !mapping.counter.empty();
  const bool repeated = std::exchange(lane.previous, line.frame.data) == line.frame.data &&
                        !mapping.counter.empty() && !may_be_known;
  if (stalled) {
    for (Lane& each : post.lanes) each.owed_since = kNever;
  }
  if (repeated) return;
  if (!stalled && !may_be_known) lane.owed_since = std::min(lane.owed_since, line.at);
  if (!stalled && !lane.fresh.empty()) lane.fresh.back().overtaken_at = line.at;
  // The first few may be all that a stalled gateway's controller has kept.
  const int first_few = context_->vehicle.hardware.rx_queue + context_->vehicle.waiting_readings(mapping);
  if (lane.fresh.size() > first_few + kMostRemembered) lane.fresh.erase(lane.fresh.begin() + first_few);
  Heard heard{.data = line.frame.data, .queued = line.since, .at = line.at};
  note_pace(post, mapping, heard, stalled);
  if (may_be_known) heard.turn = kNever;
  lane.fresh.push_back(heard);
}

// Gives the frame its turn. Those before it may be left out if it has come before theirs, or there is no
// room.
void Gateways::note_pace(Post& post, const vehicle::Mapping& mapping, Heard& heard, bool stalled) {
  Lane& lane = lane_of(post, mapping);
  const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
  const Nanos gap = stream.min_gap.value_or(stream.period);
  // A real gateway dates a frame by when it read it, which after a stall says nothing of the device's pace.
  const bool real = heard.queued == heard.at;
  const bool dated = !real || heard.at > std::max(post.stalled_until, post.held_until) + slack({});
  const bool keeps_pace = dated && lane.next_turn - gap + (real ? slack({}) : kSameInstant) < heard.at;
  if (!keeps_pace || std::ssize(lane.fresh) >= context_->vehicle.waiting_readings(mapping)) {
    for (Heard& earlier : lane.fresh) earlier.turn = kNever;
  }
  heard.turn = keeps_pace ? std::max(heard.at, lane.next_turn) : kNever;
  lane.next_turn = std::min(heard.turn + gap, kNever);
  if (stalled && post.stalled_frames > context_->vehicle.hardware.rx_queue) heard.turn = kNever;
}

void Gateways::excuse(Lane& lane) {
  lane.owed_since = kNever;
  for (Heard& heard : lane.fresh) heard.turn = kNever;
}

// What a standby heard after that reading's frame has yet to cross, if it can tell which frame that was.
void Gateways::take_reading(Post& post, const vehicle::Mapping& mapping, const record::HistoryEntry& entry,
                            Nanos at) {
  Lane& lane = lane_of(post, mapping);
  const NodeId sender = context_->vehicle.streams[entry.stream].sender;
  const bool again = std::exchange(lane.delivered, entry.data) == entry.data;
  lane.delivered_at = at;
  follow_claim(post, sender, at);
  if (sender == post.node || post.active_since != kNever) return;
  const auto frame = std::ranges::find(lane.fresh, entry.data, &Heard::data);
  const bool plain = !again && std::ranges::count(lane.fresh, entry.data, &Heard::data) == 1 &&
                     lane.fresh.end() - frame <= context_->vehicle.waiting_readings(mapping);
  if (frame != lane.fresh.end()) lane.fresh.erase(lane.fresh.begin(), frame + 1);
  if (!plain || lane.fresh.empty()) excuse(lane);
  if (lane.owed_since != kNever) lane.owed_since = std::max(lane.owed_since, lane.fresh.front().at);
  if (lane.next_turn == kNever && lane.fresh.empty()) {
    const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
    lane.next_turn = at + stream.min_gap.value_or(stream.period);
  }
}

// The active gateway has passed on nothing for as long as a failed one stays in the view.
bool Gateways::may_claim(const Post& post, const Heard& heard, Nanos at) const {
  const Nanos removal = context_->vehicle_at(at).bound.removal;
  const Nanos served_at = std::ranges::max(post.lanes | std::views::transform(&Lane::delivered_at));
  return post.member && at >= std::max(heard.at, served_at) + removal - std::min(slack(removal), removal / 2);
}

void Gateways::check_submit(Post& post, const vehicle::Mapping& mapping, const record::Event& submit) {
  const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
  Lane& lane = lane_of(post, mapping);
  const auto fail = [&](const char* check, std::string_view why) {
    blame(post, Promise::agreement, check, submit.at,
          fmt::format("submitted a reading of {} {}", stream.name, why));
  };
  const Nanos gap = stream.min_gap.value_or(stream.period);
  const auto heard = std::ranges::find(lane.fresh, submit.data, &Heard::data);
  if (post.active_since == kNever &&
      (heard == lane.fresh.end() ||
       (heard->at > post.relieved_at && !may_claim(post, lane.fresh.front(), submit.at))))
    fail("reading-from-standby", "while it was not active");
  // Up to 0.6.0 the gap was in vehicle time, which may leap while the gateway or the group recovers.
  const Situation& situation = context_->situation;
  const Nanos calm_from =
      std::max(lane.submitted_at - context_->vehicle.hardware.deadline_recovery(), Nanos{1});
  if (!cables_[post.segment].ended && !post.leaving && submit.at < lane.submitted_at + gap - slack(gap) &&
      situation.timely(lane.submitted_at, submit.at) &&
      contains(situation.timeline().throughout(calm_from, submit.at).members(), post.node))
    fail("reading-too-soon", "within min_gap_ms of the last");
  if (heard != lane.fresh.end()) {
    std::deque<Heard>& under_way = under_way_[submit.stream];
    if (under_way.size() == kMostUnderWay) under_way.pop_front();
    if (submit.n == 0) under_way.clear();  // of an earlier life
    under_way.push_back({.data = heard->data,
                         .queued = heard->queued,
                         .at = heard->at,
                         .n = submit.n,
                         .submitted_at = submit.at});
    if (heard->overtaken_at + kSameInstant <= submit.at && is_too_fast(post, lane, gap) &&
        std::ranges::count(lane.fresh, submit.data, &Heard::data) == 1)
      fail("reading-not-heard", "that was not the newest frame of a device that sends too fast");
    check_against_device(post, mapping, *heard, submit.at);
    lane.passed_at = heard->at;
    if (heard != lane.fresh.begin()) lane.next_turn = kNever;
    lane.fresh.erase(lane.fresh.begin(), heard + 1);
    if (lane.next_turn == kNever && lane.fresh.empty()) lane.next_turn = submit.at + gap;
  } else if (submit.data == lane.submitted || submit.data == lane.delivered) {
    fail("reading-repeated", "that had been passed on already");
  } else {
    fail("reading-not-heard", "that was no frame that it had yet to pass on");
  }
  lane.submitted = submit.data;
  cables_[post.segment].served_at = lane.submitted_at = submit.at;
  lane.behind_since = lane.fresh.empty() ? kNever : std::min(lane.behind_since, submit.at);
  if (std::ranges::count(lane.fresh, submit.data, &Heard::data) != 0) excuse(lane);
  const auto owed = std::ranges::find_if(lane.fresh, [](const Heard& one) { return one.turn != kNever; });
  lane.owed_since = owed == lane.fresh.end() ? kNever : owed->at;
}

// Two frames have come within one gap of the last that it passed on, so the first of them had no turn.
bool Gateways::is_too_fast(const Post& post, const Lane& lane, Nanos gap) const {
  return lane.fresh.size() > 1 && lane.fresh[1].at < lane.passed_at + gap - slack(gap) &&
         lane.passed_at > std::max({post.stalled_until, post.held_until, post.active_since}) + slack({});
}

// These two know nothing of how a gateway keeps its gaps, or of what a standby remembers.
void Gateways::check_against_device(Post& post, const vehicle::Mapping& mapping, const Heard& heard,
                                    Nanos at) {
  const std::string& name = context_->vehicle.streams[mapping.stream].name;
  Lane& lane = lane_of(post, mapping);
  const Nanos patience = context_->vehicle.hardware.deadline_recovery();
  const Nanos held_until = std::max({post.stalled_until, post.held_until, post.active_since}) + slack({});
  const bool may_skip = post.leaving || cables_[post.segment].ended ||
                        at >= lane.behind_since + patience - slack(patience) ||
                        (is_of_0_6(at) && lane.fresh.front().at <= held_until);
  const Heard& first_due = *std::ranges::find_if(lane.fresh, [&](const Heard& one) {
    return &one == &heard || (one.turn != kNever && one.data != lane.submitted);
  });
  if (!may_skip && &first_due != &heard) {
    blame(post, Promise::no_silent_failure, "reading-lost", first_due.at,
          fmt::format("dropped a reading of {}, though the device kept its pace", name));
  }

  const auto crossed = delivered_through_.find(mapping.stream);
  // For real gateways, see check_passed_once.
  if (!post.alone || !contains(context_->situation.view(), post.node) ||
      crossed == delivered_through_.end() || heard.queued == heard.at)
    return;
  const auto is_newer = [&](const Heard& one) {
    return one.data == heard.data && one.at > crossed->second.at;
  };
  // Nobody can tell equal frames apart, so it may stand for one that has not crossed.
  if (std::ranges::none_of(lane.fresh, is_newer) &&
      std::ranges::count(sent_[mapping.stream], heard.data) == 0) {
    blame(post, Promise::agreement, "reading-repeated", at,
          fmt::format("submitted a reading of {} that was no newer than one already delivered", name));
  }
}

void Gateways::note_sent(StreamId stream, const can::Bytes& data) {
  std::deque<can::Bytes>& sent = sent_[stream];
  sent.push_back(data);
  if (sent.size() > kMostSent) sent.pop_front();
}

// Whichever gateway passed it on, it is a later frame of the device's than the reading before it.
void Gateways::check_sequence(const record::HistoryEntry& entry, Nanos at) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Mapping& mapping = *vehicle.mapping_of(entry.stream);
  std::deque<can::Bytes>& sent = sent_[mapping.stream];
  const auto frame = std::ranges::find(sent, entry.data);
  if (frame != sent.end()) return void(sent.erase(sent.begin(), frame + 1));
  if (sent.size() == kMostSent || is_of_0_6(at)) return;
  for (const Post& post : posts_) {
    if (post.segment != mapping.segment || post.node != vehicle.streams[entry.stream].sender) continue;
    blame(post, Promise::agreement, "reading-repeated", at,
          fmt::format("passed on a reading of {} that was no newer than the one before it",
                      vehicle.streams[mapping.stream].name));
  }
}

void Gateways::check_claims(Post& post, Nanos now) {
  if (!post.member || post.leaving) return;
  const Situation& situation = context_->situation;
  for (const vehicle::Mapping& mapping : segment_of(post).mappings) {
    Lane& lane = lane_of(post, mapping);
    if (lane.owed_since == kNever) continue;
    const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
    const Nanos gap = stream.min_gap.value_or(stream.period);
    const Nanos due = std::max({lane.owed_since, std::max(lane.delivered_at, lane.submitted_at) + gap,
                                cables_[post.segment].served_at, post.stalled_until, post.held_until});
    const Nanos limit = due + kRemovalTimesToClaim * context_->vehicle.bound.removal + slack(gap);
    if (now <= limit || now <= limit + may_queue(post, mapping.stream, now)) continue;
    if (!situation.timely(due, now) ||
        !contains(situation.timeline().throughout(due, now).members(), post.node) || is_of_0_6(now))
      continue;
    blame(post, Promise::no_silent_failure, "reading-lost", due,
          fmt::format("did not take over, though nobody passed on the reading of {} that it heard at {}",
                      stream.name, millis(lane.owed_since)));
    lane.owed_since = kNever;
  }
}

void Gateways::check_owed_readings(Post& post, Nanos now) {
  if (post.active_since == kNever || (post.leaving && !contains(context_->situation.view(), post.node)))
    return;
  // A leaver pauses for its outcomes, and then for its removal.
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const Nanos pause = post.leaving ? vehicle.hardware.deadline_recovery() : Nanos{0};
  for (const vehicle::Mapping& mapping : segment_of(post).mappings) {
    Lane& lane = lane_of(post, mapping);
    if (lane.owed_since == kNever) continue;
    const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
    const Nanos gap = stream.min_gap.value_or(stream.period);
    const Nanos due = std::max({lane.owed_since, post.active_since, lane.submitted_at + gap,
                                post.stalled_until, post.held_until, post.yielded_until});
    if (now <= due + pause + slack(gap)) continue;
    blame(post, Promise::no_silent_failure, "reading-lost", due,
          fmt::format("did not submit the reading of {} that it heard at {}", stream.name,
                      millis(lane.owed_since)));
    lane.owed_since = kNever;
  }
}

// A real gateway dates a frame by when it read it. Two have one frame if they read those bytes at nearly the
// same time, and neither heard them twice.
void Gateways::check_passed_once(StreamId via, const Heard& heard, Nanos at) {
  const vehicle::Vehicle& vehicle = context_->vehicle;
  const vehicle::Mapping& mapping = *vehicle.mapping_of(via);
  const vehicle::Stream& stream = vehicle.streams[mapping.stream];
  const Nanos near = vehicle.bound.removal / 8;
  const auto heard_once = [&](Post& post) {
    return post.segment != mapping.segment ||
           std::ranges::count_if(lane_of(post, mapping).lately, [&](const Heard& one) {
             return one.data == heard.data && abs(one.at - heard.at) < 3 * near;
           }) == 1;
  };
  const auto is_same = [&](const Heard& one) {
    return one.data == heard.data && abs(one.at - heard.at) < near;
  };
  for (Post& post : posts_) {
    if (post.segment != mapping.segment) continue;
    std::deque<Heard>& crossed = lane_of(post, mapping).crossed;
    if (post.node == vehicle.streams[via].sender) {
      crossed.push_back(heard);
      if (crossed.size() > kMostRemembered) crossed.pop_front();
    } else if (std::ranges::any_of(crossed, is_same) && std::ranges::all_of(posts_, heard_once)) {
      blame(post, Promise::agreement, "reading-repeated", at,
            fmt::format("passed on a reading of {} that the other gateway passed on too", stream.name));
    }
  }
}

void Gateways::time_reading(const record::HistoryEntry& entry, Nanos at) {
  Crossings& figures = figures_of(context_->vehicle.original(entry.stream));
  ++figures.crossed;
  std::deque<Heard>& under_way = under_way_[entry.stream];
  const auto heard = std::ranges::find(under_way, entry.data, &Heard::data);
  if (heard == under_way.end()) return;
  figures.slowest = std::max(figures.slowest, at - heard->queued);
  if (heard->queued == heard->at) check_passed_once(entry.stream, *heard, at);
  Heard& newest = delivered_through_[context_->vehicle.original(entry.stream)];
  if (heard->at >= newest.at) newest = *heard;
  under_way.erase(under_way.begin(), heard + 1);
}

}  // namespace kestrel::verify
