#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "trace/time_sorter.hpp"
#include "wire/notation.hpp"

namespace kestrel::trace {
namespace {

constexpr std::uint32_t kExtendedFlag = 0x80000000;
constexpr std::size_t kLongestName = 32;
constexpr std::string_view kNobody = "Vector__XXX";

// A C identifier of at most 32 characters.
std::string symbol(std::string_view text, std::string_view suffix) {
  std::string name(text);
  std::ranges::replace_if(
      name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
  if (name.empty() || std::isalpha(static_cast<unsigned char>(name[0])) == 0) name.insert(name.begin(), 'n');
  return name.substr(0, kLongestName - suffix.size()).append(suffix);
}

// Readers disagree on escapes, and some end a comment at a semicolon.
std::string quotable(std::string text) {
  std::ranges::replace_if(
      text,
      [](unsigned char letter) { return letter < ' ' || letter == '"' || letter == '\\' || letter == ';'; },
      '_');
  return text;
}

std::vector<std::string> node_symbols(const vehicle::Vehicle& vehicle) {
  std::vector<std::string> symbols;
  std::set<std::string> taken{std::string(kNobody)};
  for (const vehicle::Node& node : vehicle.nodes) {
    std::string name = symbol(node.name, "");
    for (int copy = 2; !taken.insert(name).second; ++copy) name = symbol(node.name, fmt::format("_{}", copy));
    symbols.push_back(name);
  }
  return symbols;
}

struct Message {
  can::Frame frame;  // with the longest length that it is known to take
  record::Identifier label;
};
using Messages = std::map<std::uint32_t, Message>;  // by DBC identifier

// By the record alone, since this program may lay the same vehicle out otherwise.
Messages find_messages(const record::Reader& run, const Window& window,
                       const std::vector<record::Identifier>& assigned) {
  const vehicle::Vehicle& vehicle = run.info().vehicle;
  Messages messages;
  for_each_attempt(run, window, [&](const record::Attempt& attempt) {
    if (attempt.purpose == record::Purpose::foreign) return;
    const can::Frame& frame = attempt.frame;
    const auto [place, fresh] = messages.try_emplace(frame.id | (frame.extended ? kExtendedFlag : 0));
    if (!fresh && frame.size() <= place->second.frame.size()) return;
    record::Identifier label{frame.id, attempt.kind.data(), std::nullopt, attempt.owner};
    if (attempt.stream != record::kNoStream) label.stream = attempt.stream;
    if (label.stream && attempt.purpose == record::Purpose::data)
      label.owner = vehicle.streams[*label.stream].sender;
    place->second = {frame, label};
  });
  for (const record::Identifier& label : assigned) {
    const int size = label.data && label.stream ? can::part_size(vehicle.streams[*label.stream].bytes) : 8;
    messages.try_emplace(label.id, Message{{.id = label.id, .dlc = static_cast<std::uint8_t>(size)}, label});
  }
  return messages;
}

void write_messages(const vehicle::Vehicle& vehicle, const Messages& messages, std::FILE* out) {
  const std::vector<std::string> nodes = node_symbols(vehicle);
  fmt::print(out, "BU_: {}\n\n", fmt::join(nodes, " "));
  for (const auto& [id, message] : messages) {
    const auto& [frame, label] = message;
    const std::string_view name = label.stream ? vehicle.streams[*label.stream].name : label.kind;
    fmt::print(out, "BO_ {} {}: {} {}\n", id, symbol(name, fmt::format("_{}", wire::format_id(frame))),
               frame.size(), label.owner < nodes.size() ? nodes[label.owner] : kNobody);
    if (frame.size() > 0)
      fmt::print(out, " SG_ data : 0|{}@1+ (1,0) [0|0] \"\" {}\n", 8 * frame.size(), kNobody);
    fmt::print(out, "\n");
  }
}

void write_comments(const vehicle::Vehicle& vehicle, const Messages& messages, std::FILE* out) {
  for (const auto& [id, message] : messages) {
    std::string text = message.label.kind;
    if (message.label.stream) {
      const vehicle::Stream& stream = vehicle.streams[*message.label.stream];
      text += fmt::format(" of {}, class {}", stream.name, vehicle.classes[stream.class_index].name);
    }
    fmt::print(out, "CM_ BO_ {} \"{}\";\n", id, quotable(text));
  }
}

// A stream that takes turns among several identifiers has no cycle time in DBC's sense.
void write_cycle_times(const vehicle::Vehicle& vehicle, const Messages& messages, std::FILE* out) {
  std::vector<int> identifiers(vehicle.streams.size());
  for (const auto& [id, message] : messages) {
    if (message.label.stream) ++identifiers[*message.label.stream];
  }
  fmt::print(out,
             "BA_DEF_ BO_ \"GenMsgCycleTime\" FLOAT 0 1000000000;\nBA_DEF_DEF_ \"GenMsgCycleTime\" 0;\n");
  for (const auto& [id, message] : messages) {
    if (message.frame.extended || !message.label.stream || identifiers[*message.label.stream] != 1) continue;
    const std::chrono::duration<double, std::milli> period = vehicle.streams[*message.label.stream].period;
    fmt::print(out, "BA_ \"GenMsgCycleTime\" BO_ {} {};\n", id, period.count());
  }
}

}  // namespace

void write_dbc(const record::Reader& run, const Window& window, std::FILE* out) {
  const vehicle::Vehicle& vehicle = run.info().vehicle;
  const record::Assignment assignment = run.assignment_before(window.to);
  if (assignment.from > window.from) {
    fmt::print(stderr,
               "kestrel: the run was resumed with another plan at {0:.3f} ms, and these are its identifiers; "
               "--to-ms {0:.3f} gives the earlier ones\n",
               std::floor(Seconds(assignment.from).count() * 1e6) / 1e3);
  }
  if (assignment.identifiers.empty())
    fmt::print(stderr,
               "kestrel: this record does not list its identifiers, so the DBC has only those that its "
               "frames used\n");
  const Messages messages = find_messages(
      run, {std::max(window.from, assignment.from), window.to, window.buses}, assignment.identifiers);
  fmt::print(out, "VERSION \"\"\n\nNS_ :\n\tCM_\n\tBA_DEF_\n\tBA_\n\tBA_DEF_DEF_\n\nBS_:\n\n");
  write_messages(vehicle, messages, out);
  write_comments(vehicle, messages, out);
  // Without them all, it cannot tell which streams have only one.
  if (!assignment.identifiers.empty()) write_cycle_times(vehicle, messages, out);
}

}  // namespace kestrel::trace
