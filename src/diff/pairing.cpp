#include "diff/pairing.hpp"

#include <algorithm>
#include <map>
#include <tuple>

namespace kestrel::diff {
namespace {

std::vector<Pair> pair_by_name(const auto& ones, const auto& others) {
  std::vector<Pair> pairs;
  std::map<std::string_view, int> places;
  for (int index = 0; index < std::ssize(ones); ++index) {
    places[ones[index].name] = index;
    pairs.push_back({.one = index});
  }
  for (int index = 0; index < std::ssize(others); ++index) {
    const auto place = places.find(others[index].name);
    (place == places.end() ? pairs.emplace_back() : pairs[place->second]).other = index;
  }
  return pairs;
}

bool begin_alike(const auto& ones, const auto& others) {
  const auto [one, other] =
      std::ranges::mismatch(ones, others, [](const auto& a, const auto& b) { return a.name == b.name; });
  return one == ones.end() || other == others.end();
}

}  // namespace

Pairing::Pairing(const vehicle::Vehicle& one, const vehicle::Vehicle& other)
    : nodes_(pair_by_name(one.nodes, other.nodes)),
      streams_(pair_by_name(one.streams, other.streams)),
      classes_(pair_by_name(one.classes, other.classes)),
      numbers_agree_(begin_alike(one.nodes, other.nodes) && begin_alike(one.streams, other.streams) &&
                     begin_alike(one.segments, other.segments)),
      others_format_(other) {
  for_each_node(one.all_nodes(), [&](NodeId node) {
    if (nodes_[node].other != node) moved_ |= only(node);
  });
}

bool Pairing::same_nodes(NodeSet one, NodeSet other) const {
  NodeSet renumbered = one & ~moved_;
  for_each_node(one & moved_, [&](NodeId node) {
    if (nodes_[node].other != Pair::kAbsent) renumbered |= only(static_cast<NodeId>(nodes_[node].other));
  });
  return renumbered == other && std::popcount(one) == std::popcount(other);
}

bool Pairing::same(const Line& one, const Line& other) const {
  const auto same_content = [&]<class Kind>(const Kind& what) {
    const Kind* others = std::get_if<Kind>(&other.what);
    return others != nullptr && same(what, *others);
  };
  return one.new_life == other.new_life && std::visit(same_content, one.what);
}

bool Pairing::same(const Logged& one, const Logged& other) const {
  if (one.position != other.position || one.entry.is_view() != other.entry.is_view()) return false;
  if (one.entry.is_view()) return same_nodes(one.entry.members(), other.entry.members());
  const auto fields = [](const record::HistoryEntry& entry) {
    return std::tie(entry.data, entry.size, entry.late);
  };
  return same_stream(one.entry.stream, other.entry.stream) && fields(one.entry) == fields(other.entry);
}

bool Pairing::same(const record::Event& one, const record::Event& other) const {
  const auto fields = [](const record::Event& event) {
    return std::tie(event.kind, event.n, event.data, event.size, event.position, event.late, event.reason);
  };
  return fields(one) == fields(other) &&
         (one.kind == record::EventKind::excluded || same_stream(one.stream, other.stream));
}

// A record has more of a fault than a history shows, so the printed lines decide.
bool Pairing::same(record::Fault one, const record::Fault& other) const {
  const auto as_set = [](NodeId node) { return node == kNoNode ? 0 : only(node); };
  const bool same_class = one.class_index < 0 || other.class_index < 0
                              ? one.class_index == other.class_index
                              : classes_.at(one.class_index).other == other.class_index;
  if (!same_class || !same_nodes(as_set(one.node), as_set(other.node)) || !same_nodes(one.side, other.side))
    return false;
  one.class_index = other.class_index;
  one.node = other.node;
  one.side = other.side;
  one.at = other.at;
  std::array<std::string, 2> texts;
  others_format_.append(texts[0], one);
  others_format_.append(texts[1], other);
  return texts[0] == texts[1];
}

}  // namespace kestrel::diff
