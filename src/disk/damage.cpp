#include "disk/damage.hpp"

#include <optional>
#include <random>

#include "disk/segment.hpp"

namespace kestrel::disk {
namespace {

struct Place {
  SegmentId segment = 0;
  std::size_t offset = 0;
};

// One of the medium's bytes, each as likely as any other.
std::optional<Place> draw_byte(Medium& medium, std::mt19937_64& random) {
  std::size_t total = 0;
  for (const SegmentId segment : medium.segments()) total += medium.size(segment);
  if (total == 0) return std::nullopt;
  std::size_t offset = random() % total;
  for (const SegmentId segment : medium.segments()) {
    if (offset < medium.size(segment)) return Place{segment, offset};
    offset -= medium.size(segment);
  }
  return std::nullopt;
}

}  // namespace

void wipe(Medium& medium) {
  for (const SegmentId segment : medium.segments()) medium.remove(segment);
}

// The log only grows, so every prefix of it is a state that it once had. Less than a block is nothing.
void roll_back(Medium& medium, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto cut = draw_byte(medium, random);
  if (!cut) return;
  for (const SegmentId segment : medium.segments()) {
    if (segment > cut->segment) medium.remove(segment);
  }
  medium.truncate(cut->segment, cut->offset);
  if (medium.segments().size() == 1 && scan(medium, cut->segment).blocks_end == 0) wipe(medium);
}

void flip_byte(Medium& medium, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto place = draw_byte(medium, random);
  if (!place) return;
  Buffer byte = medium.read(place->segment, place->offset, 1);
  byte.at(0) ^= static_cast<std::uint8_t>(1 + random() % 255);
  static_cast<void>(medium.write(place->segment, place->offset, byte));
}

}  // namespace kestrel::disk
