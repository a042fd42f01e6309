#include "provenance/provenance.hpp"

#include <fmt/format.h>
#include <nettle/sha2.h>

#include <fstream>
#include <set>

namespace kestrel::provenance {
namespace {

namespace fs = std::filesystem;

bool is_file(const fs::path& path) {
  std::error_code unreadable;
  return is_regular_file(path, unreadable);
}

std::string sha256_of(const fs::path& file) {
  sha256_ctx hash{};
  sha256_init(&hash);
  std::ifstream bytes(file, std::ios::binary);
  for (std::array<char, 1 << 16> block{}; bytes.read(block.data(), block.size()).gcount() > 0;)
    sha256_update(&hash, bytes.gcount(), reinterpret_cast<const std::uint8_t*>(block.data()));
  std::array<std::uint8_t, SHA256_DIGEST_SIZE> digest{};
  sha256_digest(&hash, digest.size(), digest.data());
  return bytes.eof() ? fmt::format("{:02x}", fmt::join(digest, "")) : "";
}

}  // namespace

std::string version() { return KESTREL_VERSION; }

record::Input input(std::string role, const fs::path& file) {
  return {std::move(role), file, is_file(file) ? sha256_of(file) : ""};
}

record::Provenance of_run(const fs::path& vehicle_file, const vehicle::Vehicle& vehicle,
                          const fs::path& scenario_file) {
  record::Provenance made{version(), {input("vehicle", vehicle_file)}};
  if (!scenario_file.empty()) made.inputs.push_back(input("scenario", scenario_file));
  std::set<std::string> words;
  for (const vehicle::Node& node : vehicle.nodes) words.insert(node.program.begin(), node.program.end());
  for (const std::string& word : words) {
    if (is_file(word)) made.inputs.push_back(input("program", word));
  }
  return made;
}

}  // namespace kestrel::provenance
