#include "bench.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/core/group/founder.hpp"
#include "vehicle/random.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::protocol::core {

using namespace std::chrono_literals;

vehicle::Vehicle bench_vehicle(int computers) {
  std::string text = fmt::format(R"(
    bitrate = 1_000_000
    bound = {{crashes = {}}}
    classes = {{urgent = 2, slow = 50}}
    stream = [{{name = "urgent", sender = "sensor", class = "urgent", bytes = 8, period_ms = 5}},
              {{name = "slow", sender = "sensor", class = "slow", bytes = 8, period_ms = 5}}]
    node = [)",
                                 (computers - 1) / 2);
  for (int seat = 0; seat < computers; ++seat)
    text += fmt::format(R"({{name = "c{}", role = "computer"}},)", seat);
  return vehicle::parse_vehicle(text + R"({name = "sensor"}])");
}

Station::Station(Bench& bench, NodeId node) : bench_(bench), node_(node) {
  if (bench.vehicle_.nodes[node].is_computer()) replace_disk(true);
}

void Station::replace_disk(bool commissioned) {
  if (medium_) lost_disks_.push_back(medium_);
  medium_ = disk::memory_medium();
  if (commissioned) disk::commission(medium_);
}

void Station::age_disk(Era numbers) {
  disk::DiskLog disk(medium_);
  disk.write_era(disk.era() + numbers);
  disk.sync();
  EXPECT_TRUE(disk.finish_sync());
}

void Station::start(const deploy::Deployment* deployment) {
  attempted_.clear();
  if (reads_fail) unreadable_ = unreadable(medium_);
  if (medium_) disk_ = std::make_unique<disk::DiskLog>(reads_fail ? unreadable_ : medium_);
  const std::uint64_t entropy = vehicle::Random(bench_.seed_, node_, ++life_).next();
  if (deployment == nullptr) deployment = bench_.deployment_.get();
  stack_ = deployment->make_stack(node_, {*this, *this, disk_.get(), nullptr, entropy});
  if (disk_) disk_->inject(disk_fault);
  stack_->start(bench_.now_);
}

void Station::crash() {
  if (disk_) disk_->lose_power(vehicle::Random(bench_.seed_, node_, life_).next());
  stack_.reset();
  disk_.reset();
  mailboxes_ = {};
  sync_ends_ = kNever;
  if (bench_.attempt_ && (bench_.attempt_->senders &= ~only(node_)) == 0) bench_.attempt_.reset();
}

void Station::submit(StreamId stream) {
  const Serial serial = bench_.next_serial_++;
  stack_->submit(bench_.now_, stream, serial, std::bit_cast<can::Bytes>(std::uint64_t{serial}));
}

void Station::hear(const can::Frame& frame) { take(can::EventKind::received, frame, bench_.now_); }

void Station::take(can::EventKind kind, const can::Frame& frame, Nanos started) {
  for (std::optional<Loaded>& box : mailboxes_) {
    if (kind == can::EventKind::sent && box && box->frame == frame) box.reset();
  }
  stack_->on_event(bench_.now_, {.at = bench_.now_, .started = started, .frame = frame, .kind = kind});
  for (int bus = 0; medium_ && bus < kBusCount && bench_.plan().use_of(frame).kind == Kind::muster; ++bus) {
    stack_->on_event(bench_.now_,
                     {.at = bench_.now_, .frame = frame_of(0, 8, ~0ULL), .kind = can::EventKind::mustered});
  }
}

void Station::load(BusId /*bus*/, int mailbox, const can::Frame& frame) {
  mailboxes_[mailbox] = {frame, bench_.now_ + bench_.vehicle_.hardware.reaction};
}

can::Activity Station::activity(BusId /*bus*/) const {
  return bench_.attempt_ ? can::Activity{bench_.attempt_->passage.at, true}
                         : can::Activity{bench_.idle_since_};
}

void Station::serve_timers() {
  const Nanos now = bench_.now_;
  if (sync_ends_ <= now && !syncs_hang) {
    sync_ends_ = kNever;
    stack_->on_synced(now, disk_->finish_sync());
  }
  if (stack_->next_timer() <= now) stack_->on_timer(now);
  if (!disk_) return;
  disk_->inject(disk_fault);
  if (disk_->syncing() && sync_ends_ == kNever) sync_ends_ = now + bench_.vehicle_.hardware.disk_sync;
}

Nanos Station::next_time() const {
  Nanos next = std::min(stack_->next_timer(), syncs_hang ? kNever : sync_ends_);
  for (const std::optional<Loaded>& box : mailboxes_) {
    if (box && box->ready_at > bench_.now_) next = std::min(next, box->ready_at);
  }
  return next;
}

void Station::on_deliver(Position first, std::span<const Entry> entries) {
  for (Position position = first; const Entry& entry : entries) {
    const auto [agreed, is_new] = bench_.order_.try_emplace(position++, entry);
    EXPECT_TRUE(agreed->second.stream == entry.stream && agreed->second.data == entry.data)
        << "position " << agreed->first << " holds something else at node " << int{node_};
    if (entry.is_view()) continue;
    messages.push_back(entry);
    const auto serial = static_cast<Serial>(std::bit_cast<std::uint64_t>(entry.data));
    EXPECT_TRUE(!is_new || bench_.was_delivered_.try_emplace(serial, true).second)
        << "message " << serial << " was refused, or has another position";
  }
}

void Station::on_refuse(StreamId /*stream*/, Serial serial, Refusal /*reason*/) {
  EXPECT_TRUE(bench_.was_delivered_.try_emplace(serial, false).second)
      << "message " << serial << " was delivered";
}

bool Station::has_synced(Position position) const {
  const auto reaches = [&](std::optional<Range> range) { return range && range->end > position; };
  const auto holds = [&](const std::shared_ptr<disk::Medium>& medium) {
    return medium && reaches(disk::DiskLog(medium, {.read_only = true}).held_below(position + 1));
  };
  // A sender may hear of a copy after it has been lost.
  return (disk_ ? reaches(disk_->synced_below(position + 1)) : holds(medium_)) ||
         std::ranges::any_of(lost_disks_, holds);
}

void Station::on_accept(StreamId /*stream*/, Serial serial, Position position, bool /*late*/) {
  ++accepts;
  EXPECT_GT(
      std::ranges::count_if(bench_.stations_, [&](const auto& one) { return one->has_synced(position); }),
      bench_.plan().crashes)
      << "too few disks hold message " << serial;
}

Bench::Bench(int computers, std::uint64_t seed) : Bench(bench_vehicle(computers), seed) {}

Bench::Bench(vehicle::Vehicle vehicle, std::uint64_t seed)
    : vehicle_(std::move(vehicle)),
      layout_(vehicle_),
      deployment_(deploy::deploy(vehicle_, deploy::kDefaultProtocol)),
      seed_(seed) {
  for_each_node(vehicle_.all_nodes(),
                [&](NodeId node) { stations_.push_back(std::make_unique<Station>(*this, node)); });
}

void Bench::start_all() {
  for (const auto& station : stations_) station->start();
}

void Bench::run_for(Nanos span) {
  static_cast<void>(run_until([] { return false; }, span));
}

bool Bench::run_until(const std::function<bool()>& done, Nanos limit) {
  for (const Nanos end = now_ + limit; now_ < end && !done();) step(end);
  return done();
}

bool Bench::gather() {
  return run_until([&] {
    return std::ranges::all_of(stations_,
                               [](const auto& one) { return !one->running() || one->status().member; });
  });
}

std::ptrdiff_t Bench::count(const std::function<bool(const Passage&)>& which, std::size_t from) const {
  return std::ranges::count_if(std::span(passed).subspan(from), which);
}

void Bench::repeat(NodeId node, std::size_t back) {
  const auto& attempted = stations_[node]->attempted_;
  if (back >= attempted.size()) return;
  while (attempt_) step(kNever);
  const auto& [passage, frame] = attempted[attempted.size() - 1 - back];
  attempt_ = {passage, frame, 0, now_ + can::worst_bits(frame.size(), frame.extended) * plan().timing.bit};
  attempt_->passage.at = now_;
  while (attempt_) step(kNever);
}

void Bench::step(Nanos limit) {
  Nanos next = limit;
  for (const auto& station : stations_) {
    if (!station->running()) continue;
    station->serve_timers();
    next = std::min(next, station->next_time());
  }
  if (!attempt_) arbitrate();
  now_ = std::max(std::min(next, attempt_ ? attempt_->ends : kNever), now_ + 1ns);
  if (attempt_ && attempt_->ends <= now_) end_attempt();
}

void Bench::arbitrate() {
  for (const auto& station : stations_) {
    for (const std::optional<Station::Loaded>& box : station->mailboxes_) {
      if (!box || box->ready_at > now_) continue;
      const can::Frame& frame = box->frame;
      const Passage passage{station->node_, plan().use_of(frame).kind,
                            plan().is_veiled(frame) ? Plan::unveiled(frame) : frame, now_};
      if (holds(passage)) continue;
      if (!attempt_ || frame.arbitration_key() < attempt_->frame.arbitration_key())
        attempt_ = {passage, frame, 0,
                    now_ + can::worst_bits(frame.size(), frame.extended) * plan().timing.bit};
      if (frame == attempt_->frame) attempt_->senders |= only(station->node_);
    }
  }
}

void Bench::end_attempt() {
  const Attempt attempt = *std::exchange(attempt_, std::nullopt);
  idle_since_ = now_;
  passed.push_back(attempt.passage);
  if (const auto era = attempt.passage.is_founding() ? founded_by(plan(), attempt.frame) : std::nullopt) {
    const auto [first, is_new] = foundings_.try_emplace(*era, attempt.frame);
    EXPECT_TRUE(first->second == attempt.frame) << "another call founds era " << *era;
    if (is_new) eras.push_back(*era);
  }
  for (const auto& station : stations_) {
    const bool own = contains(attempt.senders, station->node_);
    if (own) station->attempted_.emplace_back(attempt.passage, attempt.frame);
    if (station->running() && (own || !hides(attempt.passage, station->node_)))
      station->take(own ? can::EventKind::sent : can::EventKind::received, attempt.frame, attempt.passage.at);
  }
}

}  // namespace kestrel::protocol::core
