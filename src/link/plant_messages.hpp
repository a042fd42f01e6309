// After a Hello and a Welcome, a request is a time and InputChanges, and a reply is a PlantReply, the
// outputs and the inputs' resting values.
#pragma once

#include "link/messages.hpp"

namespace kestrel::link::plant_messages {

inline constexpr const char* kPlantVariable = "KESTREL_PLANT";  // the number of its end of the socket
inline constexpr std::size_t kLongestRequest = 256 << 20;

struct PlantReply {
  Nanos failed_check_at = kNever;  // the texts of these two come last
  Nanos thrown_at = kNever;
  std::uint32_t check_bytes = 0;
  std::uint32_t is_final = 1;  // or else it only tells of the check, from within a step
};

template <class Item>
void append(std::string& bytes, std::span<const Item> items) {
  bytes.append(reinterpret_cast<const char*>(items.data()), items.size_bytes());
}

template <class Item>
std::span<const Item> take_items(Message& rest, std::size_t count) {
  if (count > rest.size() / sizeof(Item)) throw LinkError("its message has too few bytes");
  const std::span items(reinterpret_cast<const Item*>(rest.data()), count);
  rest = rest.subspan(items.size_bytes());
  return items;
}

}  // namespace kestrel::link::plant_messages
