#include "record/bodies.hpp"

#include <xxhash.h>

namespace kestrel::record {

can::Bytes digest_of(ByteSpan body) {
  return std::bit_cast<can::Bytes>(XXH3_64bits(body.data(), body.size()));
}

void pack_body(std::vector<std::uint8_t>& packed, ByteSpan bytes) {
  static_assert(kMaxMessageBytes - 1 == UINT8_MAX);
  if (bytes.size() < kLong) return;
  packed.push_back(static_cast<std::uint8_t>(bytes.size() - 1));
  packed.insert(packed.end(), bytes.begin(), bytes.end());
}

std::optional<ByteSpan> unpack_body(ByteSpan& packed) {
  if (packed.empty() || packed.size() < packed.front() + 2U) return std::nullopt;
  const ByteSpan body = packed.subspan(1, packed.front() + 1U);
  packed = packed.subspan(1 + body.size());
  return body;
}

bool Bodies::add(ByteSpan body) {
  return bodies_.try_emplace(std::bit_cast<std::uint64_t>(digest_of(body)), body.begin(), body.end()).second;
}

ByteSpan Bodies::find(const can::Bytes& digest) const {
  const auto found = bodies_.find(std::bit_cast<std::uint64_t>(digest));
  return found == bodies_.end() ? ByteSpan{} : found->second;
}

}  // namespace kestrel::record
