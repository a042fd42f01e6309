#include "fleet/roll.hpp"

#include <fmt/format.h>

#include <fstream>

#include "fleet/earlier_fleet.hpp"
#include "fleet/pooled/control.hpp"
#include "link/acceptor.hpp"
#include "record/reader.hpp"
#include "sim/console.hpp"
#include "store/disk_marks.hpp"
#include "store/earlier_runs.hpp"
#include "store/stored_verdict.hpp"
#include "vehicle/input_error.hpp"
#include "verify/reported.hpp"
#include "verify/summary.hpp"

namespace kestrel::fleet {
namespace {

namespace fs = std::filesystem;
using shard::Json;

constexpr std::string_view kBroken = "BROKEN: ";

// Empty if no fleet process listens there, or if it ends meanwhile.
Roll ask_for_roll(const fs::path& desk) {
  try {
    return Json::parse(
        link::greet_bus(desk, {.role = link::Role::status}, link::kAnswerPatience).second.text);
  } catch (const link::LinkError& error) {
    if (link::is<link::Unreachable>(error) || link::is<link::Closed>(error)) return {};
    throw vehicle::InputError(fmt::format("{}: {}", desk.string(), error.what()));
  }
}

// Adds how it keeps up with the wall clock.
Line with_pace(Line line, Seconds silence) {
  line.silence_s = silence.count();
  if (line.state == State::held) {
    line.troubles.push_back(line.held_by + " holds up the bus");
  } else if (silence > kWorthNaming) {
    line.troubles.push_back(fmt::format("not heard from for {:.0f} s", silence.count()));
  }
  if (const Seconds lag{line.gauges.at("lag_s").get<double>()}; lag > kWorthNaming)
    line.troubles.push_back(fmt::format("{:.0f} s behind the wall clock", lag.count()));
  return line;
}

// Nothing if there is no fleet's summary.
std::optional<std::vector<std::string>> missing_in_summary(const fs::path& folder) {
  const Json summary = Json::parse(std::ifstream(folder / "summary.json"), nullptr, false);
  if (!summary.contains("missing")) return std::nullopt;
  return summary["missing"].get<std::vector<std::string>>();
}

// Of a vehicle that left no summary. Its record keeps every failure that it has shown.
Line line_from_record(std::uint64_t item, const fs::path& folder) try {
  const record::Reader reader(folder);
  Line line{.item = item,
            .state = State::no_result,
            .program_failed = !reader.outline().program_failures().empty()};
  if (reader.outline().findings.empty()) return line;
  const verify::Findings findings = verify::load_findings(reader.outline().findings);
  for (std::size_t promise = 0; promise < findings.size(); ++promise) {
    if (!findings[promise].claimed || findings[promise].breaches == 0) continue;
    line.violations += findings[promise].breaches;
    line.broken.emplace_back(verify::kPromiseNames[promise]);
  }
  return line;
} catch (const vehicle::InputError&) {
  return {item, State::no_result};
}

}  // namespace

std::string name_of(State state) { return Json(state); }

std::string Line::verdict(bool with_troubles) const {
  std::vector<std::string> parts;
  if (!broken.empty()) parts.push_back(fmt::format("{}{}", kBroken, fmt::join(broken, ", ")));
  if (program_failed) parts.emplace_back("PROGRAM FAILED");
  if (state == State::cut_short) parts.emplace_back("INCOMPLETE");
  if (with_troubles) std::ranges::copy(troubles, std::back_inserter(parts));
  return parts.empty() ? "ok" : fmt::to_string(fmt::join(parts, "; "));
}

std::vector<std::string> broken_in(std::string_view verdict) {
  if (!verdict.starts_with(kBroken)) return {};
  verdict = verdict.substr(0, verdict.find_first_of(";:", kBroken.size()));
  std::vector<std::string> broken;
  for (const std::string_view promise : verify::kPromiseNames) {
    if (verdict.find(promise) != std::string_view::npos) broken.emplace_back(promise);
  }
  return broken;
}

Line running_line(std::uint64_t item, const sim::Job& job, const sim::Progress& progress) {
  if (!progress.under_way) return {item, State::starting};
  const auto name = [&](std::size_t node) {
    return node < job.vehicle.nodes.size() ? job.vehicle.nodes[node].name : "";
  };
  const NodeSet holding_up = progress.holding_up;
  Line line{.item = item,
            .state = holding_up != 0 ? State::held : State::running,
            .time_s = Seconds(progress.vehicle_time.load()).count(),
            .accepted = progress.accepted,
            .refused = progress.refused,
            .violations = progress.violations,
            .broken = sim::promises_in(progress.broken),
            .program_failed = progress.program_failed,
            .troubles = progress.health.load().troubles(progress.last_accept),
            .gauges = progress.gauges.load().describe(job.vehicle),
            .members = std::popcount(progress.view.load()),
            .nodes = static_cast<int>(job.vehicle.nodes.size()),
            .leader = name(progress.leader),
            .held_by = name(std::countr_zero(holding_up))};
  return with_pace(std::move(line), link::WallClock::now() - progress.heard_at.load());
}

Line line_from_status(const Json& status, Seconds silence) {
  const Json& held = status.at("held_by");
  Line line{.state = held.is_null() ? State::running : State::held,
            .time_s = status.at("time_s"),
            .accepted = status.at("accepted"),
            .refused = status.at("refused"),
            .violations = status.at("violations"),
            .broken = status.at("broken"),
            .program_failed = status.at("program_failed"),
            .troubles = status.at("troubles"),
            .gauges = status.at("gauges"),
            .members = static_cast<int>(status.at("view").size()),
            .nodes = static_cast<int>(status.at("nodes").size()),
            .leader = status.at("leader").is_null() ? "" : status["leader"].get<std::string>(),
            .held_by = held.is_null() ? "" : held.at("node").get<std::string>()};
  if (status.at("stopped")) line.troubles.emplace_back(sim::kStoppedByHand);
  return with_pace(std::move(line), silence);
}

Line finished_line(std::uint64_t item, const Json& summary) {
  Line line{.item = item,
            .state = summary.at("counters").contains("interrupted") ? State::cut_short : State::finished,
            .time_s = summary.at("simulated_s"),
            .accepted = summary.at("accepted"),
            .refused = summary.at("refused"),
            .violations = summary.at("violations"),
            .program_failed = !summary.at("program_failures").empty()};
  for (const std::string_view promise : verify::kPromiseNames) {
    if (summary.at("promises").at(promise).at("verdict") == "broken") line.broken.emplace_back(promise);
  }
  for (const char* figure : {"submitted", "accepted", "refused", "late", "omissions", "group_restarts",
                             "exclusions", "bus_load", "latency_us", "refills"}) {
    if (summary.contains(figure)) line.gauges[figure] = summary[figure];
  }
  // No promise is broken by a vehicle that has stopped. Each crash, though, costs a few messages.
  const std::uint64_t submitted = summary.at("submitted");
  if (100 * line.accepted < 99 * submitted)
    line.troubles.push_back(
        fmt::format("{} of {} messages not accepted", submitted - line.accepted, submitted));
  return line;
}

Line line_from_folder(std::uint64_t item, const fs::path& folder) {
  try {
    return finished_line(item, Json::parse(std::ifstream(folder / "summary.json")));
  } catch (const Json::exception&) {
    return line_from_record(item, folder);
  }
}

Line judged_line(std::uint64_t item, const fs::path& folder) try {
  Line line = line_from_folder(item, folder);
  if (line.state != State::no_result || line.failed() || !store::holds_run(folder)) return line;
  record::Reader reader(folder);
  const verify::Verdict verdict = store::stored_verdict(folder, reader);
  line = finished_line(item, Json::parse(verify::summary_json(reader.info(), verdict)));
  line.state = State::no_result;
  return line;
} catch (const std::runtime_error&) {
  return {item, State::no_result};
}

bool is_fleet(const fs::path& folder) { return shard::is_claimed(folder); }

std::vector<std::string> gaps_in(const fs::path& folder) {
  if (!is_fleet(folder) || items_in(folder).empty()) return {};
  std::set<std::string> gaps;
  for (const std::uint64_t item : items_in(folder)) {
    const fs::path run = folder / folder_name(item);
    if (store::holds_run(run) && line_from_folder(item, run).state != State::finished)
      gaps.insert(folder_name(item));
  }
  const auto add_absent = [&](std::uint64_t vehicles, const auto& has_result) {
    for (std::uint64_t item = 0; item < vehicles; ++item) {
      if (!has_result(item) || !store::holds_run(folder / folder_name(item))) gaps.insert(folder_name(item));
    }
  };
  if (!shard::ledgers_in(folder).empty()) {
    const shard::Merged merged = shard::merge({&folder, 1});
    add_absent(merged.job.items, [&](std::uint64_t item) { return merged.results.contains(item); });
  } else if (const Json summary = Json::parse(std::ifstream(folder / "summary.json"), nullptr, false);
             summary.contains("vehicles")) {
    add_absent(summary["vehicles"], [](std::uint64_t) { return true; });
  } else {
    gaps.insert("the fleet itself, which has not ended");
  }
  return {gaps.begin(), gaps.end()};
}

std::vector<Line> call_roll(const fs::path& folder) {
  if (pooled::is_on_pool(folder)) return pooled::Control(folder).call_roll();
  std::map<std::uint64_t, Line> by_item;
  std::set<fs::path> desks = shard::ledgers_in(folder);
  desks.insert(folder);
  for (const fs::path& desk : desks) {
    const Roll roll = ask_for_roll(desk);
    for (const Line& line : roll.running) by_item[line.item] = line;
    for (const std::uint64_t item : roll.waiting) by_item[item] = {item, State::waiting};
  }
  for (const std::uint64_t item : items_in(folder)) {
    if (!by_item.contains(item)) by_item[item] = line_from_folder(item, folder / folder_name(item));
  }
  // One that never started has no folder.
  for (const std::string& gap : missing_in_summary(folder).value_or(std::vector<std::string>{})) {
    if (const auto item = item_named(gap)) by_item.try_emplace(*item, Line{*item, State::no_result});
  }
  // Nor has one that was deleted since.
  if (const Json summary = Json::parse(std::ifstream(folder / "summary.json"), nullptr, false);
      summary.contains("vehicles") && !by_item.empty() && shard::ledgers_in(folder).empty()) {
    for (std::uint64_t item = 0; item < summary["vehicles"]; ++item)
      by_item.try_emplace(item, Line{item, State::no_result});
  }
  if (by_item.empty())
    throw vehicle::InputError(fmt::format("{}: no run or fleet is using that folder", folder.string()));
  std::vector<Line> lines;
  lines.reserve(by_item.size());
  for (auto& [item, line] : by_item) lines.push_back(std::move(line));
  return lines;
}

std::string roll_text(std::span<const Line> lines) {
  std::string text;
  for (const Line& line : lines) {
    const std::string name = folder_name(line.item);
    if (!line.under_way() && line.state != State::finished && line.state != State::cut_short) {
      text +=
          fmt::format("{}  {}{}\n", name, name_of(line.state), line.failed() ? "  " + line.verdict() : "");
      continue;
    }
    const std::string group = line.under_way()
                                  ? fmt::format("view {} of {}, leader {}", line.members, line.nodes,
                                                line.leader.empty() ? "none" : line.leader)
                                  : "";
    text += fmt::format("{}  {:<8} {:>9.3f} s {:>9} accepted  {:<28}  {}{}{}\n", name, name_of(line.state),
                        line.time_s, line.accepted, group, line.verdict(true),
                        line.machine.empty() ? "" : "; on " + line.machine,
                        line.standby.empty() ? "" : ", standby on " + line.standby);
  }
  return text;
}

std::string roll_json(std::span<const Line> lines) {
  Json vehicles = Json::array();
  for (const Line& line : lines) {
    Json& one = vehicles.emplace_back(line);
    one.erase("item");
    one["folder"] = folder_name(line.item);
  }
  return Json{{"vehicles", vehicles}}.dump() + '\n';
}

}  // namespace kestrel::fleet
