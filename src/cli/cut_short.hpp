// For the commands that print a record, whose output cannot show that a part of it is missing.
#pragma once

#include <fmt/format.h>

#include "record/reader.hpp"

namespace kestrel::cli {

inline void remark_on_gaps(const record::Reader& reader, Nanos from, Nanos to) {
  const std::vector<record::Gap> gaps = reader.gaps_between(from, to);
  if (gaps.empty()) return;
  fmt::print(stderr, "kestrel: the record no longer has {}, which {} dropped\n", record::to_text(gaps),
             record::cause_of(gaps));
}

inline void remark_if_cut_short(const record::Reader& reader) {
  const record::Extent extent = reader.extent();
  if (extent.finished) return;
  fmt::print(
      stderr,
      "kestrel: the record stops at {:.3f} s: it is cut short, or its run was killed or is still going\n",
      Seconds(std::max(extent.to, Nanos{0})).count());
}

}  // namespace kestrel::cli
