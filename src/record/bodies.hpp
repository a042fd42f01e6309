// Long messages, of more than eight bytes. An HistoryEntry or Event holds only a digest of one, which is
// enough to compare it. The bytes, its body, are passed beside them to whoever stores or prints it.
#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "record/events.hpp"

namespace kestrel::record {

can::Bytes digest_of(ByteSpan body);

// `line` is an HistoryEntry or an Event.
void set_payload(auto& line, ByteSpan bytes) {
  line.size = static_cast<std::uint8_t>(std::min<std::size_t>(bytes.size(), kLong));
  line.data = line.size == kLong ? digest_of(bytes) : can::first_eight(bytes);
}

// A series of bodies, each after one byte that gives its length less one. A short message adds nothing.
void pack_body(std::vector<std::uint8_t>& packed, ByteSpan bytes);
// Takes the first from the front of `packed`. None if that is empty or cut short.
std::optional<ByteSpan> unpack_body(ByteSpan& packed);

class Bodies {
 public:
  // Returns whether it is new.
  bool add(ByteSpan body);
  void clear() { bodies_.clear(); }
  [[nodiscard]] bool empty() const { return bodies_.empty(); }

  // The whole message of an HistoryEntry or an Event. Empty if that is long, and its body is not here.
  [[nodiscard]] ByteSpan payload(const auto& line) const {
    return line.size == kLong ? find(line.data) : std::span(line.data).first(line.size);
  }
  // Visits the body of each long message among `lines`.
  void visit(const auto& lines, auto visit_body) const {
    if (empty()) return;
    for (const auto& line : lines) {
      if (const ByteSpan bytes = payload(line); bytes.size() >= kLong) visit_body(bytes);
    }
  }

 private:
  [[nodiscard]] ByteSpan find(const can::Bytes& digest) const;

  std::unordered_map<std::uint64_t, std::vector<std::uint8_t>> bodies_;  // by digest
};

}  // namespace kestrel::record
