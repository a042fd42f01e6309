#include "sim/program_checks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace kestrel::sim {
namespace {

// These keep a run of any length in bounded memory.
constexpr std::size_t kMostStates = 256;
constexpr std::size_t kPositionsKept = 1 << 16;

}  // namespace

void ProgramChecks::add(const node::Claim& claim) {
  std::string text(claim.text.data(), ::strnlen(claim.text.data(), claim.text.size()));
  if (claim.kind == node::Claim::Kind::state) {
    if (states_.size() < kMostStates || states_.contains(text)) return compare(states_[text], claim);
    text = fmt::format("check_state was given more than {} names", kMostStates);
  }
  assertions_.try_emplace(claim.node, record::ProgramFailure{claim.at, vehicle_.nodes[claim.node].name,
                                                             claim.life, "assertion", text});
}

void ProgramChecks::compare(State& state, const node::Claim& claim) {
  if (state.differed && !state.camps.contains(claim.position)) return;
  std::vector<Camp>& camps = state.camps[claim.position];
  if (const auto same = std::ranges::find(camps, claim.digest, &Camp::digest); same != camps.end()) {
    same->nodes |= only(claim.node);
  } else if (camps.size() < kMaxNodes) {
    camps.push_back({claim.digest, only(claim.node), claim.at, claim.life, claim.node});
  }
  if (camps.size() > 1) {
    state = {.camps = {{claim.position, camps}}, .differed = true};
  } else if (state.camps.size() > kPositionsKept) {
    state.camps.erase(state.camps.begin());
  }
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
