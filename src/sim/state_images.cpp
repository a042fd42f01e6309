#include "sim/state_images.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace kestrel::sim {
namespace {

constexpr std::size_t kPiece = sizeof node::Claim::text;
// 3.5 MB, and seconds of most vehicles.
constexpr std::size_t kChangesKept = 1 << 14;
constexpr std::size_t kBytesShown = 64;

}  // namespace

StateImages::Place StateImages::take(const std::string& name, NodeId node) {
  Image& image = images_[node][name];
  for (const node::Claim& piece : pieces_[node]) {
    const std::size_t offset = piece.position;
    if (offset >= node::kLargestStateShown || piece.digest > node::kLargestStateShown) continue;
    image.size = piece.digest;
    image.bytes.resize(std::max({image.bytes.size(), offset + kPiece, image.size}));
    if (latest_.size() == kChangesKept) latest_.pop_front();
    std::memcpy(latest_.emplace_back(Change{&image, offset, {}}).before.data(), &image.bytes[offset], kPiece);
    std::memcpy(&image.bytes[offset], piece.text.data(), kPiece);
    ++changes_;
  }
  pieces_[node].clear();
  return {changes_, image.size};
}

std::optional<StateBytes> StateImages::recall(const std::string& name, NodeId node, Place place,
                                              std::uint64_t digest) const {
  if (!images_.contains(node) || !images_.at(node).contains(name)) return std::nullopt;
  const Image& image = images_.at(node).at(name);
  StateBytes bytes = image.bytes;
  std::uint64_t since = changes_ - place.changes;
  for (auto change = latest_.rbegin(); change != latest_.rend() && since > 0; ++change, --since) {
    if (change->image == &image) std::memcpy(&bytes[change->offset], change->before.data(), kPiece);
  }
  bytes.resize(place.size);
  return node::digest_of_state(bytes) == digest ? std::optional(bytes) : std::nullopt;
}

std::string difference_text(std::string_view one_name, const StateBytes& one, std::string_view other_name,
                            const StateBytes& other) {
  const std::size_t first = std::ranges::mismatch(one, other).in1 - one.begin();
  const std::size_t from = first < kBytesShown ? 0 : first / 16 * 16 - 16;
  const std::size_t width = std::max(one_name.size(), other_name.size());
  const auto row = [&](std::string_view name, std::span<const std::byte> bytes) {
    const auto shown = bytes.subspan(from).first(std::min(kBytesShown, bytes.size() - from));
    return fmt::format("\n    {:<{}}  {:02x}{}", name, width, fmt::join(shown, ""),
                       from + shown.size() < bytes.size() ? "..." : "");
  };
  const std::string sizes = one.size() == other.size() ? fmt::to_string(one.size())
                                                       : fmt::format("{} and {}", one.size(), other.size());
  return fmt::format("{}{}\n    {:{}}  {:>{}} they first differ at byte {}, of {}{}", row(one_name, one),
                     row(other_name, other), "", width, "^^", 2 * (first - from + 1), first, sizes,
                     from == 0 ? "" : fmt::format("; shown from byte {}", from));
}

}  // namespace kestrel::sim
