#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "deploy/deployment.hpp"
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
  deploy::FrameLabel label;
};
using Messages = std::map<std::uint32_t, Message>;  // by DBC identifier

Messages find_messages(const record::Reader& run, const Window& window,
                       const deploy::Deployment& deployment) {
  Messages messages;
  const auto note = [&](const can::Frame& frame) -> Message* {
    const deploy::FrameLabel label = deployment.label(frame);
    if (label.purpose == deploy::Purpose::foreign) return nullptr;
    return &messages.try_emplace(frame.id | (frame.extended ? kExtendedFlag : 0), Message{frame, label})
                .first->second;
  };
  for_each_attempt(run, window, [&](const record::Attempt& attempt) {
    Message* message = note(attempt.frame);
    if (message != nullptr && attempt.frame.size() > message->frame.size()) message->frame = attempt.frame;
  });
  for (std::uint32_t id = 0; id < can::kBaseIdCount; ++id) {
    Message* unseen = messages.contains(id) ? nullptr : note({.id = id, .dlc = 8});
    if (unseen == nullptr || unseen->label.purpose != deploy::Purpose::data || !unseen->label.stream)
      continue;
    unseen->frame.dlc =
        static_cast<std::uint8_t>(can::part_size(run.info().vehicle.streams[*unseen->label.stream].bytes));
  }
  return messages;
}

void write_messages(const vehicle::Vehicle& vehicle, const Messages& messages, std::FILE* out) {
  const std::vector<std::string> nodes = node_symbols(vehicle);
  fmt::print(out, "BU_: {}\n\n", fmt::join(nodes, " "));
  for (const auto& [id, message] : messages) {
    const auto& [frame, label] = message;
    const std::string_view name = label.stream ? vehicle.streams[*label.stream].name : label.name;
    fmt::print(out, "BO_ {} {}: {} {}\n", id, symbol(name, fmt::format("_{}", wire::format_id(frame))),
               frame.size(), label.node < nodes.size() ? nodes[label.node] : kNobody);
    if (frame.size() > 0)
      fmt::print(out, " SG_ data : 0|{}@1+ (1,0) [0|0] \"\" {}\n", 8 * frame.size(), kNobody);
    fmt::print(out, "\n");
  }
}

void write_comments(const vehicle::Vehicle& vehicle, const Messages& messages, std::FILE* out) {
  for (const auto& [id, message] : messages) {
    std::string text(message.label.name);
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
  const auto deployment = deploy::deploy(vehicle, run.info().protocol);
  const Messages messages = find_messages(run, window, *deployment);
  fmt::print(out, "VERSION \"\"\n\nNS_ :\n\tCM_\n\tBA_DEF_\n\tBA_\n\tBA_DEF_DEF_\n\nBS_:\n\n");
  write_messages(vehicle, messages, out);
  write_comments(vehicle, messages, out);
  write_cycle_times(vehicle, messages, out);
}

}  // namespace kestrel::trace
