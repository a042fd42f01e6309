// A heap whose addresses depend on nothing but the order of its own calls. Each size has a region to itself,
// so that blocks of one size cannot move those of another. Its user must lock it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace kestrel::os {

class FixedHeap {
 public:
  // Null if it has no room. Small blocks that are `apart` have regions of their own.
  void* allocate(std::size_t size, bool apart = false);
  void release(void* block);
  // Begins again, as if nothing had been allocated. Earlier blocks stay valid, and are never used again.
  // Each `shift` gives other addresses.
  void renew(unsigned shift);

  static bool holds(const void* block) { return offset_of(block) < kGenerations * kGenerationBytes; }
  // At least what was asked for.
  static std::size_t size_of(const void* block);

 private:
  // Where Linux puts nothing unasked, in any of its layouts.
  static constexpr std::uintptr_t kStart = 0x3000'0000'0000;
  static constexpr std::size_t kRegions = 256;
  static constexpr std::size_t kRegionBytes = std::size_t{1} << 28;
  static constexpr std::size_t kGenerationBytes = kRegions * kRegionBytes;
  static constexpr std::size_t kGenerations = 512;

  struct Region {
    void* released = nullptr;  // each leads to the next
    std::uint32_t used = 0;
    std::uint32_t mapped = 0;
  };

  static std::uintptr_t offset_of(const void* block) {
    return reinterpret_cast<std::uintptr_t>(block) - kStart;
  }
  static std::size_t region_of(const void* block) { return offset_of(block) / kRegionBytes % kRegions; }

  std::array<Region, kRegions> regions_{};
  std::size_t generation_ = 0;
  unsigned shift_ = 0;
};

}  // namespace kestrel::os
