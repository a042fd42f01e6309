#include "verify/young_accepts.hpp"

#include <utility>

namespace kestrel::verify {
namespace {

constexpr Nanos kSampleEvery = std::chrono::milliseconds(10);

Nanos time_of(std::uint64_t word) { return Nanos{static_cast<Nanos::rep>(word)}; }

}  // namespace

void YoungAccepts::add(Nanos submitted, record::Position position) {
  if (!pages_.empty() && submitted < last_ + kSampleEvery) return;
  last_ = submitted;
  if (pages_.empty() || pages_.back().words.size() == Shelf::kPageWords) {
    if (pages_.size() > 1) pages_.back().shelved = shelf_.put(pages_.back().words);
    pages_.emplace_back();
  }
  pages_.back().words.push_back(static_cast<std::uint64_t>(submitted.count()));
  pages_.back().words.push_back(position);
}

void YoungAccepts::forget_before(Nanos submitted) {
  while (!pages_.empty()) {
    Page& page = pages_.front();
    if (page.shelved) page.words = std::exchange(page.shelved, nullptr)->read();
    for (; forgotten_ < page.words.size(); forgotten_ += 2) {
      if (time_of(page.words[forgotten_]) >= submitted) return;
    }
    pages_.pop_front();
    forgotten_ = 0;
  }
}

std::optional<record::Position> YoungAccepts::first_from(Nanos submitted) const {
  std::size_t next = forgotten_;
  for (const Page& page : pages_) {
    const Shelf::Words fetched = page.shelved ? page.shelved->read() : Shelf::Words{};
    const Shelf::Words& words = page.shelved ? fetched : page.words;
    for (; next < words.size(); next += 2) {
      if (time_of(words[next]) >= submitted) return words[next + 1];
    }
    next = 0;
  }
  return std::nullopt;
}

}  // namespace kestrel::verify
