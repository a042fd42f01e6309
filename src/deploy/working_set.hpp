// The memory that most of a node's turns touch.
//
// Since its last turn the others have pushed it out of the caches, and a switch of process has emptied the
// TLB. Asked for all at once, the misses overlap (journal/simulator-speed.md).
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

namespace kestrel::deploy {

class WorkingSet {
 public:
  void add_lines(std::span<const std::byte> bytes) { add(bytes, kLine); }
  // For memory of which a turn touches little, and not always the same.
  void add_pages(std::span<const std::byte> bytes) { add(bytes, kPage); }

  void prefetch() const {
    for (const Part& part : std::span(parts_).first(size_)) {
      for (unsigned at = 0; at < part.size; at += part.step) __builtin_prefetch(part.first + at);
    }
  }

 private:
  static constexpr unsigned kLine = 64;
  static constexpr unsigned kPage = 4096;
  static constexpr std::size_t kMostLines = 48;
  static constexpr std::size_t kMostPages = 8;

  struct Part {
    const std::byte* first = nullptr;
    unsigned size = 0;
    unsigned step = kLine;
  };

  // It is only a hint, so what does not fit is left out.
  void add(std::span<const std::byte> bytes, unsigned step) {
    const std::size_t most = step * (step == kLine ? kMostLines : kMostPages);
    if (size_ < parts_.size())
      parts_[size_++] = {bytes.data(), static_cast<unsigned>(std::min(bytes.size(), most)), step};
  }

  std::size_t size_ = 0;
  std::array<Part, 11> parts_{};
};

}  // namespace kestrel::deploy
