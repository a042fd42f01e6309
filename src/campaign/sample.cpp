#include "campaign/sample.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace kestrel::campaign {

void add_to(Sample& sample, const Sample& more) {
  if (more.empty()) return;
  sample.insert(sample.end(), more.begin(), more.end());
  std::ranges::sort(sample, {}, &Specimen::run);
  std::set<std::string> met;
  for (Specimen& specimen : sample)
    std::erase_if(specimen.situations, [&](const std::string& one) { return !met.insert(one).second; });
  std::erase_if(sample, [](const Specimen& one) { return one.situations.empty(); });
}

void SpecimenTaker::on_mark(const node::Claim& mark) {
  const std::string_view name = mark.words();
  events_ +=
      XXH3_64bits_withSeed(name.data(), name.size(), pool::hash_of({.at = mark.at, .node = mark.node}));
  situations_.insert(fmt::format("mark {}", name));
}

void SpecimenTaker::on_life(Nanos, NodeId node, std::uint32_t) { note(node, "restart"); }

void SpecimenTaker::on_event(const record::Event& event) {
  events_ += pool::hash_of(event);
  const std::string_view kind = record::kEventNames.at(static_cast<std::size_t>(event.kind));
  if (event.kind == record::EventKind::submit) {
    if (streams_.insert(event.stream).second) situations_.insert(fmt::format("stream {}", event.stream));
  } else if (event.kind == record::EventKind::refuse) {
    note(event.node, fmt::format("{} {}", kind, static_cast<int>(event.reason)));
  } else {
    note(event.node, event.late ? "late accept" : kind);
  }
}

// Any program may act on the loss of any node.
void SpecimenTaker::on_delivery(const record::Delivery& delivery) {
  for (const record::HistoryEntry& entry : delivery.entries) {
    if (entry.is_view()) {
      for_each_node(vehicle_.all_nodes() & ~entry.members(),
                    [&](NodeId node) { situations_.insert("without " + vehicle_.nodes[node].name); });
    } else if (entry.late) {
      for_each_node(delivery.nodes, [&](NodeId node) { note(node, "late"); });
    }
  }
}

void SpecimenTaker::on_attempts(std::span<const record::Attempt> attempts) {
  for (const record::Attempt& attempt : attempts) frames_ = pool::hash_after(frames_, attempt);
}

void SpecimenTaker::note(NodeId node, std::string_view what) {
  if (contains(vehicle_.programmed_nodes(), node))
    situations_.insert(fmt::format("{} {}", vehicle_.nodes[node].name, what));
}

}  // namespace kestrel::campaign
