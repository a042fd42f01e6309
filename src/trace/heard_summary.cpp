#include "trace/heard_summary.hpp"

#include <cmath>

#include "record/run_json.hpp"
#include "verify/check_context.hpp"

namespace kestrel::trace {
namespace {

using Json = nlohmann::ordered_json;

// `doubt`: why it cannot be called held, or else empty.
Json finding(const Heard::Breaches& breaches, const std::string& doubt) {
  const bool broken = breaches.count != 0;
  Json found{{"verdict", broken          ? "broken"
                         : doubt.empty() ? "held"
                                         : "not judged"},
             {"breaches", breaches.count},
             {"first", breaches.first}};
  if (!broken && !doubt.empty()) found["why"] = doubt;
  return found;
}

std::string doubt_of_order(const Heard& heard, const Heard::Stream& all) {
  if (all.delivered == 0) return "no message was heard";
  if (heard.gaps != 0)
    return "the positions have a gap, where the capture lost frames or the group restarted";
  return "";
}

std::string doubt_of_deadlines(const Heard& heard, const Heard::Stream& all) {
  if (all.late != 0)
    return fmt::format("{} messages were late, near signs of faults that may excuse them", all.late);
  if (all.untimed != 0) return fmt::format("the capture's clock cannot time {} of the messages", all.untimed);
  return doubt_of_order(heard, all);
}

std::string doubt_of_removals(const Heard& heard, const vehicle::Vehicle& vehicle) {
  if (heard.removals == 0) return "no removal could be timed";
  if (heard.slowest_removal <= vehicle.bound.removal) return heard.gaps == 0 ? "" : "a gap may hide others";
  return fmt::format("one came {} after the node's last frame, and the capture does not show when it failed",
                     verify::millis(heard.slowest_removal));
}

Json node_names(const vehicle::Vehicle& vehicle, NodeSet nodes) {
  Json names = Json::array();
  for_each_node(nodes, [&](NodeId node) { names.push_back(vehicle.nodes[node].name); });
  return names;
}

std::string lines_of_findings(const Json& findings) {
  std::string text;
  for (const auto& [key, found] : findings.items()) {
    std::string title = key;
    std::ranges::replace(title, '_', ' ');
    title[0] = static_cast<char>(std::toupper(title[0]));
    text += fmt::format("  {:<18} ", title);
    if (found["verdict"] == "broken") {
      const Json& first = found["first"][0];
      text += fmt::format("BROKEN {} time{}\n      first [{}]: {}\n      {}\n", found["breaches"].dump(),
                          found["breaches"] == 1 ? "" : "s", first["check"].get<std::string>(),
                          first["what"].get<std::string>(), first["event"].get<std::string>());
    } else {
      text += fmt::format("{}{}{}\n", found["verdict"].get<std::string>(),
                          found.contains("why") ? ", since " : "", found.value("why", ""));
    }
  }
  return text;
}

}  // namespace

Json summary_of(const Heard& heard, const vehicle::Vehicle& vehicle, const record::Provenance& provenance) {
  Heard::Stream all;
  Json streams = Json::array();
  Json silent = Json::array();
  for (std::size_t index = 0; const Heard::Stream& one : heard.streams) {
    const vehicle::Stream& stream = vehicle.streams[index++];
    all = {all.delivered + one.delivered, all.late + one.late, all.untimed + one.untimed};
    if (stream.retired || !stream.is_declared()) continue;
    if (one.delivered == 0) silent.push_back(stream.name);
    streams.push_back({{"name", stream.name},
                       {"delivered", one.delivered},
                       {"late", one.late},
                       {"untimed", one.untimed},
                       {"period_us", stream.period.count() / 1000},
                       {"longest_gap_us", one.longest_gap.count() / 1000}});
  }
  Json views = Json::array();
  for (const Heard::View& view : heard.views)
    views.push_back({{"t", view.at.count() / 1000},
                     {"joined", node_names(vehicle, view.joined)},
                     {"left", node_names(vehicle, view.left)}});

  const bool timed = vehicle.hardware.promises_times();
  const Heard::Breaches deadlines = timed ? heard.deadlines : Heard::Breaches{};
  const std::string no_monitor = "the vehicle has no monitor";
  const std::uint64_t judged = timed ? all.delivered - all.untimed - all.late + deadlines.count : 0;
  // Decoded lines do not say how much a gap hides.
  const double share_read = heard.share_read.value_or(heard.gaps == 0 ? 1 : 0);
  const Nanos span = heard.last_at - std::min(heard.first_at, heard.last_at);
  const Json order = finding(heard.order, doubt_of_order(heard, all));
  Json summary{
      {"vehicle", vehicle.name},
      {"first_t", heard.first_at.count() / 1000},
      {"heard_s", Seconds(heard.length.value_or(span)).count()},
      {"share_read", share_read},
      {"violations", heard.order.count + deadlines.count},
      {"share_judged", share_read * static_cast<double>(judged) /
                           static_cast<double>(std::max<std::uint64_t>(all.delivered, 1))},
      {"delivered", all.delivered},
      {"late", all.late},
      {"untimed", all.untimed},
      {"views", heard.view_count},
      {"gaps", heard.gaps},
      {"max_removal_us", std::chrono::ceil<std::chrono::microseconds>(heard.slowest_removal).count()},
      {"checks",
       {{"positions", order},
        {"deadlines", finding(deadlines, timed ? doubt_of_deadlines(heard, all) : no_monitor)},
        {"removals", finding({}, timed ? doubt_of_removals(heard, vehicle) : no_monitor)}}},
      {"promises",
       {{"agreement", finding({}, "a listener does not see what the nodes deliver")},
        {"order", order},
        {"timeliness", finding(deadlines, "a listener sees deadlines, but not refusals or accepts")},
        {"no_silent_failure", finding({}, "a listener does not see submits or outcomes")},
        {"durability", finding({}, "a listener does not see the disks")},
        {"membership", finding({}, "a listener sees removals, but not whether the node had failed")},
        {"recovery", finding({}, "a listener does not see when a node is healthy again")}}},
      {"silent_streams", silent},
      {"streams", streams},
      {"view_changes", views},
      {"remarks", heard.remarks}};
  summary.update(Json(record::fields_of(provenance)));
  return summary;
}

std::string text_of_summary(const Json& summary) {
  const auto number = [&](const char* key) { return summary[key].get<std::uint64_t>(); };
  std::string text = fmt::format("{}: {:.3f} s, as a listener heard it\n",
                                 summary["vehicle"].get<std::string>(), summary["heard_s"].get<double>());
  if (const double share = summary["share_read"]; share < 1)
    text += fmt::format("  read      only {:.1f}% of it is known to have been decoded\n",
                        std::floor(1000 * share) / 10);
  text += fmt::format("  messages  {} delivered, {} late, {} that could not be timed\n", number("delivered"),
                      number("late"), number("untimed"));
  text += fmt::format("  views     {}", number("views"));
  if (const auto slowest = number("max_removal_us"); slowest != 0)
    text += fmt::format("; slowest removal {} after the node's last frame",
                        verify::millis(std::chrono::microseconds(slowest)));
  if (const Json& silent = summary["silent_streams"]; !silent.empty())
    text += fmt::format("\n  silent    {} of the streams, such as {}", silent.size(),
                        silent[0].get<std::string>());
  return fmt::format("{}\n\nWhat a listener can judge:\n{}\nThe promises:\n{}\n{}\n", text,
                     lines_of_findings(summary["checks"]), lines_of_findings(summary["promises"]),
                     number("violations") != 0 ? "A promise was broken."
                                               : "No promise was broken in what a listener could judge.");
}

}  // namespace kestrel::trace
