#include "record/sequencer.hpp"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <utility>

namespace kestrel::record {
namespace {

// A release copies what it keeps back, so it is not worth doing more often.
constexpr Nanos kReleaseEvery = std::chrono::milliseconds(20);
constexpr std::size_t kLeastChains = 1024;

template <class Value>
std::uint32_t append(std::vector<Value>& pool, std::span<const Value> values) {
  const auto index = static_cast<std::uint32_t>(pool.size());
  pool.insert(pool.end(), values.begin(), values.end());
  return index;
}

}  // namespace

Sequencer::Sequencer(std::vector<Observer*> observers)
    : observers_(std::move(observers)), chains_(kLeastChains) {
  lives_.fill(1);
  answered_at_.fill(kNever);
}

// A node's own order wins over its timestamps, should they ever step back.
Sequencer::Turn Sequencer::next_turn(NodeId node, std::uint32_t life, Nanos at) {
  Turn& turn = turns_.at(node);
  turn = at > turn.at ? Turn{at, 0} : Turn{turn.at, turn.rank + 1};
  if (life != lives_[node]) {
    lives_[node] = life;
    pending_.items.push_back(
        {.turn = turn, .at = at, .nodes = only(node), .first = life, .kind = Kind::life});
    ++turn.rank;
  }
  return turn;
}

void Sequencer::add(const Event& event) {
  const Turn turn = next_turn(event.node, event.life, event.at);
  pending_.items.push_back({.turn = turn,
                            .at = event.at,
                            .nodes = only(event.node),
                            .index = static_cast<std::uint32_t>(pending_.events.size())});
  pending_.events.push_back(event);
}

bool Sequencer::follows_lines(const Fault& fault) const {
  using enum vehicle::FaultKind;
  if (fault.kind == leave) return turns_.at(fault.node).at == fault.at;
  if (fault.kind == power_cycle) return std::ranges::count(answered_at_, fault.at) != 0;
  const bool of_its_life =
      fault.kind == left || fault.kind == crash || fault.kind == restart || fault.kind == wrong_plan;
  return of_its_life && fault.node != kNoNode && answered_at_.at(fault.node) == fault.at;
}

void Sequencer::add(const Fault& fault) { follows_lines(fault) ? add_behind(fault) : add_ahead(fault); }

void Sequencer::add_behind(const Fault& fault) {
  const NodeSet nodes = fault.node == kNoNode ? ~NodeSet{0} : only(fault.node);
  Turn turn{fault.at, 0};
  for_each_node(nodes, [&](NodeId node) {
    const Turn own = next_turn(node, lives_[node], fault.at);
    if (std::tie(own.at, own.rank) > std::tie(turn.at, turn.rank)) turn = own;
  });
  for_each_node(nodes, [&](NodeId node) {
    turns_[node] = turn;
    answered_at_[node] = fault.at;
  });
  pending_.items.push_back({.turn = turn,
                            .at = fault.at,
                            .nodes = nodes,
                            .index = append(pending_.faults, {&fault, 1}),
                            .kind = Kind::fault});
}

void Sequencer::add_ahead(const Fault& fault) {
  pending_.items.push_back({.turn = {fault.at, fault_count_++},
                            .at = fault.at,
                            .index = append(pending_.faults, {&fault, 1}),
                            .kind = Kind::fault});
}

void Sequencer::add_segment_line(const SegmentLine& line) {
  pending_.items.push_back({.turn = {line.at, fault_count_++},
                            .at = line.at,
                            .index = append(pending_.segment_lines, {&line, 1}),
                            .kind = Kind::segment});
}

// They take no turns among the nodes' lines, so they leave the order of the history alone.
void Sequencer::add(const Holding& holding) {
  Turn& turn = holding_turns_.at(holding.node);
  turn = holding.at > turn.at ? Turn{holding.at, 0} : Turn{turn.at, turn.rank + 1};
  pending_.items.push_back({.turn = turn,
                            .at = holding.at,
                            .nodes = only(holding.node),
                            .index = append(pending_.holdings, {&holding, 1}),
                            .kind = Kind::holding});
}

void Sequencer::add(const Batch& batch, std::span<const HistoryEntry> entries) {
  if (entries.empty()) return;
  Item item{.turn = next_turn(batch.node, batch.life, batch.at),
            .at = batch.at,
            .nodes = only(batch.node),
            .first = batch.first,
            .count = static_cast<std::uint32_t>(entries.size()),
            .kind = Kind::delivery};
  std::uint32_t& chain = chain_of(item);
  static_assert(std::has_unique_object_representations_v<HistoryEntry>);
  for (std::uint32_t link = chain; link != 0; link = pending_.items[link - 1].next) {
    Item& twin = pending_.items[link - 1];
    if (twin.turn == item.turn && twin.at == item.at && twin.first == item.first &&
        twin.count == item.count &&
        std::memcmp(&pending_.entries[twin.index], entries.data(), entries.size_bytes()) == 0) {
      twin.nodes |= item.nodes;
      return;
    }
  }
  item.index = append(pending_.entries, entries);
  item.next = chain;
  pending_.items.push_back(item);
  chain = static_cast<std::uint32_t>(pending_.items.size());
  if (pending_.items.size() > 2 * chains_.size()) rebuild_chains();
}

std::uint32_t& Sequencer::chain_of(const Item& item) {
  const std::uint64_t hash = (static_cast<std::uint64_t>(item.at.count()) + item.first) * 0x9E3779B97F4A7C15;
  return chains_[(hash >> 32) & (chains_.size() - 1)];
}

void Sequencer::rebuild_chains() {
  chains_.assign(std::max(kLeastChains, std::bit_ceil(pending_.items.size())), 0);
  std::uint32_t link = 0;
  for (Item& item : pending_.items) {
    ++link;
    if (item.kind == Kind::delivery) item.next = std::exchange(chain_of(item), link);
  }
}

void Sequencer::watermark(Nanos at) {
  watermark_ = at;
  if (at < released_until_ + kReleaseEvery) return;
  begin_release(at);
  progress_ = released_until_ = at;
  if (!in_steps_) end_release();
}

void Sequencer::flush() {
  if (watermark_ > released_until_) {
    begin_release(watermark_);
    progress_ = released_until_ = watermark_;
  }
  end_release();
}

void Sequencer::release_in_steps(bool on) {
  in_steps_ = on;
  if (!on) end_release();
}

void Sequencer::settle() {
  if (stage_ != Stage::sort) end_release();
}

void Sequencer::cut_short(Nanos at) {
  begin_release(kNever);
  progress_ = at;
  end_release();
}

void Sequencer::finish(const RunEnd& end) {
  begin_release(kNever);
  end_release();
  for (Observer* observer : observers_) observer->on_end(end);
}

void Sequencer::begin_release(Nanos before) {
  end_release();
  attempts_due_ = std::ranges::find_if(attempts_, [&](const Attempt& one) { return one.end > before; }) -
                  attempts_.begin();
  std::swap(pending_, leaving_);
  pending_.items.clear();
  pending_.events.clear();
  pending_.entries.clear();
  pending_.faults.clear();
  pending_.holdings.clear();
  pending_.segment_lines.clear();
  pending_.bodies.clear();
  order_.clear();
  for (std::uint32_t index = 0; const Item& item : leaving_.items) {
    if (item.turn.at < before) {
      order_.emplace_back(item.turn.at, index);
    } else {
      hold(item);
    }
    ++index;
  }
  rebuild_chains();
  progress_ = kNever;
  stage_ = Stage::sort;
}

void Sequencer::end_release() {
  while (go_on()) continue;
}

bool Sequencer::go_on() {
  constexpr std::size_t kAttemptsInAStep = 8;
  switch (stage_) {
    case Stage::sort:
      sort_release();
      stage_ = Stage::attempts;
      break;
    case Stage::attempts: {
      const std::size_t left = attempts_due_ - passed_on_;
      const std::size_t count = in_steps_ ? std::min(left, kAttemptsInAStep) : left;
      for (Observer* observer : observers_)
        observer->on_attempts(std::span(attempts_).subspan(passed_on_, count));
      passed_on_ += count;
      if (count < left) break;
      attempts_.erase(attempts_.begin(), attempts_.begin() + static_cast<std::ptrdiff_t>(attempts_due_));
      passed_on_ = 0;
      stage_ = Stage::items;
      break;
    }
    case Stage::items:
      if (passed_on_ < order_.size()) {
        emit(leaving_.items[order_[passed_on_++].second]);
        break;
      }
      passed_on_ = 0;
      stage_ = Stage::done;
      if (progress_ == kNever) break;
      for (Observer* observer : observers_) observer->on_progress(progress_);
      break;
    case Stage::done:
      return false;
  }
  return true;
}

void Sequencer::sort_release() {
  // No two items share this key, so the order does not depend on who reported first.
  const auto tie_break = [this](std::uint32_t index) {
    const Item& item = leaving_.items[index];
    return std::tuple(item.nodes != 0, item.kind != Kind::holding, item.turn.rank, item.nodes);
  };
  std::ranges::sort(order_, [&](const auto& left, const auto& right) {
    if (left.first != right.first) return left.first < right.first;
    return tie_break(left.second) < tie_break(right.second);
  });
}

void Sequencer::visit_bodies(const Item& item, auto visit) const {
  if (item.kind == Kind::event) leaving_.bodies.visit(std::span(&leaving_.events[item.index], 1), visit);
  if (item.kind == Kind::delivery)
    leaving_.bodies.visit(std::span(&leaving_.entries[item.index], item.count), visit);
}

void Sequencer::hold(Item item) {
  visit_bodies(item, [&](ByteSpan body) { pending_.bodies.add(body); });
  if (item.kind == Kind::event) item.index = append(pending_.events, {&leaving_.events[item.index], 1});
  if (item.kind == Kind::fault) item.index = append(pending_.faults, {&leaving_.faults[item.index], 1});
  if (item.kind == Kind::holding) item.index = append(pending_.holdings, {&leaving_.holdings[item.index], 1});
  if (item.kind == Kind::segment)
    item.index = append(pending_.segment_lines, {&leaving_.segment_lines[item.index], 1});
  if (item.kind == Kind::delivery) {
    item.index = append(pending_.entries, {&leaving_.entries[item.index], item.count});
  }
  pending_.items.push_back(item);
}

void Sequencer::emit(const Item& item) {
  for (Observer* observer : observers_) {
    visit_bodies(item, [&](ByteSpan body) { observer->on_body(body); });
    switch (item.kind) {
      case Kind::fault:
        observer->on_fault(leaving_.faults[item.index]);
        break;
      case Kind::holding:
        observer->on_holding(leaving_.holdings[item.index]);
        break;
      case Kind::segment:
        observer->on_segment(leaving_.segment_lines[item.index]);
        break;
      case Kind::life:
        observer->on_life(item.at, static_cast<NodeId>(std::countr_zero(item.nodes)),
                          static_cast<std::uint32_t>(item.first));
        break;
      case Kind::event:
        observer->on_event(leaving_.events[item.index]);
        break;
      case Kind::delivery:
        observer->on_delivery({item.at, item.nodes, item.first, {&leaving_.entries[item.index], item.count}});
        break;
    }
  }
}

}  // namespace kestrel::record
