// Which computers hold each position of the log. Positions that are held alike are kept together, so the cost
// of a question does not grow with the log or with the number of its eras.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "record/events.hpp"

namespace kestrel::verify {

struct Holders {
  bool accepted = false;  // or followed by an accepted message in its era
  NodeSet real = 0;       // synced or not
  NodeSet synced = 0;
  NodeSet ideal = 0;   // those that would hold it, had all the spare capacity gone into copying
  NodeSet listed = 0;  // in the computer's last inventory of its disk

  [[nodiscard]] NodeSet real_or_ideal() const { return real | ideal; }
  auto operator<=>(const Holders&) const = default;

  KESTREL_SAVED(accepted, real, synced, ideal, listed);
};

class Copies {
 public:
  using Position = record::Position;
  struct Alike {
    std::set<Position> firsts;  // of its unbroken ranges
    std::uint64_t entries = 0;

    KESTREL_SAVED(firsts, entries);
  };

  Copies();

  [[nodiscard]] const std::map<Holders, Alike>& by_holders() const { return by_holders_; }
  [[nodiscard]] Position end_of(Position first) const { return ranges_.upper_bound(first)->first; }
  [[nodiscard]] const Holders& at(Position position) const {
    return std::prev(ranges_.upper_bound(position))->second;
  }

  // `edit` is given each Holders to change in place.
  void change(Position first, Position end, auto edit) {
    for (end = std::min(end, kEnd); first < end;) {
      const auto next = ranges_.upper_bound(first);
      const Position stop = std::min(end, next->first);
      Holders holders = std::prev(next)->second;
      edit(holders);
      if (holders != std::prev(next)->second) assign(first, stop, holders);
      first = stop;
    }
  }
  void change_all(auto edit) {
    std::vector<std::pair<Position, Position>> changing;
    for (const auto& [holders, alike] : by_holders_) {
      Holders edited = holders;
      edit(edited);
      if (edited == holders) continue;
      for (const Position first : alike.firsts) changing.emplace_back(first, end_of(first));
    }
    for (const auto& [first, end] : changing) change(first, end, edit);
  }

  KESTREL_SAVED(ranges_, by_holders_);

 private:
  using Ranges = std::map<Position, Holders>;
  static constexpr Position kEnd = ~Position{0};

  // All of it must lie in one range.
  void assign(Position first, Position end, const Holders& holders);
  void split(Position at);
  void join(Position at);
  void index(Ranges::const_iterator range);
  void unindex(Ranges::const_iterator range);

  Ranges ranges_;  // each lasts until the next
  std::map<Holders, Alike> by_holders_;
};

}  // namespace kestrel::verify
