// A sample of the accepted messages that the retention limit does not yet let go, in order of submit.
#pragma once

#include <deque>
#include <optional>

#include "record/events.hpp"
#include "verify/shelf.hpp"

namespace kestrel::verify {

class YoungAccepts {
 public:
  // Ignores one that was submitted less than 10 ms after the last.
  void add(Nanos submitted, record::Position position);
  void forget_before(Nanos submitted);
  // The position of the first that was submitted at that time or later.
  [[nodiscard]] std::optional<record::Position> first_from(Nanos submitted) const;

 private:
  // Each has a time and a position in turn. The first and last pages are in memory.
  struct Page {
    Shelf::Words words{};
    std::shared_ptr<const Shelf::Page> shelved{};
  };

  Shelf shelf_;
  std::deque<Page> pages_;
  std::size_t forgotten_ = 0;  // words of the first
  Nanos last_{};
};

}  // namespace kestrel::verify
