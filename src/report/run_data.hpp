// What the page shows of one run.
#pragma once

#include "record/reader.hpp"
#include "report/json.hpp"
#include "report/report.hpp"
#include "verify/verdict.hpp"

namespace kestrel::report {

struct CheckedRun {
  CheckedRun(const std::filesystem::path& directory, const Wishes& wishes);

  std::filesystem::path folder;
  record::Reader reader;
  verify::Verdict verdict;
};

Json outline_of(const CheckedRun& run);
// Charts over time, and the frames around some moments. The page's room is shared by that many `runs`. The
// moments that were asked for come first, and "asked" counts them.
Json detail_of(const CheckedRun& run, const Wishes& wishes, std::size_t runs);

}  // namespace kestrel::report
