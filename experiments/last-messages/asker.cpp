// Calls fetch_latest as it joins and every 300 ms, and prints a line of JSON for each answer.
#include <cstdio>
#include <kestrel.hpp>
#include <string>
#include <utility>

namespace {

using kestrel::node::Position;

struct Asker : kestrel::node::Application {
  kestrel::node::Host* host = nullptr;
  std::string entries;
  kestrel::Nanos asked_at{};
  bool is_member = false;
  bool is_final = true;

  void ask() {
    host->set_timer(host->now() + std::chrono::milliseconds(300));
    if (!is_member || !host->fetch_latest()) return;
    asked_at = host->now();
    entries.clear();
    is_final = true;
  }
  void on_start(kestrel::node::Host& node) override { host = &node; }
  void on_view(Position /*position*/, kestrel::NodeSet /*members*/) override {
    if (!std::exchange(is_member, true)) ask();
  }
  void on_excluded() override { is_member = false; }
  void on_timer() override { ask(); }
  void on_fetched(Position position, const kestrel::node::Entry& entry) override {
    entries += (entries.empty() ? "\"" : ",\"") + host->vehicle().streams[entry.stream].name +
               "\":" + std::to_string(position);
  }
  void on_provisional(Position /*from*/) override { is_final = false; }
  void on_fetch_done() override {
    std::printf("{\"asked\":%ld,\"done\":%ld,\"final\":%d,\"entries\":{%s}}\n", asked_at.count() / 1000,
                host->now().count() / 1000, static_cast<int>(is_final), entries.c_str());
    std::fflush(stdout);
  }
};

}  // namespace

int main() { return kestrel::run<Asker>(); }
