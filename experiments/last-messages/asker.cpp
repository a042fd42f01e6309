// Fetches as it joins and every 300 ms, and prints a line of JSON for each answer. It takes turns at
// fetch_latest and at a replay of its last few hundred positions or of the whole log, from chosen streams.
#include <cstdio>
#include <kestrel.hpp>
#include <random>
#include <string>
#include <utility>

namespace {

using kestrel::node::Position;

struct Asker : kestrel::node::Application {
  kestrel::node::Host* host = nullptr;
  std::mt19937 random;
  std::string question;
  std::string entries;
  kestrel::Nanos asked_at{};
  Position end = 0;
  Position provisional = 0;
  bool is_member = false;
  bool is_busy = false;
  bool replays = false;

  bool replay() {
    kestrel::node::StreamSet chosen;
    std::string names;
    const Position first = random() % 4 == 0 ? 0 : end - std::min<Position>(end, random() % 3000);
    for (kestrel::StreamId stream = end - first < 500 ? 0 : 1; stream < host->vehicle().streams.size();
         ++stream) {
      if (random() % 2 == 0) continue;
      chosen.add(stream);
      names += (names.empty() ? "\"" : ",\"") + host->vehicle().streams[stream].name + '"';
    }
    question = "\"first\":" + std::to_string(first) + ",\"end\":" + std::to_string(end) + ",\"streams\":[" +
               names + "],";
    return host->replay_streams({first, end}, chosen);
  }
  void ask() {
    host->set_timer(host->now() + std::chrono::milliseconds(300));
    if (!is_member || is_busy) return;
    question.clear();
    is_busy = std::exchange(replays, !replays) ? replay() : host->fetch_latest();
    asked_at = host->now();
    entries.clear();
    provisional = ~Position{0};
  }
  void on_start(kestrel::node::Host& node) override {
    host = &node;
    random.seed(100 * node.life() + node.self());
    replays = random() % 3 == 0;
  }
  void on_deliver(Position position, const kestrel::node::Entry& /*message*/) override { end = position + 1; }
  void on_view(Position position, kestrel::NodeSet /*members*/) override {
    end = position + 1;
    if (!std::exchange(is_member, true)) ask();
  }
  void on_excluded() override { is_member = false; }
  void on_timer() override { ask(); }
  void on_fetched(Position position, const kestrel::node::Entry& entry) override {
    entries += (entries.empty() ? "[\"" : ",[\"") + host->vehicle().streams[entry.stream].name + "\"," +
               std::to_string(position) + ']';
  }
  void on_provisional(Position from) override { provisional = from; }
  void on_fetch_done() override {
    is_busy = false;
    std::printf("{%s\"asked\":%ld,\"provisional\":%lu,\"entries\":[%s]}\n", question.c_str(),
                asked_at.count() / 1000, provisional, entries.c_str());
    std::fflush(stdout);
  }
};

}  // namespace

int main() { return kestrel::run<Asker>(); }
