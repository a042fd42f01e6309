// A replica for mission.py: 1 kB, with a setting that is written once. It prints how long each join took.
// Each time it also fetches a limit, which is written once in a stream that is no input.
#include <cstdio>
#include <kestrel.hpp>

namespace {

using kestrel::node::Position;

struct Settings {
  std::uint64_t commands = 0;
  std::uint8_t setting = 0;
  std::array<std::uint8_t, 1000> table{};

  void apply(Position position, const kestrel::node::Entry& input, std::string_view stream) {
    if (stream == "radio.setting") {
      setting = input.data[0];
    } else {
      table[(++commands + position) % table.size()] ^= input.data[0];
    }
  }
};

struct Computer : kestrel::Replicated<Settings> {
  kestrel::node::Host* host = nullptr;
  std::optional<kestrel::Nanos> joined_at;
  bool has_limit = false;

  Computer() : Replicated("obc") {}

  void on_start(kestrel::node::Host& node) override { host = &node; }
  void on_view(Position /*position*/, kestrel::NodeSet /*members*/) override {
    joined_at = joined_at.value_or(host->now());
  }
  void on_excluded() override { joined_at.reset(); }
  void on_in_step(Position /*position*/) override {
    if (!joined_at) return;
    host->check(state()->setting == 0x5A, "the setting of the first second is gone");
    std::printf("in step after %.1f ms with %lu commands\n", 1e-6 * (host->now() - *joined_at).count(),
                state()->commands);
    std::fflush(stdout);
    if (host->fetch_latest()) has_limit = false;
  }
  void on_fetched(Position /*position*/, const kestrel::node::Entry& entry) override {
    has_limit |= entry.stream == host->stream("radio.limit") && entry.data[0] == 0xC3;
  }
  void on_fetch_done() override {
    host->check(has_limit, "the limit of the first second is gone");
    std::printf("fetched the limit\n");
    std::fflush(stdout);
  }
};

}  // namespace

int main() { return kestrel::run<Computer>(); }
