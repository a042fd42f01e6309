#include "vehicle/pinned_streams.hpp"

#include <fmt/format.h>

#include <ranges>

#include "vehicle/text_file.hpp"
#include "vehicle/toml_table.hpp"

namespace kestrel::vehicle {

void require_pinned_streams(const Vehicle& vehicle, const std::filesystem::path& file) {
  constexpr std::string_view kWhy =
      "so that no stream which you add later changes what firmware has logged. If you have added streams "
      "since it last flew, count only those that it had then";
  const toml::table document = parse_toml(read_text(file), file.string());
  const TomlTable root(document, "a vehicle file");
  const std::vector<Stream>& all = vehicle.streams;
  const auto reports = std::ranges::find(all, true, &Stream::is_report);
  if (reports != all.end() && root.find("reports_from") == nullptr)
    root.fail("reports_from",
              fmt::format("put reports_from = {} at the top of the file, {}", reports - all.begin(), kWhy));
  // A record's vehicle lists a state's streams among the others.
  const std::vector<TomlTable> listed = root.tables("stream");
  for (std::size_t place = 0; const TomlTable& table : root.tables("state")) {
    const StreamId first = vehicle.states.at(place++).first_stream;
    const auto is_first = [&](const TomlTable& one) { return one.text("name") == all[first].name; };
    if (table.find("after") != nullptr || std::ranges::any_of(listed, is_first)) continue;
    const auto before = std::span(all).first(first) | std::views::reverse;
    const Stream& last = *std::ranges::find_if(before, &Stream::is_declared);
    table.fail("name", fmt::format("give this state after = {}, {}", toml_string(last.name), kWhy));
  }
}

}  // namespace kestrel::vehicle
