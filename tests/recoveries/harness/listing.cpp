#include "listing.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::recoveries {
namespace {

std::string section(std::string_view title, const std::vector<std::string>& lines) {
  std::string text;
  for (auto line = lines.begin(); line != lines.end();) {
    const auto next =
        std::find_if(line, lines.end(), [&](const std::string& other) { return other != *line; });
    const std::string times = next - line > 1 ? fmt::format(" ({} times)", next - line) : "";
    text += fmt::format("{:<8}{}{}\n", std::exchange(title, ""), *line, times);
    line = next;
  }
  return text;
}

}  // namespace

void Listing::show(const std::set<std::string>& kinds, bool outline) {
  kinds_ = kinds;
  outline_ = outline;
}

std::string Listing::names(NodeSet nodes) const {
  const NodeSet rest = vehicle_.all_nodes() & ~nodes;
  if (rest == 0) return "all";
  const bool nearly_all = std::popcount(rest) < 3;
  std::vector<std::string_view> listed;
  for_each_node(nearly_all ? rest : nodes, [&](NodeId node) { listed.push_back(vehicle_.nodes[node].name); });
  return fmt::format("{}{}", nearly_all ? "all but " : "", fmt::join(listed, " "));
}

std::string Listing::fate(const record::Attempt& attempt, NodeSet alive) const {
  if (attempt.error == record::WireError::cut) return ", cut short";
  if (!attempt.accepted) return ", lost";
  if ((attempt.missed & alive) == 0) return "";
  return fmt::format(", missed by {}{}", names(attempt.missed & alive), attempt.sent ? "" : ", and it knows");
}

void Listing::add_frame(const record::Attempt& attempt, NodeSet alive) {
  const deploy::FrameLabel label = deployment_.label(attempt.frame);
  const std::string kind(label.name);
  if (!kinds_.contains(kind)) return;
  std::vector<std::string>& frames = frames_[attempt.bus];
  if (outline_) {
    if (std::ranges::count(frames, kind) == 0) frames.push_back(kind);
    return;
  }
  if (blurred_.contains(kind)) {
    if (frames.empty() || frames.back() != kind) frames.push_back(kind);
    return;
  }
  frames.push_back(
      fmt::format("{:<10}{}from {}{}", kind, label.stream ? vehicle_.streams[*label.stream].name + " " : "",
                  attempt.senders == 0 ? "a replay" : names(attempt.senders), fate(attempt, alive)));
}

void Listing::add_delivery(NodeId node, record::Position position, const std::string& what, bool late) {
  if (!contains(watched_, node)) return;
  Receivers& receivers = deliveries_[{position, what}];
  receivers.all |= only(node);
  receivers.late |= late ? only(node) : 0;
}

std::string Listing::take() {
  const auto [a, b] = std::exchange(frames_, {});
  std::string text = a == b ? section("a and b", a) : section("bus a", a) + section("bus b", b);
  std::vector<std::string> lines;
  for (const auto& [entry, to] : std::exchange(deliveries_, {})) {
    lines.push_back(fmt::format("{} at {}{}", entry.second, names(to.all),
                                to.late != 0 ? ", late at " + names(to.late) : ""));
  }
  text += section("deliver", lines);
  for (const auto& [node, notices] : std::exchange(notices_, {}))
    text += section(vehicle_.nodes[node].name, notices);
  return text.empty() ? "nothing\n" : text;
}

}  // namespace kestrel::recoveries
