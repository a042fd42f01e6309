#include "pool/comparison.hpp"

#include <fmt/format.h>

#include "provenance/provenance.hpp"

namespace kestrel::pool {
namespace {

constexpr std::string_view kAdvice =
    "A file, a variable or a library must differ. If your programs need a file that has not travelled, give "
    "it "
    "to --send";
constexpr const char* kNoRepeat = "your programs do not repeat a run";

std::string contrast(const Trace& own, const Trace& pooled) {
  if (own.failures == pooled.failures) return "the history is another";
  const auto end_of = [](const Trace& one) {
    return one.failures.empty() ? "passes" : fmt::format("fails ({})", one.words);
  };
  return fmt::format("on the submitter it {}, and on the worker it {}", end_of(own), end_of(pooled));
}

}  // namespace

Rehearsal rehearse(const Fly& fly) {
  const Trace first = fly();
  const Trace second = fly();
  const bool fail_alike = first.failures == second.failures;
  return {second, first.history == second.history, fail_alike,
          fail_alike ? "" : (first.failures.empty() ? second : first).words};
}

void reproduce(const Rehearsal& rehearsal, const Fly& fly) {
  if (!rehearsal.history_repeats && !rehearsal.failures_repeat) return;
  const Trace flown = fly();
  if ((rehearsal.history_repeats && flown.history != rehearsal.trace.history) ||
      (rehearsal.failures_repeat && flown.failures != rehearsal.trace.failures))
    throw Refused(fmt::format("{}: {}. {}", kOtherRehearsal, contrast(rehearsal.trace, flown), kAdvice));
}

bool reconsider(Job& job, const Fly& rehearse_again) {
  if (!job.rehearsal.history_repeats || !change_since_submission(job).empty()) return false;
  job.rehearsal.history_repeats = rehearse_again().history == job.rehearsal.trace.history;
  return !job.rehearsal.history_repeats;
}

std::string change_since_submission(const Job& job) {
  if (std::error_code gone; !std::filesystem::equivalent(job.folders.at(0), ".", gone))
    return "the job was submitted from " + job.folders[0];
  for (const File& file : job.files) {
    if (!job.rehearsal.outputs.contains(file.path) && provenance::input("", file.path).sha256 != file.sha256)
      return file.path + " has changed since the job was submitted";
  }
  return "";
}

Finding compare(const Job& job, const Flights& flights) {
  using enum Finding::Kind;
  const Trace& pooled = flights.pooled;
  const Trace& own = flights.own;
  if (own == pooled) return {same};
  const bool fails_alike = own.failures == pooled.failures;
  if (fails_alike && !job.rehearsal.history_repeats) return {unknown, kNoRepeat};
  if (std::string change = change_since_submission(job); !change.empty()) {
    if (fails_alike || own.failures.empty()) return {unknown, change};
    // The programs may have made that change themselves.
    return {differs, fmt::format("{}, and {}", change, contrast(own, pooled)), true};
  }
  const auto difference = [&](const Trace& here) {
    return Finding{differs,
                   fmt::format("{} flies it otherwise than this machine: {}. {}", flights.machine,
                               contrast(here, pooled), kAdvice),
                   !here.failures.empty()};
  };
  // Whatever else is in doubt, what has failed here does not pass.
  const auto fails_only_here = [&](const Trace& here) {
    return pooled.failures.empty() && !here.failures.empty();
  };
  if (fails_only_here(own)) return difference(own);
  const Trace rehearsed = flights.rehearse_again();
  if (job.rehearsal.failures_repeat && rehearsed.failures != job.rehearsal.trace.failures) {
    if (fails_only_here(rehearsed)) return difference(rehearsed);
    return {unknown, "what your programs read on this machine has changed since the job was submitted"};
  }
  if (fails_alike && rehearsed.history != job.rehearsal.trace.history) return {unknown, kNoRepeat};
  const auto repeats = [&](const Trace& first, const Trace& again) {
    return fails_alike ? again == first : again.failures == first.failures;
  };
  const Trace own_again = flights.own_again();
  if (fails_only_here(own_again)) return difference(own_again);
  if (repeats(own, own_again) && repeats(pooled, flights.pooled_again())) return difference(own);
  return {unknown, kNoRepeat};
}

std::string comparison_text(const std::map<std::string, Finding>& findings) {
  int same = 0;
  std::map<std::string, std::vector<std::string>> unknown;  // by cause
  for (const auto& [name, finding] : findings) {
    if (finding.kind == Finding::Kind::same) ++same;
    if (finding.kind == Finding::Kind::unknown) unknown[finding.why].push_back(name);
  }
  std::string text = fmt::format(
      "Runs that this machine flew too, and that gave the same history and failures: {}.\n", same);
  for (const auto& [why, names] : unknown)
    text += fmt::format("NOT COMPARED, since {}: {}.\n", why, fmt::join(names, ", "));
  return text;
}

}  // namespace kestrel::pool
