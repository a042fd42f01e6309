#include "campaign/run_set.hpp"

#include <fmt/format.h>

#include <sstream>

namespace kestrel::campaign {

RunSet RunSet::parse(const std::string& text) {
  RunSet set;
  std::istringstream words(text);
  for (std::uint64_t first = 0; words >> first;) {
    std::uint64_t last = first;
    if (words.peek() == '-') words.ignore() >> last;
    if (last >= first) set.add(first, last - first + 1);
  }
  return set;
}

void RunSet::add(std::uint64_t first, std::uint64_t count) {
  if (count == 0) return;
  std::uint64_t last = first + count - 1;
  auto next = lasts_.upper_bound(first);
  if (next != lasts_.begin() && (first == 0 || std::prev(next)->second >= first - 1)) first = (--next)->first;
  for (; next != lasts_.end() && (next->first == 0 || next->first - 1 <= last); next = lasts_.erase(next))
    last = std::max(last, next->second);
  lasts_[first] = last;
}

RunSet& RunSet::operator+=(const RunSet& other) {
  for (const auto& [first, last] : other.lasts_) add(first, last - first + 1);
  return *this;
}

RunSet RunSet::shifted(std::uint64_t by) const {
  RunSet set;
  for (const auto& [first, last] : lasts_) set.add(first + by, last - first + 1);
  return set;
}

RunSet RunSet::common_with(const RunSet& other) const {
  RunSet set;
  for (auto ours = lasts_.begin(), theirs = other.lasts_.begin();
       ours != lasts_.end() && theirs != other.lasts_.end();) {
    const std::uint64_t first = std::max(ours->first, theirs->first);
    const std::uint64_t last = std::min(ours->second, theirs->second);
    if (first <= last) set.add(first, last - first + 1);
    ++(ours->second == last ? ours : theirs);
  }
  return set;
}

bool RunSet::contains(std::uint64_t number) const {
  const auto next = lasts_.upper_bound(number);
  return next != lasts_.begin() && std::prev(next)->second >= number;
}

std::uint64_t RunSet::size() const {
  std::uint64_t count = 0;
  for (const auto& [first, last] : lasts_) count += last - first + 1;
  return count;
}

std::string RunSet::text() const {
  std::vector<std::string> ranges;
  ranges.reserve(lasts_.size());
  for (const auto& [first, last] : lasts_)
    ranges.push_back(last == first ? std::to_string(first) : fmt::format("{}-{}", first, last));
  return fmt::to_string(fmt::join(ranges, " "));
}

}  // namespace kestrel::campaign
