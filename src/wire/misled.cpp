#include "wire/misled.hpp"

#include <algorithm>
#include <iterator>

#include "wire/faults.hpp"

namespace kestrel::wire {
namespace {

constexpr int kMemoryBits = 1000;

}  // namespace

void MisledWatch::on_event(const Event& event) {
  const Nanos needed_from = (open_.empty() ? event.at : open_.front().end) - kMemoryBits * bit_time_;
  std::erase_if(events_, [&](const Event& old) { return old.at < needed_from; });
  const auto same = std::ranges::find_if(events_, [&](const Event& old) {
    return old.at == event.at && old.switched == event.switched && (old.flipped == 0) == (event.flipped == 0);
  });
  if (same == events_.end()) {
    events_.push_back(event);
  } else {
    same->flipped |= event.flipped;
  }
}

void MisledWatch::on_kept(can::FrameView frame, const Passage& passage, NodeSet keepers) {
  const auto same = std::ranges::find_if(
      open_, [&](const Open& open) { return passage.start < open.end && (open.audience & keepers) != 0; });
  Open& open = same != open_.end() ? *same : open_.emplace_back(Open{passage, {}});
  if (open.start == dropped_.start && open.senders == 0) open.audience |= dropped_.audience;
  const auto version =
      std::ranges::find_if(open.versions, [&](const Version& one) { return one.frame == frame; });
  (version != open.versions.end() ? *version : open.versions.emplace_back(Version{can::AnyFrame(frame)}))
      .keepers |= keepers;
}

void MisledWatch::on_dropped(Nanos start, NodeSet nodes) {
  if (dropped_.start != start) dropped_ = {.start = start};
  dropped_.audience |= nodes;
  for (Open& open : open_) open.audience |= open.start == start && open.senders == 0 ? nodes : 0;
}

void MisledWatch::judge_open(Nanos now, std::vector<Misled>& misled) {
  std::erase_if(open_, [&](const Open& frame) {
    const Nanos until = frame.end + kBitsAfter * bit_time_;
    if (now < until + bit_time_) return false;
    std::vector<Event> events;
    std::ranges::copy_if(events_, std::back_inserter(events),
                         [&](const Event& event) { return event.at >= frame.start && event.at < until; });
    NodeSet audience = frame.audience;
    for (const Event& event : events) audience &= ~event.switched;
    const NodeSet few = differing(frame, audience);
    const NodeSet nodes = few & excusable(frame, events);
    const auto kept_by = [&](NodeSet some) {
      return std::ranges::find_if(frame.versions,
                                  [&](const Version& version) { return (version.keepers & some) != 0; });
    };
    const auto sent = kept_by(nodes & frame.senders);
    const auto read = kept_by(audience & ~few);
    if (sent != frame.versions.end() && read != frame.versions.end()) {
      misled.push_back({frame.end, nodes, true, sent->frame, read->frame});
    } else if (nodes != 0) {
      misled.push_back({frame.end, nodes});
    }
    return true;
  });
}

// Where the computers are evenly divided, the sender's side is right.
NodeSet MisledWatch::differing(const Open& frame, NodeSet audience) const {
  const auto weight = [&](NodeSet side) {
    return std::pair(std::popcount(side & audience & computers_), (side & frame.senders) != 0);
  };
  NodeSet most = audience;  // begins as those that dropped it
  for (const Version& version : frame.versions) most &= ~version.keepers;
  for (const Version& version : frame.versions) most = std::ranges::max(version.keepers, most, {}, weight);
  return (audience & computers_) != 0 ? audience & ~most : 0;
}

NodeSet MisledWatch::excusable(const Open& frame, const std::vector<Event>& events) const {
  const auto in_last_bits = [&](const Event& event) {
    return event.at >= frame.end - 2 * bit_time_ && event.at < frame.end;
  };
  if (stock_ && std::ranges::any_of(events, in_last_bits)) return kEveryNode;
  const bool flipped = std::ranges::any_of(events, [](const Event& event) { return event.flipped != 0; });
  int count = 0;
  Event all{.spare_is_sound = true};
  bool last_bits_only = true;
  for (const Event& event : events) {
    if (flipped && (event.switched & frame.senders) != 0) continue;
    ++count;
    all.passive |= event.passive;
    all.flipped |= event.flipped;
    all.unlinked |= event.unlinked;
    all.spare_is_sound &= event.spare_is_sound;
    last_bits_only &= event.flipped != 0 && in_last_bits(event);
  }
  if (count == 0 || (all.spare_is_sound && all.flipped != kBothBuses)) return 0;
  if (count == 1) return (all.passive & frame.senders) != 0 ? kEveryNode : all.passive;
  return last_bits_only ? all.unlinked : kEveryNode;
}

}  // namespace kestrel::wire
