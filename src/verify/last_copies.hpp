// Which disks have synced each stream's last accepted message, once the retention limit has passed it.
#pragma once

#include "verify/copies.hpp"

namespace kestrel::verify {

class LastCopies {
 public:
  using Position = record::Position;

  // Whether or not it is accepted, a later message may take the place of the one before.
  void on_delivered(StreamId stream) {
    if (const auto last = by_stream_.extract(stream)) holders_.erase(last.mapped());
  }
  // The limit passes that stream's last message, which those disks hold.
  void on_passed(StreamId stream, Position position, const Holders& holders) {
    by_stream_[stream] = position;
    holders_[position] = {.synced = holders.real, .listed = holders.listed};
  }
  void on_holding(const record::Holding& holding) {
    using enum record::Holding::Kind;
    const NodeSet node = only(holding.node);
    if (holding.kind == inventory) {
      for (auto& [position, one] : holders_) one.synced = (one.synced & ~node) | (one.listed & node);
      return;
    }
    if (holding.kind != synced && holding.kind != listed && holding.kind != unlisted) return;
    for (auto one = holders_.lower_bound(holding.first); one != holders_.end() && one->first < holding.end;
         ++one) {
      NodeSet& set = holding.kind == synced ? one->second.synced : one->second.listed;
      set = holding.kind == unlisted ? set & ~node : set | node;
    }
  }
  void on_replaced(NodeSet disks) {
    for (auto& [position, one] : holders_) one.synced &= ~disks;
  }

  // How many of those that one of the `holders` has that disk lacks.
  [[nodiscard]] std::uint64_t lacked_by(NodeId disk, NodeSet holders) const {
    return std::ranges::count_if(holders_, [&](const auto& one) {
      return (one.second.synced & holders) != 0 && !contains(one.second.synced, disk);
    });
  }

  KESTREL_SAVED(by_stream_, holders_);

 private:
  std::map<StreamId, Position> by_stream_;
  std::map<Position, Holders> holders_;
};

}  // namespace kestrel::verify
