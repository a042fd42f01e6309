#include "sim/kept_lines.hpp"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <nlohmann/json.hpp>

#include "vehicle/text_file.hpp"

namespace kestrel::sim {
namespace {

// A plant's row begins with its seconds. A heading has no time, and nor has a line that a kill has cut.
Nanos time_of(std::string_view row) {
  if (row.starts_with('{')) {
    const auto mark = nlohmann::json::parse(row, nullptr, false);
    return mark.contains("t") ? std::chrono::microseconds(mark["t"].get<std::int64_t>()) : kNever;
  }
  double seconds = 0;
  if (std::from_chars(row.begin(), row.end(), seconds).ec != std::errc{}) return kNever;
  return std::chrono::round<Nanos>(Seconds(seconds));
}

bool is_dropped(std::string_view row, std::span<const record::Gap> gaps) {
  const Nanos at = time_of(row);
  const auto gap = std::ranges::upper_bound(gaps, at, {}, &record::Gap::to);
  return gap != gaps.end() && gap->from <= at;
}

}  // namespace

std::string last_heading(std::istream& log, std::streamoff before) {
  std::string heading;
  log.seekg(0);
  for (std::streamoff at = 0; at < before && log.good();) {
    if (log.peek() == 't') {
      std::getline(log, heading);
      at += std::ssize(heading) + 1;
    } else {
      at += log.ignore(std::numeric_limits<std::streamsize>::max(), '\n').gcount();
    }
  }
  return heading;
}

bool KeptLines::drop(std::span<const record::Gap> gaps) {
  if (gaps.empty() || gaps.back().to - dropped_to_ <= keep_ / 2) return false;
  dropped_to_ = gaps.back().to;
  const std::filesystem::path draft = file_.string() + ".new";
  std::ifstream rows(file_);
  if (!rows) return false;
  std::ofstream kept(draft);
  for (std::string row; std::getline(rows, row);) {
    if (!is_dropped(row, gaps)) kept << row << '\n';
  }
  if (!rows.eof() || !kept.flush()) return false;  // the next try may find room
  vehicle::sync_to_disk(draft);
  std::filesystem::rename(draft, file_);
  return true;
}

}  // namespace kestrel::sim
