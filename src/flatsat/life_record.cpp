#include "flatsat/life_record.hpp"

#include <fcntl.h>

#include <condition_variable>

#include "socketcan/socket.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::flatsat {
namespace {

os::Fd create(const std::filesystem::path& file) {
  return os::Fd(
      os::checked(::open(file.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), file.c_str()));
}

constexpr Nanos kSyncEvery = std::chrono::seconds(1);
constexpr std::size_t kMostUnwritten = std::size_t{64} << 20;

}  // namespace

LifeRecord::LifeRecord(NodeFolder folder, const vehicle::Vehicle& vehicle, NodeId node)
    : folder_(std::move(folder)),
      node_(node),
      life_(folder_.lives() + 1),
      wall_offset_(folder_.agree_on_wall_offset(socketcan::wall_offset())),
      format_(vehicle),
      history_(create(folder_.history_file(life_))) {
  const Nanos now = socketcan::steady_now() + wall_offset_;
  *times_ = {.started = now, .alive = now, .boot = boot_};
  if (state_->life == 0) state_->vehicle_zero = folder_.times(life_ - 1).vehicle_zero;
  state_->view = 0;
  state_->published_at = socketcan::steady_now();
  state_->life = life_;
  state_->boot = boot_;
  sync();
  vehicle::sync_to_disk(folder_.state_file().parent_path());
  syncer_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock held(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(held, stop, kSyncEvery, [&] { return stop.stop_requested(); })) sync();
  });
}

// One that fails costs only lines, and `check` says so.
void LifeRecord::sync() const {
  state_.sync();
  ::fdatasync(history_.get());
  times_.sync();
}

std::optional<Nanos> LifeRecord::battery_offset() const {
  return state_->clock_boot == boot_ && boot_ != BootId{} ? std::optional(-state_->steady_zero)
                                                          : std::nullopt;
}

std::optional<Nanos> LifeRecord::guessed_offset() const {
  if (state_->vehicle_zero == Nanos{0}) return std::nullopt;
  const Nanos least = state_->vehicle_time + 2 * kSyncEvery - socketcan::steady_now();
  return std::max(wall_offset_ - state_->vehicle_zero, least);
}

void LifeRecord::note_vehicle_time(Nanos at, Nanos time) {
  state_->vehicle_zero = at + wall_offset_ - time;
  state_->vehicle_time = time;
  state_->steady_zero = at - time;
  state_->clock_boot = boot_;
}

void LifeRecord::note_alive(Nanos at) {
  times_->alive = at + wall_offset_;
  if (at < tended_at_ + NodeState::kPublishEvery) return;
  tended_at_ = at;
  flush();
  const protocol::Status now = status();
  state_->shortfall = now.shortfall;
  state_->view = now.member ? now.view : 0;
  state_->published_at = at;
  if (now.member && now.shortfall.to_refill == 0 && std::exchange(awaits_refill_, false))
    add(record::Fault{.at = at, .kind = record::FaultKind::refilled});
}

void LifeRecord::note_empty_disk(Nanos at) {
  add(record::Fault{.at = at, .kind = record::FaultKind::restart, .disk = record::DiskFate::empty});
  awaits_refill_ = true;
}

void LifeRecord::note_orderly_end() {
  for (std::size_t before = ~written_; std::exchange(before, written_) != written_;) flush();
  times_->ended = 1;
  sync();
}

void LifeRecord::write(const auto&... parts) {
  line_.clear();
  format_.append(line_, parts...);
  format_.bodies.clear();
  cut_short_ |= unwritten_.size() > kMostUnwritten;
  if (!cut_short_) unwritten_ += line_;
  if (unwritten_.size() == line_.size()) flush();
  times_->history_bytes += line_.size();
}

// A little at a time, since the node must keep its deadlines.
void LifeRecord::flush() {
  constexpr std::size_t kPiece = 1 << 17;
  if (unwritten_.empty()) return;
  const ssize_t size =
      ::write(history_.get(), &unwritten_[written_], std::min(unwritten_.size() - written_, kPiece));
  written_ += std::max<ssize_t>(size, 0);
  if (written_ < unwritten_.size()) return;
  unwritten_.clear();
  written_ = 0;
}

void LifeRecord::add(record::Event event, ByteSpan data) {
  event.at += wall_offset_;
  event.node = node_;
  event.life = life_;
  record::set_payload(event, data);
  if (event.size == record::kLong) format_.bodies.add(data);
  write(event);
}

void LifeRecord::add(record::Fault fault) {
  fault.at += wall_offset_;
  if (fault.until != kNever) fault.until += wall_offset_;
  fault.node = node_;
  write(fault);
}

void LifeRecord::add(record::SegmentLine line) {
  line.since = line.at += wall_offset_;
  line.fault.at += wall_offset_;
  if (line.fault.until != kNever) line.fault.until += wall_offset_;
  write(line);
}

void LifeRecord::add(Nanos at, record::Position position, record::HistoryEntry entry, ByteSpan data) {
  record::set_payload(entry, data);
  if (entry.size == record::kLong) format_.bodies.add(data);
  write(record::Batch{at + wall_offset_, position, life_, node_}, position, entry);
}

}  // namespace kestrel::flatsat
