// The nodes' lines as each turn brings them, long before the record has put them in order.
#pragma once

#include "node/turn.hpp"
#include "record/bodies.hpp"

namespace kestrel::sim {

class LineTap {
 public:
  virtual void on_lines(const node::Reply& lines) = 0;

 protected:
  ~LineTap() = default;
};

// Calls `visit` with the batch, position, entry and bytes of each message that one of `nodes` has delivered.
void for_each_message(const node::Reply& lines, NodeSet nodes, auto visit) {
  if (lines.deliveries.empty() || !contains(nodes, lines.deliveries.front().batch.node)) return;
  record::Bodies bodies;
  for (ByteSpan rest = lines.bodies; const auto body = record::unpack_body(rest);) bodies.add(*body);
  const record::HistoryEntry* entry = lines.entries.data();
  for (const node::Delivered& delivered : lines.deliveries) {
    for (std::uint32_t index = 0; index < delivered.entries; ++index, ++entry) {
      if (!entry->is_view())
        visit(delivered.batch, delivered.batch.first + index, *entry, bodies.payload(*entry));
    }
  }
}

}  // namespace kestrel::sim
