#include "junit/gate.hpp"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "vehicle/input_error.hpp"

namespace kestrel::junit {
namespace {

std::optional<std::string> shortfall(const Gate& gate, const nlohmann::json& summary) {
  constexpr std::array<std::pair<const char*, const char*>, 3> kShares{
      {{"share_judged", "of the messages were held to their deadline"},
       {"share_judged_since_resume", "of the messages since the resume were held to their deadline"},
       {"share_flown", "of the time was flown with a quorum"}}};
  const double least = gate.least_judged.value_or(0);
  for (const auto& [key, meaning] : kShares) {
    if (const double share = summary.value(key, 1.0); share < least) {
      return fmt::format("{:.1f}% {}, and --min-judged asks for {:g}%", std::floor(1000 * share) / 10,
                         meaning, 100 * least);
    }
  }
  return std::nullopt;
}

}  // namespace

void Gate::validate() const {
  if (const double least = least_judged.value_or(0); !(least >= 0 && least <= 1))
    throw vehicle::InputError("--min-judged takes a share from 0 to 1, such as 0.9");
}

bool Gate::passes(const nlohmann::json& summary) const {
  const std::optional<std::string> why = shortfall(*this, summary);
  if (why) fmt::print(stderr, "kestrel: too little was judged: {}\n", *why);
  return !why;
}

void Gate::add_to(Suite& suite, const nlohmann::json& summary) const {
  if (!least_judged) return;
  const std::optional<std::string> why = shortfall(*this, summary);
  suite.cases.push_back(
      {"share_judged", why ? Case::Outcome::failure : Case::Outcome::passed, why.value_or("")});
}

}  // namespace kestrel::junit
