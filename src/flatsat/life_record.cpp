#include "flatsat/life_record.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "socketcan/socket.hpp"

namespace kestrel::flatsat {
namespace {

os::Fd create(const std::filesystem::path& file) {
  return os::Fd(
      os::checked(::open(file.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), file.c_str()));
}

void write_all(const os::Fd& file, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const auto written = static_cast<int>(::write(file.get(), bytes.data(), bytes.size()));
    bytes = bytes.subspan(os::checked(written, "cannot write the history"));
  }
}

}  // namespace

void LifeRecord::Unmap::operator()(LifeTimes* times) const { ::munmap(times, sizeof *times); }

LifeRecord::LifeRecord(NodeFolder folder, const vehicle::Vehicle& vehicle, NodeId node)
    : folder_(std::move(folder)),
      node_(node),
      life_(folder_.lives() + 1),
      wall_offset_(folder_.agree_on_wall_offset(socketcan::wall_offset())),
      format_(vehicle) {
  const Nanos now = socketcan::steady_now() + wall_offset_;
  const LifeTimes first{now, now, folder_.times(life_ - 1).vehicle_zero};
  const os::Fd file = create(folder_.times_file(life_));
  write_all(file, std::as_bytes(std::span(&first, 1)));
  void* mapped = ::mmap(nullptr, sizeof first, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  os::checked(mapped == MAP_FAILED ? -1 : 0, "mmap");
  times_.reset(static_cast<LifeTimes*>(mapped));
  history_ = create(folder_.history_file(life_));
}

std::optional<Nanos> LifeRecord::battery_offset() const {
  return times_->vehicle_zero == Nanos{0} ? std::nullopt : std::optional(wall_offset_ - times_->vehicle_zero);
}

void LifeRecord::write(const auto&... parts) {
  line_.clear();
  format_.append(line_, parts...);
  format_.bodies.clear();
  write_all(history_, std::as_bytes(std::span(line_)));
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

void LifeRecord::add_segment_frame(record::SegmentLine line) {
  line.since = line.at += wall_offset_;
  write(line);
}

void LifeRecord::add(Nanos at, record::Position position, record::HistoryEntry entry, ByteSpan data) {
  record::set_payload(entry, data);
  if (entry.size == record::kLong) format_.bodies.add(data);
  write(record::Batch{at + wall_offset_, position, life_, node_}, position, entry);
}

}  // namespace kestrel::flatsat
