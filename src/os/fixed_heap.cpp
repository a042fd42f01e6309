#include "os/fixed_heap.hpp"

#include <sys/mman.h>

#include <bit>
#include <utility>

namespace kestrel::os {
namespace {

constexpr std::size_t kAlignment = alignof(std::max_align_t);
constexpr std::size_t kSizeStep = 8;
constexpr std::size_t kMostInSteps = 1024;  // larger sizes go by powers of two
constexpr std::size_t kStepRegions = kMostInSteps / kSizeStep;
constexpr std::size_t kMostApart = 512;
constexpr std::size_t kFirstApart = 160;  // region
constexpr std::size_t kMappedAtOnce = 64 << 10;
// Between the starts of neighbouring regions, which would otherwise share their lines of the cache.
constexpr std::size_t kStagger = 320;

constexpr std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

std::size_t region_for(std::size_t size) {
  if (size <= kMostInSteps) return size == 0 ? 1 : round_up(size, kSizeStep) / kSizeStep;
  return kStepRegions + std::bit_width((size - 1) / kMostInSteps);
}

std::size_t block_size(std::size_t region) {
  region %= kFirstApart;
  return region <= kStepRegions ? round_up(region * kSizeStep, kAlignment)
                                : kMostInSteps << (region - kStepRegions);
}

}  // namespace

void* FixedHeap::allocate(std::size_t size, bool apart) {
  if (size > kRegionBytes) return nullptr;
  const std::size_t index = region_for(size) + (apart && size <= kMostApart ? kFirstApart : 0);
  Region& region = regions_[index];
  if (region.released != nullptr)
    return std::exchange(region.released, *static_cast<void**>(region.released));
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a fixed address is its purpose
  auto* start = reinterpret_cast<std::byte*>(kStart + generation_ * kGenerationBytes + index * kRegionBytes);
  const std::size_t first = region.used != 0 ? region.used : index * kStagger + shift_ * kAlignment;
  const std::size_t end = first + block_size(index);
  if (end > region.mapped) {
    const std::size_t wanted = round_up(end + first / 4, kMappedAtOnce);
    if (wanted > kRegionBytes ||
        ::mmap(start + region.mapped, wanted - region.mapped, PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == MAP_FAILED)
      return nullptr;
    region.mapped = wanted;
  }
  region.used = end;
  return start + first;
}

void FixedHeap::release(void* block) {
  if (offset_of(block) / kGenerationBytes != generation_) return;
  *static_cast<void**>(block) = std::exchange(regions_[region_of(block)].released, block);
}

void FixedHeap::renew(unsigned shift) {
  if (generation_ + 1 == kGenerations) return;
  ++generation_;
  regions_ = {};
  shift_ = shift;
}

std::size_t FixedHeap::size_of(const void* block) { return block_size(region_of(block)); }

}  // namespace kestrel::os
