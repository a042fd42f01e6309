// What Kestrel allocates in a program's process depends on the run's paths, its transport and how its turns
// are cut. None of that may move the program's own blocks, so Kestrel's come from a heap of their own.
//
// These functions pass the program's calls on to the allocator that it would otherwise have. One that is
// linked ahead of this library, as a sanitizer's is, takes all calls instead.
#include <dlfcn.h>
#include <malloc.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <mutex>

#include "link/layout.hpp"
#include "node/whose_code.hpp"
#include "os/fixed_heap.hpp"

namespace {

using kestrel::os::FixedHeap;

constinit FixedHeap heap;
constinit std::mutex heap_lock;
constinit bool loaded = false;  // until then, the libraries that this one needs are starting

template <auto& kFunction>
auto* usual(const char* name) {
  static const auto kNext = reinterpret_cast<decltype(&kFunction)>(::dlsym(RTLD_NEXT, name));
  return kNext;
}

// Null if the block is not to be there.
void* from_own_heap(std::size_t size) {
  if (loaded && kestrel::node::running_code != kestrel::node::Code::kestrels) return nullptr;
  const std::lock_guard held(heap_lock);
  return heap.allocate(size);
}

// Moves all that the program goes on to allocate.
[[gnu::constructor]] void place_heap() {
  loaded = true;
  [[maybe_unused]] static const void* volatile gap =
      std::malloc((kestrel::link::own_layout() + 1) * alignof(std::max_align_t));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
void* malloc(std::size_t size) noexcept {
  void* block = from_own_heap(size);
  return block != nullptr ? block : usual<malloc>("malloc")(size);
}

void* calloc(std::size_t count, std::size_t each) noexcept {
  std::size_t size = 0;
  void* block = __builtin_mul_overflow(count, each, &size) ? nullptr : from_own_heap(size);
  return block != nullptr ? std::memset(block, 0, size) : usual<calloc>("calloc")(count, each);
}

void* realloc(void* block, std::size_t size) noexcept {
  if (block == nullptr) return malloc(size);
  if (!FixedHeap::holds(block)) return usual<realloc>("realloc")(block, size);
  void* moved = malloc(size);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, block, std::min(size, FixedHeap::size_of(block)));
  free(block);
  return moved;
}

void free(void* block) noexcept {
  if (block == nullptr) return;
  if (!FixedHeap::holds(block)) return usual<free>("free")(block);
  const std::lock_guard held(heap_lock);
  heap.release(block);
}

std::size_t malloc_usable_size(void* block) noexcept {
  return FixedHeap::holds(block) ? FixedHeap::size_of(block)
                                 : usual<malloc_usable_size>("malloc_usable_size")(block);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
