#include "report/plant_log.hpp"

#include <charconv>
#include <fstream>

#include "sim/kept_lines.hpp"

namespace kestrel::report {
namespace {

std::optional<double> number_at_front(std::string_view text) {
  double number = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc{}) return std::nullopt;
  return number;
}

std::optional<Nanos> time_of_row(std::string_view line) {
  const std::optional<double> seconds = number_at_front(line);
  if (!seconds || !(std::abs(*seconds) < Seconds(kNever).count())) return std::nullopt;
  return std::chrono::round<Nanos>(Seconds(*seconds));
}

// The names after the time's.
std::vector<std::string> names_in_heading(std::string_view line) {
  std::vector<std::string> names(1);
  bool quoted = false;
  for (char before = 0; const char letter : line) {
    if (letter == '"') {
      if (!quoted && before == '"') names.back() += '"';
      quoted = !quoted;
    } else if (letter == ',' && !quoted) {
      names.emplace_back();
    } else if (letter != '\r') {
      names.back() += letter;
    }
    before = letter;
  }
  names.erase(names.begin());
  return names;
}

// By bisection, to the start of a line that is a little before the first row from that time.
void seek_row(std::ifstream& input, Nanos at) {
  constexpr std::streamoff kCloseEnough = 4096;
  std::string line;
  std::streamoff low = input.tellg();
  for (std::streamoff high = input.seekg(0, std::ios::end).tellg(); high - low > kCloseEnough;) {
    const std::streamoff middle = (low + high) / 2;
    const std::streamoff start = std::getline(input.seekg(middle), line).tellg();
    if (std::getline(input, line).good() && time_of_row(line).value_or(kNever) < at) {
      low = start;
    } else {
      high = middle;
    }
    input.clear();
  }
  input.seekg(low);
}

}  // namespace

void read_plant_log(const std::filesystem::path& file, const Grid& grid,
                    const std::map<std::string_view, Curve*>& curves) {
  std::ifstream input(file, std::ios::binary);
  std::string line;
  if (!std::getline(input, line).good()) return;
  std::vector<Curve*> columns;
  const auto take_heading = [&] {
    columns.clear();
    for (const std::string& name : names_in_heading(line))
      columns.push_back(curves.contains(name) ? curves.at(name) : nullptr);
  };
  take_heading();
  seek_row(input, grid.from);
  line = sim::last_heading(input, input.tellg());
  if (!line.empty()) take_heading();
  while (std::getline(input, line).good()) {
    if (line.starts_with("time_s,")) take_heading();
    const std::optional<Nanos> at = time_of_row(line);
    if (!at || *at < grid.from) continue;
    if (*at >= grid.to) return;
    std::size_t comma = line.find(',');
    for (Curve* curve : columns) {
      if (comma == std::string::npos) break;
      const auto value =
          curve != nullptr ? number_at_front(std::string_view(line).substr(comma + 1)) : std::nullopt;
      if (value) curve->add(*at, *value);
      comma = line.find(',', comma + 1);
    }
  }
}

}  // namespace kestrel::report
