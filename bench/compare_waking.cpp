// Runs a campaign's seeds with lazy and with eager waking, and names those whose histories differ.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "campaign/suite.hpp"
#include "protocol/core/codec/hash.hpp"
#include "sim/in_memory.hpp"

namespace kestrel {
namespace {

using protocol::core::hash;

// Of everything that each application saw and each bus carried, with the times.
class Fingerprint final : public record::Observer {
 public:
  void on_event(const record::Event& event) override {
    add(event.node, event.at.count(), event.kind, event.stream, event.n, event.position, event.late,
        event.reason);
  }
  void on_delivery(const record::Delivery& delivery) override {
    for_each_node(delivery.nodes, [&](NodeId node) {
      for (const record::HistoryEntry& entry : delivery.entries)
        add(node, delivery.at.count(), delivery.first, entry.stream, entry.members(), entry.late);
    });
  }
  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& attempt : attempts) {
      add(kMaxNodes + attempt.bus, attempt.start.count(), attempt.end.count(), attempt.frame.id,
          std::bit_cast<std::uint64_t>(attempt.frame.data));
    }
  }
  [[nodiscard]] std::uint64_t value() const { return std::reduce(digests_.begin(), digests_.end()); }

 private:
  void add(int line, auto... words) { digests_[line] = hash(digests_[line], line, words...); }

  std::array<std::uint64_t, kMaxNodes + kBusCount> digests_{};
};

campaign::Json run(sim::Job job, bool eager) {
  job.eager = eager;
  Fingerprint fingerprint;
  sim::Extras extras;
  extras.observers = {&fingerprint};
  const verify::Verdict verdict = sim::run_in_memory(job, std::move(extras));
  return {{"history", fingerprint.value()}, {"late_wakes", verdict.end.counters.at("late_wakes")}};
}

int compare(const campaign::Suite& suite, int jobs) {
  std::vector<std::uint64_t> runs(suite.size());
  std::iota(runs.begin(), runs.end(), 0);
  int differing = 0;
  std::uint64_t all_histories = 0;
  campaign::for_each_in_parallel(
      runs, jobs,
      [&](std::uint64_t number) {
        const sim::Job job = suite.job(number);
        return campaign::Json::array({run(job, false), run(job, true)});
      },
      [&](std::uint64_t number, const campaign::Json& both) {
        all_histories += both[1].at("history").get<std::uint64_t>();
        if (both[0] == both[1] && both[0].at("late_wakes") == 0) return;
        ++differing;
        fmt::print("{}: lazy {}, eager {}\n", suite.name_of(number), both[0].dump(), both[1].dump());
        std::fflush(stdout);
      });
  fmt::print("{} of {} runs differ. Fingerprint of the eager histories: {:016x}\n", differing, runs.size(),
             all_histories);
  return differing == 0 ? 0 : 1;
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) try {
  kestrel::campaign::Spec spec;
  int jobs = kestrel::campaign::core_count();
  CLI::App app(
      "Compare the histories of lazy and eager waking. The options are those of `kestrel campaign`.");
  app.add_option("--seed", spec.first_seed);
  app.add_option("--seeds", spec.seeds);
  app.add_option("--protocol", spec.protocol);
  app.add_flag("--relentless", spec.relentless);
  app.add_option("--jobs", jobs)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  return kestrel::compare(kestrel::campaign::Suite(spec), jobs);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
