#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "cli/command.hpp"
#include "vehicle/input_error.hpp"
#include "verify/known_issues.hpp"

namespace kestrel::cli {
namespace {

// A run prints "[deadline]", and a campaign "timeliness/deadline" or "recovery/deadline".
std::string_view check_in(std::string_view name) {
  if (name.starts_with('[') && name.ends_with(']')) name = name.substr(1, name.size() - 2);
  return name.substr(name.find('/') + 1);
}

void print(const verify::KnownIssue& issue) {
  static const std::regex kLink(R"(\[([^\]]*)\]\([^)]*\))");
  fmt::print("{} ({})\n  {}\n", issue.id, issue.is_limit ? "a limit that no design removes" : "a bug",
             std::regex_replace(issue.text, kLink, "$1"));
  if (!issue.checks.empty()) fmt::print("  Fails as: {}.\n", fmt::join(issue.checks, ", "));
  if (!issue.evidence.empty())
    fmt::print("  Reports name it if the checker has seen that {}\n", issue.evidence);
}

class IssueCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"NAME", &name_, "An issue, or a check such as timeliness/deadline; otherwise all are listed"}};
  }

  int run() override {
    int found = 0;
    for (const verify::KnownIssue& issue : verify::known_issues()) {
      if (!name_.empty() && issue.id != name_ &&
          std::ranges::count(issue.checks, check_in(name_), check_in) == 0)
        continue;
      if (found++ != 0) fmt::print("\n");
      print(issue);
    }
    if (found == 0)
      throw vehicle::InputError(fmt::format("no known issue is named {0}, or fails as {0}", name_));
    return kExitOk;
  }

 private:
  std::string name_;
};

const bool kIssueListed =
    list<IssueCommand>("issue", "Look up a known issue by its name, or by a check that failed",
                       "kestrel issue membership/removal-time");

}  // namespace
}  // namespace kestrel::cli
