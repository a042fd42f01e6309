// --min-judged: a build server can fail a result in which too few messages were held to their deadline.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "junit/junit.hpp"

namespace kestrel::junit {

// Each `summary` is that of a run, a fleet or a campaign.
struct Gate {
  std::optional<double> least_judged;

  // Throws vehicle::InputError.
  void validate() const;
  // Says so on standard error if not.
  [[nodiscard]] bool passes(const nlohmann::json& summary) const;
  // Adds a case, if there is a minimum.
  void add_to(Suite& suite, const nlohmann::json& summary) const;
};

}  // namespace kestrel::junit
