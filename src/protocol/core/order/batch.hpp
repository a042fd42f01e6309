// What a round's names stand for, given the pool and the view.
#pragma once

#include <array>

#include "protocol/core/codec/names.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/order/pool.hpp"

namespace kestrel::protocol::core {

class Batch {
 public:
  static constexpr std::size_t kMissingKept = 4;

  Batch(const Plan& plan, const Pool& pool, Arena& arena);

  void read(Names names, NodeSet view);
  void read(std::span<const Rank> ranks, NodeSet view);
  // As if it had read the same names.
  void copy(const Batch& other);
  // As if an accept named the next so many lists, and nothing else.
  void read_lists(int count, NodeSet view);

  // The parts of messages in the order of their delivery, with the lists and the requests to join among them.
  [[nodiscard]] std::span<const CellNo> cells() const { return cells_.first(size_); }
  // Whether it held every list, and so knows all that is named.
  [[nodiscard]] bool readable() const { return readable_; }
  [[nodiscard]] std::size_t missing_count() const { return missing_count_; }
  [[nodiscard]] std::span<const CellNo> missing() const {
    return std::span(missing_).first(std::min(missing_count_, kMissingKept));
  }
  // Of the payloads, if none is missing.
  [[nodiscard]] std::uint32_t contents() const;
  [[nodiscard]] Digest lists() const { return lists_; }
  [[nodiscard]] NodeSet toggles() const { return toggles_; }
  [[nodiscard]] int lead() const { return lead_ % plan_.seats(); }
  // The lead goes right round, by which the leader makes itself the source of the shared clock.
  [[nodiscard]] bool claims_clock() const { return lead_ >= plan_.seats(); }

 private:
  void add(std::span<const Rank> ranks, NodeSet view, bool from_list);
  void add_list(NodeSet view);
  std::span<const Rank> take_short_messages(std::span<const Rank> ranks);
  bool take(Rank rank);
  void weigh();

  const Plan& plan_;
  const Pool& pool_;
  std::span<CellNo> cells_;
  std::size_t size_ = 0;
  std::span<std::uint8_t> taken_;  // by rank; zero between calls
  std::array<CellNo, kMissingKept> missing_{};
  std::size_t missing_count_ = 0;
  std::size_t named_ = 0;
  Digest payloads_ = 0;
  Digest lists_ = 0;
  NodeSet toggles_ = 0;
  int lead_ = 0;
  bool readable_ = true;
};

}  // namespace kestrel::protocol::core
