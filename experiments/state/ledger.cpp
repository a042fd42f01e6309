// ledger BYTES: a replica for oracle.py. Its state begins with a hash of all its inputs, and it writes each
// step of that hash to a file, so the oracle can walk back from any state to the inputs that made it.
#include <fcntl.h>
#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <kestrel.hpp>
#include <vector>

namespace {

using kestrel::node::Entry;
using kestrel::node::Position;

std::size_t state_bytes = 0;
int file = -1;

std::uint64_t mix(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * 0x9E3779B97F4A7C15;
  return hash ^ hash >> 29;
}

struct Ledger {
  std::vector<std::uint64_t> words = std::vector<std::uint64_t>(state_bytes / 8);

  void apply(Position position, const Entry& input, std::string_view stream) {
    std::string hex;
    std::uint64_t hash = mix(mix(words[0], 0x243F6A8885A308D3), position);
    for (const std::uint8_t byte : input.bytes()) {
      hex += {"0123456789abcdef"[byte >> 4], "0123456789abcdef"[byte & 15]};
      hash = mix(hash, byte);
    }
    dprintf(file, "apply %" PRIu64 " %" PRIu64 " %" PRIu64 " %s %s\n", position, words[0], hash,
            std::string(stream).c_str(), hex.c_str());
    words[0] = hash;
    words[1 + hash % (words.size() - 1)] += hash;
  }
  std::size_t save(std::span<std::uint8_t> image) const {
    if (image.size() >= state_bytes) std::memcpy(image.data(), words.data(), state_bytes);
    return state_bytes;
  }
  bool load(kestrel::ByteSpan image) {
    if (image.size() == state_bytes) std::memcpy(words.data(), image.data(), state_bytes);
    return image.size() == state_bytes;
  }
};

struct Program : kestrel::Replicated<Ledger> {
  Program() : Replicated("ledger") {}

  void on_start(kestrel::node::Host& host) override {
    const std::string path = std::string(std::getenv("KESTREL_FILES")) + "/" + std::getenv("KESTREL_NODE") +
                             "." + std::to_string(host.life());
    file = open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  }
  void on_in_step(Position position) override { claim("in_step", position); }
  void on_out_of_step() override { dprintf(file, "out_of_step 0\n"); }
  void on_doubt(Position from) override { dprintf(file, "doubt %" PRIu64 "\n", from); }
  void on_deliver(Position position, const Entry& /*message*/) override {
    if (state() != nullptr && position % 8 == 0) claim("claim", position);
  }

  // The sum depends on where each word lies.
  void claim(const char* kind, Position position) const {
    std::uint64_t sum = 0;
    for (std::size_t i = 1; i < state()->words.size(); ++i) sum += (2 * i + 1) * state()->words[i];
    dprintf(file, "%s %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", kind, position, state()->words[0], sum);
  }
};

}  // namespace

int main(int /*count*/, char** arguments) {
  state_bytes = std::stoul(arguments[1]);
  return kestrel::run<Program>();
}
