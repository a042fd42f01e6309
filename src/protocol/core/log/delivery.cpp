#include "protocol/core/log/delivery.hpp"

namespace kestrel::protocol::core {
namespace {

// Most gaps close sooner. What a longer one leaves no room for is fetched as well.
std::size_t ring_size(const Plan& plan) { return gap_capacity(plan) * 3 / 4; }

// What long messages bring while a gap may last, and one more.
std::size_t bytes_behind_a_gap(const Plan& plan) {
  std::size_t usual = 0;
  std::size_t longest = 0;
  for (const ChannelPlan& channel : plan.channels) {
    if (channel.parts == 1) continue;
    usual += static_cast<std::size_t>(2 * plan.timing.exclusion * channel.bytes() / channel.admit_period);
    longest = std::max(longest, channel.bytes());
  }
  return usual + longest;
}

}  // namespace

Delivery::Delivery(Context& context, const Tip& tip, Receipts& receipts, Arena& arena)
    : context_(context),
      tip_(tip),
      receipts_(receipts),
      ring_(arena.take<Slot>(ring_size(context.plan))),
      bytes_(arena.take<std::uint8_t>(bytes_behind_a_gap(context.plan))),
      oldest_gap_(kOldestGap * gap_capacity(context.plan)) {}

void Delivery::start(Position view) {
  stop();
  next_ = view;
  state_ = State::level;
}

void Delivery::stop() {
  if (state_ == State::behind || state_ == State::lost) std::ranges::fill(ring_, Slot{});
  if (running()) receipts_.orphan(next_);
  state_ = State::stopped;
}

void Delivery::note_gap(Position end) {
  if (state_ == State::level && end > next_) {
    state_ = State::behind;
    end_ = next_;
    bytes_used_ = 0;
    gap_since_ = context_.now;
  }
  if (state_ != State::behind || end <= end_) return;
  newest_gap_ = std::exchange(end_, end);
  newest_gap_since_ = context_.now;
}

void Delivery::take(Position first, std::span<const Entry> entries, bool fetched) {
  const Position end = first + entries.size();
  if (!fetched) note_gap(first);
  if (end <= next_) return;
  if (state_ == State::level && !fetched) return give_while_member(entries.subspan(next_ - first));
  if (state_ != State::behind) return;
  if (!fetched) end_ = std::max(end_, end);
  // What the ring has no room for is fetched when its turn comes.
  const Position kept = std::min({end, end_, next_ + ring_.size()});
  for (Position position = std::max(first, next_); position < kept; ++position) {
    if (!slot(position).full())
      slot(position) = {entries[position - first].data, entries[position - first].stream};
  }
  drain();
  for (Position position = std::max(first, next_); position < kept; ++position)
    keep_bytes(position, entries[position - first]);
}

// A long message that has to wait needs a copy. Without room for that, it is fetched when its turn comes.
void Delivery::keep_bytes(Position position, const Entry& entry) {
  if (!entry.is_long() || slot(position).data != entry.data) return;
  slot(position) = {};
  if (bytes_used_ + entry.size > bytes_.size()) return;
  const auto copy = bytes_.subspan(bytes_used_, entry.size);
  bytes_used_ += copy.size();
  std::ranges::copy(entry.bytes(), copy.begin());
  slot(position) = {Entry::message(entry.stream, copy).data, entry.stream};
}

void Delivery::drain() {
  while (state_ == State::behind && slot(next_).full()) {
    const auto [data, stream] = std::exchange(slot(next_), {});
    const std::size_t size = stream == kViewStream ? sizeof(NodeSet) : context_.plan.stream(stream).bytes();
    const Entry entry{data, stream, static_cast<std::uint16_t>(size), true};
    give_while_member({&entry, 1});
    shrank_ = context_.now;
  }
  if (next_ >= newest_gap_) gap_since_ = newest_gap_since_;
  if (state_ == State::behind && next_ == end_) state_ = State::level;
}

// Nothing is delivered from a view without this node onwards, even if a later one has it again.
void Delivery::give_while_member(std::span<const Entry> entries) {
  const auto removal = std::ranges::find_if(entries, [&](const Entry& entry) {
    return entry.is_view() && !contains(entry.members(), context_.self);
  });
  if (removal != entries.begin()) give({entries.begin(), removal});
  if (removal == entries.end()) return;
  state_ = State::lost;
  receipts_.orphan(next_);
  receipts_.on_passed(next_, {removal, 1});
}

std::optional<Range> Delivery::gap() const {
  if (state_ != State::behind) return std::nullopt;
  Position end = next_;
  while (end < std::min<Position>(end_, next_ + Page::kMostRecent) && !slot(end).full()) ++end;
  return Range{next_, end};
}

Nanos Delivery::gap_since() const {
  if (state_ == State::lost || (state_ == State::behind && next_ + oldest_gap_ < tip_.position))
    return kLongAgo;
  return state_ == State::behind ? gap_since_ : kNever;
}

}  // namespace kestrel::protocol::core
