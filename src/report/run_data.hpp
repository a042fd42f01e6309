// What the page shows of one run, as JSON. Times are in microseconds.
#pragma once

#include <nlohmann/json.hpp>

#include "record/reader.hpp"
#include "report/named.hpp"

namespace kestrel::report {

using Json = nlohmann::ordered_json;

struct CheckedRun {
  // `why`: messages to explain, as parse_named takes them.
  CheckedRun(const std::filesystem::path& directory, std::span<const std::string> why);

  std::string name;
  record::Reader reader;
  std::vector<Named> named;
  verify::Verdict verdict;
};

Json outline_of(const CheckedRun& run);
// Charts over time, and the frames around at most `moments` moments.
Json detail_of(const CheckedRun& run, std::size_t moments);

}  // namespace kestrel::report
