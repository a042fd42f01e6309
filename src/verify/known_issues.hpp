// The list of docs/known-issues.toml, as it was when this was built.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel::verify {

struct KnownIssue {
  std::string id;
  bool is_limit = false;  // no design could keep the promise
  std::vector<std::string> checks;
  std::string text;
  std::string evidence;  // empty unless it is a label

  // For a report, such as "known issue slow-rejoin, a bug of Kestrel's".
  [[nodiscard]] std::string title() const;
};

std::span<const KnownIssue> known_issues();
// Null if there is none, as for a stored label whose issue has since been cured.
const KnownIssue* known_issue(std::string_view id);

}  // namespace kestrel::verify
