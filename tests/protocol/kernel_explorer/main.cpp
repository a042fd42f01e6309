// Visits every state of the kernel within some bounds, breadth first, and prints a shortest counterexample.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "protocol/core/kernel/invariant.hpp"
#include "world.hpp"

namespace kestrel::explorer {
namespace {

class Search {
 public:
  explicit Search(const Bounds& bounds) : world_(bounds) {}

  std::size_t run() {
    states_.number(world_.first());
    arrivals_.emplace_back();
    const World::Visit visit = [this](const State& state) {
      if (states_.number(state) == arrivals_.size()) arrivals_.push_back({current_, world_.step()});
    };
    for (; current_ < states_.size(); ++current_) world_.expand(states_[current_], visit);
    return states_.size();
  }

  void print_path() const { print({current_, world_.step()}); }

 private:
  struct Arrival {
    std::size_t from = 0;
    Step step;
  };

  void print(const Arrival& arrival) const {
    if (arrival.from != 0) print(arrivals_[arrival.from]);
    const auto& [seat, action, argument] = arrival.step;
    fmt::print("  seat {} {}{}\n", seat, action, argument ? fmt::format(" {}", *argument) : "");
  }

  World world_;
  Catalogue<State, StateHash> states_;
  std::vector<Arrival> arrivals_;
  std::size_t current_ = 0;
};

const Search* running = nullptr;

}  // namespace

void fail(std::string_view what) {
  fmt::print("Counterexample: {}\n", what);
  running->print_path();
  std::exit(EXIT_FAILURE);
}

}  // namespace kestrel::explorer

void kestrel::protocol::core::invariant_broken(int number) {
  explorer::fail(fmt::format("invariant {} broke", number));
}

int main(int argc, char** argv) {
  using namespace kestrel::explorer;
  Bounds bounds;
  CLI::App app("Explores the kernel exhaustively. Exits 1 with a counterexample.");
  app.add_option("--seats", bounds.seats, "Computers")->check(CLI::Range(1, kMostSeats));
  app.add_option("--restless", bounds.restless, "How many of them may call, ask to join or restart");
  app.add_option("--ballots", bounds.ballots, "Ballots in each round");
  app.add_option("--bids", bounds.bids, "Ballots after the first that are for bids");
  app.add_option("--outsiders", bounds.outsiders, "Computers that do not vote in ballot 0");
  app.add_option("--rounds", bounds.rounds, "Rounds in each era");
  app.add_option("--calls", bounds.calls, "Calls of an era");
  app.add_option("--requests", bounds.requests, "Requests to join");
  app.add_option("--restarts", bounds.restarts, "Restarts");
  app.add_option("--disks", bounds.disks, "Restarts that may find an old or empty disk");
  app.add_option("--failing", bounds.failing, "How many computers' slow disks may fail a sync");
  app.add_flag("--new-disks", bounds.new_disks, "Start with blank disks, and not in era 1");
  app.add_flag("--slow-disks", bounds.slow_disks, "Make each sync a step of its own");
  app.add_flag("--stepwise", bounds.stepwise, "Make hearing each message a step of its own");
  CLI11_PARSE(app, argc, argv);

  Search search(bounds);
  running = &search;
  fmt::print("No counterexample in {} states\n", search.run());
  running = nullptr;
}
