// Storage that is sized by the plan and taken once, at start-up, from a block that the host supplies.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

namespace kestrel::protocol::core {

class Arena {
 public:
  // `block` is aligned to 8 bytes. With too small a block nothing is handed out, and used() tells the need.
  explicit Arena(std::span<std::byte> block = {}) : block_(block) {}

  template <class T>
  std::span<T> take(std::size_t count) {
    static_assert(alignof(T) <= 8);
    // NOLINTNEXTLINE(bugprone-sizeof-expression): T may be a pointer
    T* first = static_cast<T*>(reserve(count * sizeof(T)));
    if (first == nullptr) count = 0;
    std::uninitialized_value_construct_n(first, count);
    return {first, count};
  }
  // So many bytes from `offset`, of which those below used() have been handed out before.
  std::span<std::uint8_t> share(std::size_t offset, std::size_t count) {
    const std::size_t end = std::exchange(used_, offset);
    const std::span<std::uint8_t> bytes = take<std::uint8_t>(count);
    used_ = std::max(used_, end);
    return bytes;
  }
  [[nodiscard]] std::size_t used() const { return used_; }
  [[nodiscard]] bool fits() const { return used_ <= block_.size(); }

 private:
  // Once for all types, to save flash.
  [[gnu::noinline]] void* reserve(std::size_t bytes) {
    const std::size_t offset = std::exchange(used_, used_ + (bytes + 7) / 8 * 8);
    return fits() && bytes != 0 ? block_.data() + offset : nullptr;
  }

  std::span<std::byte> block_;
  std::size_t used_ = 0;
};

// Each list's owner sizes it for the most that it can hold, or checks full() before it adds. Should one be
// wrong, the node stops, which the others tolerate, and does not go on with damaged memory.
[[gnu::always_inline]] inline void require_room(bool is_full) {
  if (is_full) __builtin_trap();
}

// A list of fixed capacity.
template <class T>
class List {
 public:
  List(Arena& arena, std::size_t capacity) : room_(arena.take<T>(capacity)) {}

  [[nodiscard]] T* begin() const { return room_.data(); }
  [[nodiscard]] T* end() const { return room_.data() + size_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t capacity() const { return room_.size(); }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] bool full() const { return size_ == room_.size(); }

  // These move whole items. The standard algorithms call memmove, which a small C library does by the byte.
  void insert(T* before, const T& item) {
    require_room(full());
    for (T* hole = end(); hole != before; --hole) *hole = hole[-1];
    *before = item;
    ++size_;
  }
  [[gnu::always_inline]] void push(const T& item) {
    require_room(full());
    room_[size_++] = item;
  }
  void erase(T* item) {
    for (; item + 1 != end(); ++item) *item = item[1];
    --size_;
  }
  // Visits each item once, in order. std::remove_if would put many copies of the predicate in flash.
  template <class Predicate>
  bool erase_if(Predicate predicate) {
    T* kept = begin();
    for (T& item : *this) {
      if (predicate(item)) continue;
      if (kept != &item) *kept = item;
      ++kept;
    }
    const bool erased = kept != end();
    size_ = static_cast<std::size_t>(kept - begin());
    return erased;
  }
  void clear() { size_ = 0; }

 private:
  std::span<T> room_;
  std::size_t size_ = 0;
};

}  // namespace kestrel::protocol::core
