#include "sim/program_checks.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::sim {
namespace {

// These keep a run of any length in bounded memory.
constexpr std::size_t kMostStates = 256;
constexpr std::size_t kPositionsKept = 1 << 16;

}  // namespace

void ProgramChecks::add(const node::Claim& claim) {
  std::string text(claim.words());
  if (claim.kind == node::Claim::Kind::reached) {
    if (marks_.add(claim)) return;
    text = fmt::format("reached was given more than {} names", MarkLog::kMostNames);
  } else if (claim.kind == node::Claim::Kind::state) {
    if (states_.size() < kMostStates || states_.contains(text)) {
      const GivenState given{text, claim.position, claim.digest, claim.at, claim.life, claim.node};
      if (compare(states_[text], given) && file_) keep(given);
      return;
    }
    text = fmt::format("check_state was given more than {} names", kMostStates);
  }
  assertions_.try_emplace(claim.node, record::ProgramFailure{claim.at, vehicle_.nodes[claim.node].name,
                                                             claim.life, "assertion", text});
}

bool ProgramChecks::compare(State& state, const GivenState& given) {
  if (state.differed && !state.camps.contains(given.position)) return false;
  std::vector<Camp>& camps = state.camps[given.position];
  const bool first = camps.empty();
  if (const auto same = std::ranges::find(camps, given.digest, &Camp::digest); same != camps.end()) {
    same->nodes |= only(given.node);
  } else if (camps.size() < kMaxNodes) {
    camps.push_back({given.digest, only(given.node), given.at, given.life, given.node});
  }
  if (camps.size() > 1) {
    state = {.camps = {{given.position, camps}}, .differed = true};
  } else if (state.camps.size() > kPositionsKept) {
    state.camps.erase(state.camps.begin());
  }
  return first;
}

// Later ones are from after a backup that has been restored, whose positions may be used again.
void ProgramChecks::keep_states_in(const std::filesystem::path& file, Nanos earlier_end) {
  for (const GivenState& given : file_.emplace(file).read()) {
    if (given.at <= earlier_end && given.node < vehicle_.nodes.size()) compare(states_[given.name], given);
  }
  rewrite_file();
}

void ProgramChecks::keep(const GivenState& given) {
  file_.value().append(given);
  if (file_.value().lines() > 2 * kPositionsKept * states_.size()) rewrite_file();
}

void ProgramChecks::rewrite_file() {
  std::vector<GivenState> kept;
  for (const auto& [name, state] : states_) {
    for (const auto& [position, camps] : state.camps)
      kept.push_back({name, position, camps[0].digest, camps[0].at, camps[0].life, camps[0].first});
  }
  file_.value().replace(kept);
}

// The smallest camp is the likeliest to be wrong.
record::ProgramFailure ProgramChecks::difference_in(const std::string& name, const State& state) const {
  const auto& [position, camps] = *state.camps.begin();
  const Camp& odd = *std::ranges::min_element(camps.rbegin(), camps.rend(), {},
                                              [](const Camp& camp) { return std::popcount(camp.nodes); });
  NodeSet others = 0;
  for (const Camp& camp : camps) others |= &camp != &odd ? camp.nodes : 0;
  std::vector<std::string_view> names;
  for_each_node(others, [&](NodeId node) { names.push_back(vehicle_.nodes[node].name); });
  return {
      odd.at, vehicle_.nodes[odd.first].name, odd.life, "state",
      fmt::format("\"{}\" at position {} is not the same as in {}", name, position, fmt::join(names, ", "))};
}

std::vector<record::ProgramFailure> ProgramChecks::failures() const {
  std::vector<record::ProgramFailure> all;
  all.reserve(assertions_.size());
  for (const auto& [node, failure] : assertions_) all.push_back(failure);
  for (const auto& [name, state] : states_) {
    if (state.differed) all.push_back(difference_in(name, state));
  }
  return all;
}

}  // namespace kestrel::sim
