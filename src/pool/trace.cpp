#include "pool/trace.hpp"

#include <xxhash.h>

namespace kestrel::pool {

void Trace::add_failure(std::string failure, const std::string& text) {
  if (failures.empty()) words = text.substr(0, text.find('\n'));
  failures.insert(std::move(failure));
}

std::uint64_t hash_after(std::uint64_t hash, const record::Attempt& attempt) {
  const std::array<std::int64_t, 2> head{attempt.start.count(), attempt.frame.id};
  hash = XXH3_64bits_withSeed(head.data(), sizeof head, hash);
  return XXH3_64bits_withSeed(attempt.view().data, attempt.view().size(), hash);
}

std::uint64_t hash_of(const record::Event& event) {
  const std::array<std::int64_t, 4> fields{event.at.count(), event.node, event.stream,
                                           static_cast<int>(event.kind)};
  return XXH3_64bits(fields.data(), sizeof fields);
}

}  // namespace kestrel::pool
