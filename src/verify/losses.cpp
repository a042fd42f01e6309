#include "verify/losses.hpp"

namespace kestrel::verify {
namespace {

// Visits each range that leads up to an accepted message.
void for_each_accepted(const Copies& copies, bool only_unheld, auto visit) {
  for (const auto& [holders, alike] : copies.by_holders()) {
    if (!holders.accepted || (only_unheld && holders.real != 0)) continue;
    for (const record::Position first : alike.firsts) visit(first, copies.end_of(first), holders.real);
  }
}

// When the earliest of those that overlap the range was lost.
Nanos lost_at(const Losses::ByFirst& losses, record::Position first, record::Position end) {
  Nanos at = kNever;
  for (auto loss = losses.lower_bound(end); loss != losses.begin() && (--loss)->second.end > first;)
    at = std::min(at, loss->second.at);
  return at;
}

}  // namespace

bool Losses::note(const Copies& copies, Nanos now) {
  ByFirst unheld;
  bool fresh = false;
  for_each_accepted(copies, true, [&](Position first, Position end, NodeSet) {
    if (end <= limit_) return;
    const Nanos at = lost_at(unheld_, first, end);
    fresh |= at == kNever;
    unheld[first] = {end, std::min(at, now)};
  });
  unheld_ = std::move(unheld);
  return fresh;
}

// They had their copies for as long as those were promised.
void Losses::on_replaced(NodeSet disks) {
  passed_.change_all([&](Holders& holders) {
    if ((holders.real & disks) != 0) holders = {};
  });
}

void Losses::on_lacked(const record::Holding& lacked) {
  passed_.change(lacked.first, lacked.end, [&](Holders& holders) { holders.listed |= only(lacked.node); });
}

Losses::ByFirst Losses::on_dropped(const record::Holding& dropped, const Copies& copies) {
  for_each_accepted(copies, false, [&](Position first, Position end, NodeSet real) {
    passed_.change(std::max(first, limit_), std::min(end, dropped.end), [&](Holders& holders) {
      holders.accepted = true;
      holders.real = real;
    });
  });
  limit_ = std::max(limit_, dropped.end);
  const NodeSet disk = only(dropped.node);
  passed_.change(0, dropped.end, [&](Holders& holders) {
    if ((holders.real & ~holders.listed & disk) != 0) holders = {.listed = holders.listed};
    holders.real &= ~disk;
    holders.listed &= ~disk;
  });

  ByFirst lost;
  for_each_accepted(passed_, true, [&](Position first, Position end, NodeSet) {
    lost[first] = {end, std::min(lost_at(unheld_, first, end), dropped.at)};
  });
  for (const auto& [first, loss] : lost)
    passed_.change(first, loss.end, [](Holders& holders) { holders = {}; });
  return lost;
}

}  // namespace kestrel::verify
