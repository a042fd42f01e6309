#include "verify/checker.hpp"

#include <algorithm>
#include <tuple>

#include "verify/reading.hpp"
#include "verify/reported.hpp"

namespace kestrel::verify {
namespace {

// Readings that have passed so far and differ only in a choice that long ago will not differ again.
constexpr Nanos kChoiceMatters = std::chrono::seconds(1);
constexpr std::size_t kMostReadings = 16;

// One that passes, or else the one that is nearest to what the product did.
auto rank(const std::unique_ptr<Reading>& reading) {
  const std::uint64_t violations = reading->verdict().violations();
  return std::tuple(violations != 0, reading->situation().time_passed_over(), violations);
}

}  // namespace

Checker::Checker(const record::RunInfo& info, record::Position log_from) {
  readings_.push_back(std::make_unique<Reading>(info.vehicle, info.protocol, log_from));
  for_each_node(info.vehicle.all_nodes() & ~info.first_nodes, [&](NodeId node) {
    on_fault({.at = kLongAgo, .kind = vehicle::FaultKind::crash, .node = node});
  });
}

Checker::~Checker() = default;

void Checker::watch(StreamId stream, std::uint64_t n) { readings_.front()->watch(stream, n); }

void Checker::tell_of_scarcity(const Scarcity::Listener& listener) {
  for (const auto& reading : readings_) reading->tell_of_scarcity(listener);
}

void Checker::advance(Nanos to) {
  if (readings_.size() == 1 && readings_.front()->advance(to)) [[likely]]
    return;
  for (Nanos choice = next_choice(to); choice != kNever; choice = next_choice(to)) {
    keep_best(kMostReadings / 2, true);
    for (std::size_t index = readings_.size(); index-- > 0;) readings_.push_back(readings_[index]->fork());
    chosen_at_ = choice;
  }
  if (to < chosen_at_ + kChoiceMatters) return;
  const auto passes = [](const auto& reading) { return reading->verdict().violations() == 0; };
  const bool over = to - kChoiceMatters >= readings_.front()->situation().crosswise().ended();
  keep_best(over ? 1 : std::max<std::size_t>(1, std::ranges::count_if(readings_, passes)));
}

// Which nodes are correct depends on the choice, but when there is one to make does not.
Nanos Checker::next_choice(Nanos to) {
  bool arrived = true;
  for (const auto& reading : readings_) arrived &= reading->advance(to);
  return arrived ? kNever : readings_.front()->situation().now();
}

void Checker::keep_best(std::size_t count, bool and_restless) {
  if (readings_.size() <= count + (and_restless ? kBusCount : 0)) return;
  std::ranges::stable_sort(readings_, {}, rank);
  // A message is judged long after the choices that it has lived through. What excuses it is that a node was
  // cut off at some time in between, which is likeliest where the choice has changed most often.
  for (BusId bus = 0; and_restless && bus < kBusCount; ++bus) {
    const auto rest = std::span(readings_).subspan(count++);
    std::swap(rest.front(), *std::ranges::max_element(rest, {}, [bus](const auto& reading) {
                return std::pair(reading->verdict().violations() == 0,
                                 reading->situation().crosswise().changes_ending_on(bus));
              }));
  }
  readings_.resize(count);
}

void Checker::on_part(const record::Part& part) {
  readings_.front()->on_part(parts_.emplace_back(part));
  ++parts_told_;
}

void Checker::on_findings(ByteSpan findings) { reported_ = load_findings(findings); }

void Checker::on_life(Nanos at, NodeId node, std::uint32_t life) {
  advance(at);
  for (const auto& reading : readings_) reading->on_life(node, life);
}

void Checker::on_event(const record::Event& event) {
  advance(event.at);
  for (const auto& reading : readings_) reading->on_event(event);
}

void Checker::on_delivery(const record::Delivery& delivery) {
  advance(delivery.at);
  for (const auto& reading : readings_) reading->on_delivery(delivery);
}

void Checker::on_fault(const record::Fault& fault) {
  advance(fault.at);
  for (const auto& reading : readings_) reading->on_fault(fault);
}

void Checker::on_holding(const record::Holding& holding) {
  advance(holding.at);
  for (const auto& reading : readings_) reading->on_holding(holding);
}

void Checker::on_segment(const record::SegmentLine& line) {
  advance(line.at);
  for (const auto& reading : readings_) reading->on_segment(line);
}

void Checker::on_attempts(std::span<const record::Attempt> attempts) {
  for (const auto& reading : readings_) reading->on_attempts(attempts);
}

void Checker::on_end(const record::RunEnd& end) {
  for (const auto& reading : readings_) reading->on_end(end);
}

const Verdict& Checker::so_far() const {
  if (!reported_) return own_verdict();
  with_reported_ = own_verdict();
  add_reported(*reported_, with_reported_.findings);
  return with_reported_;
}

const Verdict& Checker::own_verdict() const {
  return (*std::ranges::min_element(readings_, {}, rank))->verdict();
}

const std::vector<record::Position>& Checker::stream_ends() const { return readings_.front()->stream_ends(); }

const BlockDigests& Checker::accepted() const { return readings_.front()->accepted(); }

const BlockDigests& Checker::delivered() const { return readings_.front()->delivered(); }

const Copies& Checker::copies() const { return readings_.front()->copies(); }

const record::SavedEnds& Checker::saved_ends() const { return readings_.front()->syncs().ends(); }

bool Checker::has_seen_real_damage() const { return readings_.front()->syncs().has_seen_real_damage(); }

Verdict Checker::finish(const RecoveredLog& log) {
  tell_of_scarcity({});
  const Reading& any = *readings_.front();
  const bool finished = any.verdict().finished;
  const Nanos end = finished ? any.verdict().end.at : std::max(progress_, any.situation().now());
  advance(finished ? end : end - Nanos{1});
  for (const auto& reading : readings_) reading->finish(end, log);
  return so_far();
}

}  // namespace kestrel::verify
