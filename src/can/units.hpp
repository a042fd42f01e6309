// Time, node and bus identities shared by every layer.
#pragma once

#include <bit>
#include <chrono>
#include <cstdint>
#include <span>

namespace kestrel {

// A duration, or an instant as the duration since its clock's origin.
using Nanos = std::chrono::nanoseconds;
using Seconds = std::chrono::duration<double>;
// Later than any run, yet safe to add a duration to.
inline constexpr Nanos kNever{INT64_MAX / 4};
inline constexpr Nanos kLongAgo{-INT64_MAX / 4};

using NodeId = std::uint8_t;     // index in the vehicle file
using StreamId = std::uint16_t;  // index in the vehicle file
using NodeSet = std::uint64_t;   // bit i is node i
using BusId = std::uint8_t;      // 0 is bus a, 1 is bus b
using BusSet = std::uint8_t;     // bit i is bus i
using SegmentId = std::uint8_t;  // index in the vehicle file

using ByteSpan = std::span<const std::uint8_t>;

inline constexpr int kMaxNodes = 64;
inline constexpr int kMaxComputers = 9;
inline constexpr int kMaxStreams = 2000;
inline constexpr int kMaxMessageBytes = 256;
inline constexpr int kBusCount = 2;
inline constexpr NodeId kNoNode = 0xFF;
inline constexpr BusSet kBothBuses = 3;

constexpr NodeSet only(NodeId node) {
  if (sizeof(void*) == sizeof(NodeSet)) return NodeSet{1} << node;
  const NodeSet bit = 1U << node % 32;  // as in contains()
  return node < 32 ? bit : bit << 32;
}
constexpr BusSet bus_bit(BusId bus) { return static_cast<BusSet>(1U << bus); }
constexpr bool contains(NodeSet set, NodeId node) {
  if (sizeof(void*) == sizeof set) return (set >> node & 1U) != 0;
  // A 32-bit processor takes eight instructions to shift the whole set.
  return (static_cast<std::uint32_t>(node < 32 ? set : set >> 32) >> node % 32 & 1U) != 0;
}

// Of a narrower set too, such as the computers' seats, which a 32-bit processor walks in far less code.
template <class Set, class Visit>
constexpr void for_each_node(Set nodes, Visit visit) {
  for (std::conditional_t<sizeof nodes <= sizeof(unsigned), unsigned, NodeSet> set = nodes; set != 0;
       set &= set - 1)
    visit(static_cast<NodeId>(std::countr_zero(set)));
}

}  // namespace kestrel
