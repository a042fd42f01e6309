#include "junit/gate.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "vehicle/input_error.hpp"

namespace kestrel::junit {
namespace {

std::optional<std::string> shortfall(const Gate& gate, const nlohmann::json& summary) {
  const double share = summary.at("share_judged");
  if (share >= gate.least_judged.value_or(0)) return std::nullopt;
  return fmt::format("{:.1f}% of the messages were held to their deadline, and --min-judged asks for {:g}%",
                     std::floor(1000 * share) / 10, 100 * gate.least_judged.value_or(0));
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
