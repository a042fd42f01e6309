#include "sim/program_checks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "record/copied_paths.hpp"

namespace kestrel::sim {
namespace {

// These keep a run of any length in bounded memory.
constexpr std::size_t kMostStates = 256;
constexpr std::size_t kPositionsKept = 1 << 16;

}  // namespace

void ProgramChecks::add(const node::Claim& claim) {
  if (claim.kind == node::Claim::Kind::state_piece) return images_.add_piece(claim);
  std::string text(claim.words());
  if (claim.kind == node::Claim::Kind::reached) {
    if (marks_.add(claim)) return;
    text = fmt::format("reached was given more than {} names", MarkLog::kMostNames);
  } else if (claim.kind == node::Claim::Kind::state) {
    if (states_.size() < kMostStates || states_.contains(text)) {
      const GivenState given{text, claim.position, claim.digest, claim.at, claim.life, claim.node};
      if (compare(states_[text], given, images_.take(text, claim.node)) && file_) keep(given);
      return;
    }
    text = fmt::format("check_state was given more than {} names", kMostStates);
  }
  assertions_.try_emplace(
      claim.node, record::ProgramFailure{claim.at, vehicle_.nodes[claim.node].name, claim.life, "assertion",
                                         record::with_users_paths(text)});
}

bool ProgramChecks::compare(State& state, const GivenState& given, StateImages::Place place) {
  if (state.differed && !state.camps.contains(given.position)) return false;
  std::vector<Camp>& camps = state.camps[given.position];
  const bool first = camps.empty();
  if (const auto same = std::ranges::find(camps, given.digest, &Camp::digest); same != camps.end()) {
    same->nodes |= only(given.node);
  } else if (camps.size() < kMaxNodes) {
    camps.push_back({given.digest, only(given.node), given.at, given.life, given.node, place});
  }
  if (camps.size() > 1) {
    for (const Camp& camp : camps) {
      if (state.bytes.contains(camp.digest)) continue;
      const bool is_given = camp.digest == given.digest;
      if (auto bytes = images_.recall(given.name, is_given ? given.node : camp.first,
                                      is_given ? place : camp.place, camp.digest))
        state.bytes[camp.digest] = *bytes;
    }
    state = {.camps = {{given.position, camps}}, .differed = true, .bytes = std::move(state.bytes)};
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

// The smallest camp is the likeliest to be wrong, but only if some other is larger than all the rest.
record::ProgramFailure ProgramChecks::difference_in(const std::string& name, const State& state) const {
  auto [position, camps] = *state.camps.begin();
  std::ranges::sort(camps, {}, [](const Camp& camp) {
    return std::tuple(-std::popcount(camp.nodes), std::countr_zero(camp.nodes), camp.at);
  });
  const auto names_of = [&](NodeSet nodes) {
    std::vector<std::string_view> names;
    for_each_node(nodes, [&](NodeId node) { names.push_back(vehicle_.nodes[node].name); });
    return fmt::to_string(fmt::join(names, ", "));
  };
  const bool is_tie = std::popcount(camps[0].nodes) == std::popcount(camps[1].nodes);
  const Camp& one = is_tie ? camps[0] : camps.back();
  const Camp& other = is_tie ? camps[1] : camps[0];
  // A node may differ from an earlier life of its own.
  const auto label = [&](const Camp& camp) {
    return names_of(camp.nodes) + (one.nodes == other.nodes ? fmt::format(" (life {})", camp.life) : "");
  };
  const std::string shown = state.bytes.contains(one.digest) && state.bytes.contains(other.digest)
                                ? difference_text(label(one), state.bytes.at(one.digest), label(other),
                                                  state.bytes.at(other.digest))
                                : "";
  if (is_tie) {
    return {std::max(one.at, other.at), "", 0, "state",
            fmt::format(
                "\"{}\" at position {} is not the same in {} as in {}, and no majority says which is right{}",
                name, position, label(one), label(other), shown)};
  }
  NodeSet others = 0;
  for (const Camp& camp : camps) others |= &camp != &one ? camp.nodes : 0;
  return {one.at, vehicle_.nodes[one.first].name, one.life, "state",
          fmt::format("\"{}\" at position {} is not the same as in {}{}", name, position, names_of(others),
                      shown)};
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
