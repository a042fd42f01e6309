#include "sim/program_checks.hpp"

#include <fmt/format.h>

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
    if (states_.size() < kMostStates || states_.contains(text)) return compare(claim, text);
    text = fmt::format("check_state was given more than {} names", kMostStates);
  }
  if (!contains(asserted_, claim.node)) fail(claim, "assertion", std::move(text));
  asserted_ |= only(claim.node);
}

void ProgramChecks::compare(const node::Claim& claim, const std::string& name) {
  State& state = states_[name];
  if (state.differed) return;
  const Witness first =
      state.first_told.try_emplace(claim.position, Witness{claim.digest, claim.life, claim.node})
          .first->second;
  if (state.first_told.size() > kPositionsKept) state.first_told.erase(state.first_told.begin());
  if (first.digest == claim.digest) return;
  state = {.first_told = {}, .differed = true};
  fail(claim, "state",
       fmt::format("\"{}\" at position {} is not the same as in {} (life {})", name, claim.position,
                   vehicle_.nodes[first.node].name, first.life));
}

void ProgramChecks::fail(const node::Claim& claim, const char* cause, std::string error) {
  failures_.push_back({claim.at, vehicle_.nodes[claim.node].name, claim.life, cause, std::move(error)});
}

}  // namespace kestrel::sim
