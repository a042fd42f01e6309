// Lends a running vehicle the cores that nobody else is using.
#pragma once

#include <map>

#include "sim/affinity.hpp"
#include "sim/engine.hpp"
#include "sim/spreading.hpp"

namespace kestrel::sim {

// Divides the nodes among the cores, so that each has about as much to do.
std::vector<link::Share> share_out(NodeSet nodes, std::span<const std::uint64_t> turns,
                                   std::span<const int> cores);

class SpareCores {
 public:
  // More gain under a tenth, since few nodes have a turn at the same time.
  static constexpr int kMostUseful = 4;

  struct Options {
    std::vector<int> allowed;
    int count = 0;  // with the bus's own, whether or not they are idle. With 0, as many as are.
  };

  // This thread's own, and a few that are probably idle. Nothing spins there, so a wrong guess costs little.
  static std::vector<int> for_loading(const Options& options);

  SpareCores(Options options, NodeSet nodes) : options_(std::move(options)), nodes_(nodes) {}
  SpareCores(const SpareCores&) = delete;
  SpareCores& operator=(const SpareCores&) = delete;
  ~SpareCores();

  // Every few milliseconds of a run that is under way. Returns whether the nodes are on other cores.
  bool attend(const Engine& engine, link::Crew& crew);
  void gather(link::Crew& crew);
  void report(std::map<std::string, std::uint64_t>& counters) const;

 private:
  struct Idleness {
    link::WallClock::time_point at;
    std::map<int, Nanos> cores;
    int runnable = 0;  // threads, on the whole machine
  };

  static Idleness read_idleness();
  std::vector<int> claim_others(int own);
  bool spread(const Engine& engine, link::Crew& crew);

  Options options_;
  NodeSet nodes_;
  std::vector<int> home_ = allowed_cores();  // the bus's, while it is alone
  Idleness last_look_;
  std::optional<Spreading> spreading_;
  std::vector<link::Fd> claims_;
  bool spread_ = false;
  std::size_t most_cores_ = 1;
};

}  // namespace kestrel::sim
