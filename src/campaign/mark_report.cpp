#include "campaign/mark_report.hpp"

#include <fmt/format.h>

namespace kestrel::campaign {
namespace {

// The commonest first.
std::string kinds_text(const Counts& counts) {
  constexpr std::size_t kKindsOnALine = 6;
  std::vector<std::pair<std::string, std::uint64_t>> kinds(counts.begin(), counts.end());
  std::ranges::stable_sort(kinds, std::greater(), [](const auto& kind) { return kind.second; });
  std::string text;
  for (std::size_t index = 0; const auto& [kind, count] : kinds) {
    const bool ends_line = ++index % kKindsOnALine == 0;
    text += fmt::format("{} {}{}", kind, count, index == kinds.size() ? "" : ends_line ? ",\n       " : ", ");
  }
  return text;
}

}  // namespace

std::string marks_text(const std::map<std::string, MarkTally>& marks) {
  constexpr const char* kRow = "{:<32}{:>12}{:>12}{:>12}{:>12}\n";
  std::string text = fmt::format(kRow, "Marks aimed at", "reached", "disturbed", "runs aimed", "failed");
  std::vector<std::string_view> unreached;
  std::vector<std::string_view> undisturbed;
  for (const auto& [name, mark] : marks) {
    text += fmt::format(kRow, "  " + name, mark.reached, mark.disturbed, mark.aimed_runs, mark.failed_runs);
    if (mark.disturbed != 0) {
      text += fmt::format("    by {}\n", kinds_text(mark.disturbed_by));
    } else {
      (mark.reached == 0 ? unreached : undisturbed).push_back(name);
    }
  }
  if (!unreached.empty()) text += fmt::format("  never reached: {}\n", fmt::join(unreached, ", "));
  if (!undisturbed.empty()) text += fmt::format("  never disturbed: {}\n", fmt::join(undisturbed, ", "));
  return text;
}

bool was_never_aimed(const nlohmann::json& summary) {
  return !summary.at("plan").at("around").empty() && summary.at("runs") != 0 &&
         std::ranges::all_of(summary.at("marks"), [](const auto& mark) { return mark.at("reached") == 0; });
}

}  // namespace kestrel::campaign
