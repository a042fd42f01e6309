#include "store/check_note.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>

namespace kestrel::store {
namespace {

// As it is written, before its checksum.
using Words = std::array<std::uint64_t, sizeof(verify::CheckedLog) / sizeof(std::uint64_t)>;

std::uint64_t checksum_of(const Words& words) { return XXH3_64bits(words.data(), sizeof words); }

}  // namespace

std::optional<verify::CheckedLog> read_check_note(const std::filesystem::path& run) {
  std::ifstream file(run / kCheckNote);
  Words words{};
  std::uint64_t checksum = 0;
  for (std::uint64_t& word : words) file >> word;
  if (!(file >> checksum) || checksum != checksum_of(words)) return std::nullopt;
  return std::bit_cast<verify::CheckedLog>(words);
}

void write_check_note(const std::filesystem::path& run, const verify::CheckedLog& checked) {
  const auto words = std::bit_cast<Words>(checked);
  std::ofstream(run / kCheckNote) << fmt::format("{} {}\n", fmt::join(words, " "), checksum_of(words));
}

}  // namespace kestrel::store
