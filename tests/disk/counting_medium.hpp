#pragma once

#include <set>

#include "disk/medium.hpp"

namespace kestrel::disk {

// Counts the work that it is given. Its syncs can be made to fail.
class CountingMedium final : public Medium {
 public:
  std::vector<SegmentId> segments() override { return bytes_->segments(); }
  std::size_t size(SegmentId segment) override {
    touched.insert(segment);
    return bytes_->size(segment);
  }
  Buffer read(SegmentId segment, std::size_t offset, std::size_t size) override {
    touched.insert(segment);
    if (offset == 0) ++scans;
    return bytes_->read(segment, offset, size);
  }
  bool write(SegmentId segment, std::size_t offset, std::span<const std::uint8_t> bytes) override {
    written += bytes.size();
    return bytes_->write(segment, offset, bytes);
  }
  void truncate(SegmentId segment, std::size_t size) override { bytes_->truncate(segment, size); }
  void remove(SegmentId segment) override { bytes_->remove(segment); }
  void begin_sync() override {}
  bool finish_sync() override { return !syncs_fail; }

  std::set<SegmentId> touched;
  std::size_t scans = 0;
  std::size_t written = 0;
  bool syncs_fail = false;

 private:
  std::shared_ptr<Medium> bytes_ = memory_medium();
};

}  // namespace kestrel::disk
