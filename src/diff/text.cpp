#include "diff/text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "record/json_lines.hpp"

namespace kestrel::diff {
namespace {

using vehicle::Vehicle;

constexpr Both<char> kLabels{'A', 'B'};
constexpr std::size_t kMostListed = 4;
constexpr std::size_t kLongestRemark = 160;

std::string when(Nanos at) {
  return fmt::format("{:.3f} ms", static_cast<double>(std::chrono::floor<Micros>(at).count()) / 1e3);
}

std::string first_few(const Vehicle& vehicle, NodeSet nodes) {
  std::vector<std::string> names;
  for_each_node(nodes & vehicle.all_nodes(), [&](NodeId node) { names.push_back(vehicle.nodes[node].name); });
  if (names.size() <= kMostListed) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMostListed), ", "),
                     names.size() - kMostListed);
}

std::string payload(const Vehicle& vehicle, const auto& message) {
  if (message.size == record::kLong) return fmt::format("digest {:02x}", fmt::join(message.data, ""));
  if (message.size == 0) return "no data";
  const ByteSpan data = std::span(message.data).first(message.size);
  const std::string values = signals_text(vehicle.streams.at(message.stream).signals, data, 8);
  return fmt::format("data {:02x}{}", fmt::join(data, ""), values.empty() ? "" : " (" + values + ")");
}

std::string words(const Vehicle& vehicle, const Logged& logged) {
  const auto& [position, entry] = logged;
  if (entry.is_view()) {
    const NodeSet out = vehicle.all_nodes() & ~entry.members();
    return fmt::format("view of {} nodes at position {}{}", std::popcount(entry.members()), position,
                       out == 0 ? "" : ", without " + first_few(vehicle, out));
  }
  return fmt::format("deliver {} at position {}, {}{}", vehicle.streams.at(entry.stream).name, position,
                     payload(vehicle, entry), entry.late ? ", flagged late" : "");
}

std::string words(const Vehicle& vehicle, const record::Event& event) {
  using enum record::EventKind;
  std::string text(record::name_of(event.kind, record::kEventNames));
  if (event.kind != excluded) text += fmt::format(" {}#{}", vehicle.streams.at(event.stream).name, event.n);
  if (event.kind == submit) text += ", " + payload(vehicle, event);
  if (event.kind == accept)
    text += fmt::format(" at position {}{}", event.position, event.late ? ", flagged late" : "");
  if (event.kind == refuse) text += fmt::format(" as {}", record::name_of(event.reason, kRefusalNames));
  return text;
}

std::string words(const Vehicle& vehicle, const record::Fault& fault) {
  std::string line;
  record::LineFormat(vehicle).append(line, fault);
  line.pop_back();
  return line;
}

std::string words(const Vehicle& /*vehicle*/, const OnSegment& line) { return line.text; }

std::string heading(int side, const record::Reader& run, const std::filesystem::path& folder) {
  const record::Extent extent = run.extent();
  return fmt::format("{}: {} ({}, protocol {}, seed {}, {:.3f} s{})\n", kLabels[side], folder.string(),
                     run.info().vehicle.name, run.info().protocol, run.info().seed,
                     Seconds(std::max(extent.to, Nanos{0})).count(),
                     extent.finished ? "" : ", cut short or still going");
}

// Without this, two views that differ could read alike.
std::string own_nodes(int side, const Both<record::Reader>& runs) {
  const Vehicle& vehicle = runs[side].info().vehicle;
  NodeSet own = 0;
  for_each_node(vehicle.all_nodes(), [&](NodeId node) {
    if (!runs[1 - side].info().vehicle.find_node(vehicle.nodes[node].name)) own |= only(node);
  });
  return own == 0 ? "" : fmt::format("Nodes that only {} has: {}\n", kLabels[side], first_few(vehicle, own));
}

std::string section(const Difference& difference, const Both<record::Reader>& runs) {
  const bool of_faults = difference.node.empty();
  const bool on_segment = std::ranges::any_of(difference.lines, [](const auto& line) {
    return line && std::holds_alternative<OnSegment>(line->what);
  });
  std::string text = of_faults ? fmt::format("\nThe {} first differ at {}:\n",
                                             on_segment ? "segments" : "faults", when(difference.at))
                               : fmt::format("\nThe nodes first differ at {}, on {}:\n", when(difference.at),
                                             difference.node);
  for (const int side : {0, 1}) {
    const Vehicle& vehicle = runs[side].info().vehicle;
    text += fmt::format("  {}: ", kLabels[side]);
    if (const auto& line = difference.lines[side]) {
      if (line->at != difference.at) text += fmt::format("nothing until {}, then ", when(line->at));
      text += std::visit([&](const auto& what) { return words(vehicle, what); }, line->what);
      if (line->new_life != 0) text += fmt::format(", in its new life {}", line->new_life);
    } else if (of_faults) {
      text += "no such fault";
    } else {
      text += vehicle.find_node(difference.node) ? "nothing more" : "no such node";
    }
    text += '\n';
  }
  return text;
}

std::string order_section(const Comparison& comparison, const Both<record::Reader>& runs) {
  if (!comparison.in_order)
    return "\nThe agreed order is the same: every position holds the same message or view.\n";
  std::string text = "\nThe agreed order first differs here:\n";
  for (const int side : {0, 1}) {
    const auto& logged = (*comparison.in_order)[side];
    text += fmt::format("  {}: {}\n", kLabels[side],
                        logged ? words(runs[side].info().vehicle, *logged) : "nothing more");
  }
  return text;
}

std::string totals_section(const Comparison& comparison) {
  const Both<Totals>& totals = comparison.totals;
  const char* heading = comparison.unseen.empty() ? "In the whole run" : "In what is left";
  std::string text = fmt::format("\n{:<20}{:>13}{:>13}\n", heading, kLabels[0], kLabels[1]);
  const auto row = [&](std::string_view name, auto count) {
    const std::uint64_t one = std::invoke(count, totals[0]);
    const std::uint64_t other = std::invoke(count, totals[1]);
    text += fmt::format("  {:<18}{:>13}{:>13}", name, one, other);
    text += one == other ? "\n" : fmt::format("  {:+}\n", static_cast<std::int64_t>(other - one));
  };
  const auto events = [](record::EventKind kind) {
    return [kind](const Totals& run) { return run.events.at(static_cast<std::size_t>(kind)); };
  };
  using enum record::EventKind;
  row("submitted", events(submit));
  row("accepted", events(accept));
  row("refused", events(refuse));
  row("unknown", events(unknown));
  row("late deliveries", &Totals::late_deliveries);
  row("views", &Totals::views);
  row("exclusions", events(excluded));
  row("omissions", &Totals::omissions);
  row("other faults", &Totals::other_faults);
  return text + '\n';
}

std::string streams_section(std::vector<StreamDifference> streams) {
  if (streams.empty()) return "Each stream delivered the same bytes in both runs.\n";
  // Those that lost the most come first.
  std::ranges::stable_sort(streams, std::greater{}, [](const StreamDifference& stream) {
    return std::ranges::max(stream.messages) - std::ranges::min(stream.messages);
  });
  std::string text = "These streams delivered different messages:\n";
  for (const auto& [name, messages] : std::span(streams).first(std::min(streams.size(), kMostListed))) {
    text += messages[0] == messages[1]
                ? fmt::format("  {}: {} in each, with different bytes\n", name, messages[0])
                : fmt::format("  {}: {} in A and {} in B\n", name, messages[0], messages[1]);
  }
  if (streams.size() > kMostListed) text += fmt::format("  and {} more\n", streams.size() - kMostListed);
  return text;
}

std::string ending(const Comparison& comparison) {
  std::string text;
  for (const int side : {0, 1}) {
    if (const auto& failure = comparison.totals[side].first_program_failure) {
      const std::string remark = failure->text();
      text +=
          fmt::format("In {}, {:.{}}\n", kLabels[side], remark.substr(0, remark.find('\n')), kLongestRemark);
    }
  }
  return text + fmt::format("The last difference is at {}, and the histories end at {}.\n",
                            when(comparison.last_difference), when(comparison.last_line));
}

}  // namespace

std::string to_text(const Comparison& comparison, const Both<record::Reader>& runs,
                    const Both<std::filesystem::path>& folders) {
  std::string text = heading(0, runs[0], folders[0]) + heading(1, runs[1], folders[1]);
  if (!comparison.unseen.empty()) {
    text += fmt::format("--keep has dropped {}, so only a digest of those lines is compared.\n",
                        record::to_text(comparison.unseen));
  }
  if (comparison.same()) return text + "The histories are the same.\n";
  text += own_nodes(0, runs) + own_nodes(1, runs);
  if (!comparison.in_faults && !comparison.at_a_node) {
    return text +
           "What is left is the same, but the digests differ. So the runs differ in what was dropped. " +
           "`kestrel replay` can bring the lines back.\n";
  }
  std::vector<Difference> firsts;
  if (comparison.in_faults) firsts.push_back(*comparison.in_faults);
  if (comparison.at_a_node) firsts.push_back(*comparison.at_a_node);
  std::ranges::stable_sort(firsts, {}, &Difference::at);
  for (const Difference& first : firsts) text += section(first, runs);
  if (!comparison.at_a_node)
    return text + "\nOnly the faults differ. Every node sent and got the same, at the same times.\n";
  return text + order_section(comparison, runs) + totals_section(comparison) +
         streams_section(comparison.streams) + ending(comparison);
}

}  // namespace kestrel::diff
