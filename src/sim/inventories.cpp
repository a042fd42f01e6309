#include "sim/inventories.hpp"

#include <utility>

namespace kestrel::sim {

void Inventories::add(const record::Holding& holding, record::Sequencer& sink) {
  using Kind = record::Holding::Kind;
  Disk& disk = disks_[holding.node];
  if (holding.kind == Kind::listed) {
    disk.next.emplace(holding.first, holding.end);
    return;
  }
  if (holding.kind == Kind::inventory) {
    const auto add_difference = [&](const Ranges& these, const Ranges& not_those, Kind kind) {
      for (const auto& range : these) {
        if (!not_those.contains(range))
          sink.add(record::Holding{holding.at, range.first, range.second, holding.node, kind});
      }
    };
    add_difference(disk.last, disk.next, Kind::unlisted);
    add_difference(disk.next, disk.last, Kind::listed);
    disk.last = std::exchange(disk.next, {});
  }
  sink.add(holding);
}

}  // namespace kestrel::sim
