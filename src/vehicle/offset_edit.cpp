#include "vehicle/offset_edit.hpp"

#include <fmt/format.h>

#include "vehicle/toml_table.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::vehicle {
namespace {

// Columns count characters.
std::size_t byte_at(std::string_view text, std::size_t line_start, std::size_t column) {
  std::size_t at = line_start;
  for (; column > 1; --column) {
    do ++at;
    while (at < text.size() && (text[at] & 0xC0) == 0x80);
  }
  return at;
}

}  // namespace

std::string with_offsets(std::string text, const Vehicle& changed) {
  const Vehicle before = parse_vehicle(text);
  const toml::table document = parse_toml(text, "vehicle");
  std::vector<std::size_t> line_starts{0};
  for (std::size_t at = 0; (at = text.find('\n', at)) != std::string::npos;) line_starts.push_back(++at);
  const auto byte_of = [&](const toml::source_position& where) {
    return byte_at(text, line_starts[where.line - 1], where.column);
  };
  // From the end, so that no edit moves a place that is still needed.
  auto place = static_cast<std::size_t>(std::ranges::count_if(changed.streams, &Stream::is_declared));
  for (std::size_t id = changed.streams.size(); id-- > 0;) {
    if (!changed.streams[id].is_declared()) continue;
    --place;
    const std::optional<Nanos> offset = changed.streams[id].offset;
    if (!offset || offset == before.streams[id].offset) continue;
    const toml::table& stream = *document["stream"][place].as_table();
    const std::string value = toml_time(*offset, std::chrono::milliseconds(1));
    const std::size_t after_period = byte_of(stream.at("period_ms").source().end);
    if (const toml::node* old = stream.get("offset_ms")) {
      const std::size_t first = byte_of(old->source().begin);
      text.replace(first, byte_of(old->source().end) - first, value);
    } else if (stream.is_inline()) {
      text.insert(after_period, ", offset_ms = " + value);
    } else {
      const std::size_t line_end = std::min(text.find_first_of("\r\n", after_period), text.size());
      const bool windows = line_starts.size() > 1 && line_starts[1] > 1 && text[line_starts[1] - 2] == '\r';
      text.insert(line_end, fmt::format("{}offset_ms = {}", windows ? "\r\n" : "\n", value));
    }
  }
  return text;
}

}  // namespace kestrel::vehicle
