#include "verify/reported.hpp"

#include <algorithm>

#include "record/state.hpp"

namespace kestrel::verify {

std::vector<std::uint8_t> save_findings(const Findings& findings) { return record::save_state(findings); }

Findings load_findings(ByteSpan saved) {
  Findings findings;
  record::load_state(saved, findings);
  return findings;
}

void add_reported(const Findings& reported, Findings& findings) {
  for (std::size_t promise = 0; promise < findings.size(); ++promise) {
    Finding& finding = findings[promise];
    std::vector<Violation> forgotten = reported[promise].first;
    std::erase_if(forgotten, [&](const Violation& one) {
      return std::ranges::count(finding.first, one.check, &Violation::check) != 0;
    });
    finding.breaches = std::max(finding.breaches + forgotten.size(), reported[promise].breaches);
    for (const Violation& one : forgotten)
      finding.first.insert(std::ranges::upper_bound(finding.first, one.at, {}, &Violation::at), one);
  }
}

}  // namespace kestrel::verify
