#include "deploy/core_checks.hpp"

#include "protocol/core/codec/bits.hpp"
#include "protocol/core/codec/decode.hpp"

namespace kestrel::deploy {
namespace {

namespace core = protocol::core;

std::optional<core::Part> part_in(const core::StreamPlan& stream, const can::Frame& frame) {
  for (core::Part part; part.count < core::kCounts; ++part.count) {
    if (read_part(stream, frame, part)) return part;
  }
  return std::nullopt;
}

bool has_expected_count(const core::Plan& plan, StreamId id, int count, const Misreading& misreading) {
  const bool own = decode(plan, misreading.sent).stream == id;
  const std::optional<can::Frame> known = own ? misreading.sent : misreading.newest;
  if (!known) return count == 0;
  const auto part = part_in(plan.streams[id], *known);
  return part && count == (part->count + (own ? 0 : 1)) % core::kCounts;
}

bool check_bytes_fit(const core::Plan& plan, StreamId id, const core::Part& part) {
  const core::StreamPlan& stream = plan.streams[id];
  if (stream.check_size == 0) return true;
  // Only a consent is checked. Unless the count tells which frame that is, all are taken to fail.
  if (plan.consents()) return core::kCounts % stream.parts == 0 && (part.count + 1) % stream.parts != 0;
  const auto bytes = std::bit_cast<can::Bytes>(part.word);
  return stream.parts == 1 &&
         core::BitReader(ByteSpan(bytes).subspan(stream.bytes)).get(8 * stream.check_size) ==
             check_of(plan, id, ByteSpan(bytes).first(stream.bytes));
}

}  // namespace

bool passes_checks(const core::Plan& plan, const Misreading& misreading) {
  using enum core::Format;
  const core::Decoded read = decode(plan, misreading.read);
  if (!read.is(data)) {
    // A parcel has one hash for all of its parts, and a dismissal holds a number that its reader knows.
    return row_of(read.format).check_bits == 0 && !read.is(foreign) && !read.is(part) && !read.is(dismissal);
  }
  if (read.stream == core::kNoStream) return false;
  const auto contents = part_in(plan.streams[read.stream], misreading.read);
  return contents && has_expected_count(plan, read.stream, contents->count, misreading) &&
         check_bytes_fit(plan, read.stream, *contents);
}

}  // namespace kestrel::deploy
