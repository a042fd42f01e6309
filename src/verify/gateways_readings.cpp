// From a device to the group: a gateway submits the newest frame that it has heard, once, as soon as it may.
#include "verify/gateways.hpp"

namespace kestrel::verify {
namespace {

constexpr std::size_t kMostUnderWay = 1024;
constexpr std::size_t kMostRemembered = 256;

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
  if (!stalled) {
    std::erase_if(lane.fresh, [](const Heard& heard) { return heard.overtaken_at != kNever; });
    for (Heard& heard : lane.fresh) heard.overtaken_at = line.at;
    if (!may_be_known) lane.owed_since = std::min(lane.owed_since, line.at);
  }
  if (std::ssize(lane.fresh) > 2 * std::ptrdiff_t{context_->vehicle.hardware.rx_queue} + 2)
    lane.fresh.pop_back();
  const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
  const Nanos gap = stream.min_gap.value_or(stream.period);
  const bool keeps_pace = lane.next_turn - gap + kSameInstant < line.at;
  const Nanos turn = keeps_pace ? std::max(line.at, lane.next_turn) : kNever;
  lane.next_turn = std::min(turn + gap, kNever);
  lane.fresh.push_back({.data = line.frame.data, .queued = line.since, .at = line.at, .turn = turn});
}

// What a standby heard after that reading's submit has yet to cross.
void Gateways::take_reading(Post& post, const vehicle::Mapping& mapping, const can::Bytes& data) {
  Lane& lane = lane_of(post, mapping);
  lane.delivered = data;
  if (post.active_since != kNever || lane.fresh.empty()) return;
  const Heard& newest = lane.fresh.back();
  const Heard& crossed = delivered_through_[mapping.stream];
  if (newest.data == data || crossed.data != data || newest.at <= crossed.submitted_at + kSameInstant)
    lane.owed_since = kNever;
}

void Gateways::forget_heard_before(const Post& post, Lane& lane, Nanos at) {
  lane.owed_since = kNever;
  if (at > post.stalled_until)
    std::erase_if(lane.fresh, [&](const Heard& heard) { return heard.at + kSameInstant <= at; });
}

void Gateways::check_submit(Post& post, const vehicle::Mapping& mapping, const record::Event& submit) {
  const vehicle::Stream& stream = context_->vehicle.streams[mapping.stream];
  Lane& lane = lane_of(post, mapping);
  const auto fail = [&](const char* check, std::string_view why) {
    blame(post, Promise::agreement, check, submit.at,
          fmt::format("submitted a reading of {} {}", stream.name, why));
  };
  const Nanos gap = stream.min_gap.value_or(stream.period);
  const auto heard = std::ranges::find_if(lane.fresh, [&](const Heard& one) {
    return one.data == submit.data && submit.at < one.overtaken_at + kSameInstant;
  });
  if (post.active_since == kNever && (heard == lane.fresh.end() || heard->at > post.relieved_at))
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
    check_against_device(post, mapping, *heard, submit.at);
    lane.fresh.erase(lane.fresh.begin(), heard + 1);
    if (lane.next_turn == kNever && lane.fresh.empty()) lane.next_turn = submit.at + gap;
  } else if (submit.data == lane.submitted || submit.data == lane.delivered) {
    fail("reading-repeated", "that had been passed on already");
  } else {
    fail("reading-not-heard", "that was not the newest frame that it had heard");
  }
  lane.submitted = submit.data;
  lane.submitted_at = submit.at;
  lane.owed_since = kNever;
}

// These two know nothing of how a gateway keeps its gaps, or of what a standby remembers.
void Gateways::check_against_device(Post& post, const vehicle::Mapping& mapping, const Heard& heard,
                                    Nanos at) {
  const std::string& name = context_->vehicle.streams[mapping.stream].name;
  Lane& lane = lane_of(post, mapping);
  const Heard& oldest = lane.fresh.front();
  if (post.leaving ||
      oldest.at <= std::max({post.stalled_until, post.held_until, post.active_since}) + slack({})) {
    lane.next_turn = kNever;
  } else if (&oldest != &heard && oldest.turn + kSameInstant < oldest.overtaken_at &&
             oldest.data != lane.submitted) {
    blame(post, Promise::no_silent_failure, "reading-lost", oldest.at,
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
  if (std::ranges::none_of(lane.fresh, is_newer)) {
    blame(post, Promise::agreement, "reading-repeated", at,
          fmt::format("submitted a reading of {} that was no newer than one already delivered", name));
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
    const Nanos due = std::max(
        {lane.owed_since, post.active_since, lane.submitted_at + gap, post.stalled_until, post.held_until});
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
