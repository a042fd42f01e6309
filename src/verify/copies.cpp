#include "verify/copies.hpp"

namespace kestrel::verify {

Copies::Copies() : ranges_{{0, {}}, {kEnd, {}}} { index(ranges_.begin()); }

void Copies::index(Ranges::const_iterator range) {
  Alike& alike = by_holders_[range->second];
  alike.firsts.insert(range->first);
  alike.entries += std::next(range)->first - range->first;
}

void Copies::unindex(Ranges::const_iterator range) {
  const auto alike = by_holders_.find(range->second);
  alike->second.firsts.erase(range->first);
  alike->second.entries -= std::next(range)->first - range->first;
  if (alike->second.firsts.empty()) by_holders_.erase(alike);
}

void Copies::split(Position at) {
  const Holders holders = std::prev(ranges_.upper_bound(at))->second;
  if (ranges_.emplace(at, holders).second) by_holders_[holders].firsts.insert(at);
}

void Copies::join(Position at) {
  const auto range = ranges_.find(at);
  if (at == 0 || at == kEnd || std::prev(range)->second != range->second) return;
  by_holders_[range->second].firsts.erase(at);
  ranges_.erase(range);
}

void Copies::assign(Position first, Position end, const Holders& holders) {
  split(first);
  split(end);
  const auto range = ranges_.find(first);
  unindex(range);
  range->second = holders;
  index(range);
  join(end);
  join(first);
}

}  // namespace kestrel::verify
