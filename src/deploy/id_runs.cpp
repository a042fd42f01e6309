#include "deploy/id_runs.hpp"

#include <algorithm>

namespace kestrel::deploy {
namespace {

using namespace protocol::core;

// The first identifier from the run's own on that it gets wrong.
std::uint32_t end_of(const IdRun& run, std::span<const IdUse> uses) {
  std::uint32_t id = run.first_id;
  while (id < uses.size() && run.at(id) == uses[id]) ++id;
  return id;
}

IdRun longest_run(std::uint16_t first_id, std::span<const IdUse> uses) {
  const IdRun same{uses[first_id], first_id};
  const auto stride = static_cast<std::uint8_t>(std::min<std::uint32_t>(end_of(same, uses) - first_id, 255));
  return std::ranges::max({same, IdRun{same.first, first_id, stride, IdRun::Counts::index},
                           IdRun{same.first, first_id, stride, IdRun::Counts::owner}},
                          {}, [&](const IdRun& run) { return end_of(run, uses); });
}

}  // namespace

IdRuns::IdRuns(std::vector<IdUse> uses) {
  uses.resize(IdTable::kIds);
  for (std::uint32_t id = 0; id < uses.size();) {
    runs_.push_back(longest_run(static_cast<std::uint16_t>(id), uses));
    id = end_of(runs_.back(), uses);
    const std::size_t blocks = id / IdTable::kIdsPerBlock;
    run_of_block_.resize(blocks, static_cast<std::uint16_t>(runs_.size() - 1));
  }
}

}  // namespace kestrel::deploy
