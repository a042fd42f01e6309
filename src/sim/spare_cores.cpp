#include "sim/spare_cores.hpp"

#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <sstream>

namespace kestrel::sim {
namespace {

// Those are the likeliest to share a cache with it.
std::vector<int> nearest_others(std::vector<int> cores, int own) {
  std::erase(cores, own);
  std::ranges::stable_sort(cores, {}, [own](int core) { return std::abs(core - own); });
  return cores;
}

int most_for(const SpareCores::Options& options) {
  return options.count != 0 ? options.count : SpareCores::kMostUseful;
}

}  // namespace

std::vector<link::Share> share_out(NodeSet nodes, std::span<const std::uint64_t> turns,
                                   std::span<const int> cores) {
  std::vector<NodeId> busiest;
  for_each_node(nodes, [&](NodeId node) { busiest.push_back(node); });
  std::ranges::stable_sort(busiest, std::greater{}, [&](NodeId node) { return turns[node]; });
  // Every node hears every frame, which is about as much work as all the turns.
  const std::uint64_t hearing = std::reduce(turns.begin(), turns.end()) / busiest.size() + 1;
  std::vector<link::Share> shares;
  for (const int core : cores) shares.push_back({core});
  std::vector<std::uint64_t> loads(cores.size());
  for (const NodeId node : busiest) {
    const auto least = std::ranges::min_element(loads);
    *least += turns[node] + hearing;
    shares[least - loads.begin()].nodes |= only(node);
  }
  return shares;
}

std::vector<int> SpareCores::for_loading(const Options& options) {
  if (options.allowed.size() < 2) return {};
  if (const Idleness now = read_idleness();
      options.count == 0 && 2 * now.runnable > std::ssize(now.cores) + 2)
    return {};
  std::vector<int> cores{::sched_getcpu()};
  for (const int core : nearest_others(options.allowed, cores.front())) {
    if (std::ssize(cores) < most_for(options) && try_to_claim(core)) cores.push_back(core);
  }
  return cores;
}

SpareCores::~SpareCores() {
  if (spread_) link::pin(0, home_);
}

SpareCores::Idleness SpareCores::read_idleness() {
  Idleness seen{link::WallClock::now(), {}};
  const Nanos tick = Nanos{std::chrono::seconds(1)} / ::sysconf(_SC_CLK_TCK);
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line);) {
    std::string name;
    std::array<std::int64_t, 5> counts{};  // user, nice, system, idle, waiting for a disk
    std::istringstream(line.substr(0, 120)) >> name >> counts[0] >> counts[1] >> counts[2] >> counts[3] >>
        counts[4];
    if (name == "procs_running") seen.runnable = static_cast<int>(counts[0]);
    if (name.starts_with("cpu") && name != "cpu")
      seen.cores[std::stoi(name.substr(3))] = (counts[3] + counts[4]) * tick;
  }
  return seen;
}

std::vector<int> SpareCores::claim_others(int own) {
  std::vector<int> others = nearest_others(options_.allowed, own);
  int wanted = std::min(std::popcount(nodes_), most_for(options_) - 1);
  if (options_.count == 0) {
    const Idleness before = std::exchange(last_look_, read_idleness());
    constexpr Nanos kRounding = std::chrono::milliseconds(10);
    const Nanos least = std::max<Nanos>((last_look_.at - before.at) * 7 / 8 - kRounding, kRounding);
    std::erase_if(others, [&](int core) {
      const auto earlier = before.cores.find(core);
      return earlier == before.cores.end() || last_look_.cores[core] - earlier->second < least;
    });
    // Where threads queue for cores, one that happens to be idle will not stay so.
    wanted = std::min(wanted, static_cast<int>(before.cores.size()) - last_look_.runnable);
  }
  std::vector<int> claimed;
  for (const int core : others) {
    if (std::ssize(claimed) >= wanted) break;
    if (claims_.emplace_back(try_to_claim(core)) || options_.count != 0) claimed.push_back(core);
  }
  return claimed;
}

bool SpareCores::spread(const Engine& engine, link::Crew& crew) try {
  const int own = ::sched_getcpu();
  const std::vector<int> others = claim_others(own);
  // One other core would have nearly all the work to itself.
  if (std::ssize(others) < (options_.count != 0 ? 1 : 2)) {
    claims_.clear();
    return false;
  }
  claims_.push_back(try_to_claim(own));  // unless it has that already
  crew.spread(share_out(nodes_, engine.turns(), others));
  link::pin(0, {&own, 1});
  most_cores_ = std::max(most_cores_, others.size() + 1);
  return spread_ = true;
} catch (const std::system_error&) {
  claims_.clear();  // it is short of threads or descriptors, and needs neither
  return false;
}

void SpareCores::gather(link::Crew& crew) {
  if (!std::exchange(spread_, false)) return;
  crew.spread({});
  link::pin(0, home_);
  claims_.clear();
  if (options_.count == 0) last_look_ = read_idleness();
}

bool SpareCores::attend(const Engine& engine, link::Crew& crew) {
  if (options_.count != 0) return spread_ || spread(engine, crew);
  const Spreading::Reading now{link::WallClock::now().time_since_epoch(), engine.now()};
  if (!spreading_) {
    spreading_.emplace(now);
    last_look_ = read_idleness();
  }
  const Spreading::Advice advice = spreading_->advise(now);
  if (advice == Spreading::Advice::gather) gather(crew);
  if (advice == Spreading::Advice::spread)
    spread(engine, crew) ? spreading_->on_spread(now) : spreading_->on_none_spare(now);
  return spread_;
}

void SpareCores::report(std::map<std::string, std::uint64_t>& counters) const {
  // Otherwise it would depend on the load, and only a summary's wall time may.
  if (options_.count != 0 && most_cores_ > 1) counters["cores"] = most_cores_;
}

}  // namespace kestrel::sim
