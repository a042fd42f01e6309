#include "verify/known_issues.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

namespace kestrel::verify {
namespace {

constexpr std::string_view kList =
#include "known_issues.inc"
    ;

std::vector<KnownIssue> read_list() {
  std::vector<KnownIssue> issues;
  const toml::table list = toml::parse(kList);
  for (const toml::node& node : *list["issue"].as_array()) {
    const toml::node_view one(node);
    KnownIssue& issue = issues.emplace_back(KnownIssue{.id = one["id"].value_or(""),
                                                       .is_limit = one["limit"].value_or(false),
                                                       .checks = {},
                                                       .text = one["text"].value_or(""),
                                                       .evidence = one["evidence"].value_or("")});
    if (const toml::array* checks = one["checks"].as_array()) {
      for (const toml::node& check : *checks) issue.checks.emplace_back(check.value_or(""));
    }
  }
  return issues;
}

}  // namespace

std::string KnownIssue::title() const {
  return fmt::format("known issue {}, {}", id,
                     is_limit ? "in which no design could keep the promise" : "a bug of Kestrel's");
}

std::span<const KnownIssue> known_issues() {
  static const std::vector<KnownIssue> kIssues = read_list();
  return kIssues;
}

const KnownIssue* known_issue(std::string_view id) {
  const auto found = std::ranges::find(known_issues(), id, &KnownIssue::id);
  return found == known_issues().end() ? nullptr : &*found;
}

}  // namespace kestrel::verify
