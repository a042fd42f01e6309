#include "verify/summary.hpp"

#include "vehicle/segment_report.hpp"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "record/run_json.hpp"
#include "vehicle/text_file.hpp"
#include "verify/check_context.hpp"
#include "verify/known_issues.hpp"

namespace kestrel::verify {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<const char*, kBusCount> kBusNames{"a", "b"};

// Rounded up, so that a figure never seems to meet a limit that it missed.
std::int64_t micros(Nanos time) { return std::chrono::ceil<std::chrono::microseconds>(time).count(); }
double seconds(Nanos time) { return Seconds(time).count(); }
double rounded(double share) { return std::round(share * 1e5) / 1e5; }
// Rounded down, so that only all of it shows as 100.
double percent(double share) { return std::floor(1000 * share) / 10; }
double total(const std::array<double, kUseCount>& uses) {
  return std::accumulate(uses.begin(), uses.end(), 0.0);
}

std::string_view ruling(const Finding& finding) {
  if (!finding.claimed) return "not claimed";
  if (finding.breaches != 0) return "broken";
  return finding.judged() ? "held" : "not judged";
}

std::string title_of(std::size_t promise) {
  std::string title(kPromiseNames[promise]);
  std::ranges::replace(title, '_', ' ');
  title[0] = static_cast<char>(std::toupper(title[0]));
  return title;
}

// Empty unless the protocol makes this promise and it was not judged.
std::string_view why_not_judged(const Verdict& verdict, std::size_t promise) {
  constexpr auto kUntested = std::to_array<std::string_view>(
      {"no message was delivered", "no message was delivered", "no message was held to its deadline",
       "no message was submitted", "no message was accepted",
       "no failed node was removed, and the run hardly kept to the bound", "nothing had to recover"});
  const Finding& finding = verdict.findings[promise];
  if (!finding.claimed || finding.judged()) return {};
  if (finding.waived) return "the vehicle has no monitor";
  if (finding.of_other_rules) return "a release before 0.4 made part of the run, under other rules";
  if (finding.in_doubt) return "that takes lines which the record lacks";
  if (&finding == &verdict[Promise::durability] && !verdict.had_disks) return "the disks were not at hand";
  return kUntested[promise];
}

Json promises_json(const Verdict& verdict) {
  Json promises;
  for (std::size_t index = 0; index < kPromiseNames.size(); ++index) {
    const Finding& finding = verdict.findings[index];
    Json first = Json::array();
    for (const Violation& one : finding.first) {
      first.push_back(
          {{"t", micros(one.at)}, {"check", one.check}, {"what", one.what}, {"event", one.event}});
      if (const KnownIssue* issue = known_issue(one.known_issue.value_or("")))
        first.back()["known_issue"] = {
            {"id", issue->id}, {"limit", issue->is_limit}, {"title", issue->title()}};
    }
    Json& promise = promises[std::string(kPromiseNames[index])] = {
        {"verdict", ruling(finding)}, {"breaches", finding.breaches}, {"first", first}};
    if (const std::string_view why = why_not_judged(verdict, index); !why.empty()) promise["why"] = why;
  }
  return promises;
}

void add_latency(Json& summary, const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  for (std::size_t index = 0; index < vehicle.classes.size(); ++index) {
    const std::string& name = vehicle.classes[index].name;
    const ClassLatency& latency = verdict.latency[index];
    summary["max_latency_us"][name] = micros(latency.worst);
    summary["max_latency_anywhere_us"][name] = micros(latency.worst_anywhere);
    summary["max_latency_within_bound_us"][name] = micros(latency.worst_within_bound);
    summary["latency_us"][name] = {{"deadline", micros(vehicle.classes[index].deadline)},
                                   {"messages", latency.count},
                                   {"p50", micros(latency.percentile(0.5))},
                                   {"p90", micros(latency.percentile(0.9))},
                                   {"p99", micros(latency.percentile(0.99))},
                                   {"p999", micros(latency.percentile(0.999))},
                                   {"max", micros(latency.worst)}};
  }
}

Json chains_json(const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  Json chains = Json::array();
  for (std::size_t index = 0; const ChainLatency& chain : verdict.chains) {
    const vehicle::Chain& declared = vehicle.chains[index++];
    chains.push_back({{"name", declared.name},
                      {"deadline_us", micros(declared.deadline)},
                      {"measured", chain.count},
                      {"past_deadline", chain.past_deadline},
                      {"worst_us", micros(chain.slowest.latency)},
                      {"worst_within_bound_us", micros(chain.worst_within_bound)}});
  }
  return chains;
}

std::string millis_or_none(Nanos time) { return time > Nanos{0} ? millis(time) : "none"; }

Json crossings_json(const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  Json streams = Json::array();
  for (const auto& [id, figures] : verdict.crossings) {
    const vehicle::Mapping& mapping = *vehicle.mapping_of(id);
    streams.push_back({{"name", vehicle.streams[id].name},
                       {"segment", vehicle.segments[mapping.segment].name},
                       {"kind", mapping.command ? "command" : "reading"},
                       {"offered", figures.offered},
                       {"crossed", figures.crossed},
                       {"worst_us", micros(figures.slowest)}});
    if (!mapping.command) streams.back()["in_gaps"] = figures.in_gaps;
    for (std::size_t fate = 0; mapping.command && fate < figures.fates.size(); ++fate)
      streams.back()[vehicle::kFateNames[fate]] = figures.fates[fate];
  }
  return streams;
}

std::string slowest_of(const Crossings& sum) {
  return sum.crossed == 0 ? "" : ", the slowest in " + millis(sum.slowest);
}

std::string crossings_text(const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  std::string text;
  for (const vehicle::Segment& segment : vehicle.segments) {
    Crossings readings;
    Crossings commands;
    std::uint64_t dropped = 0;
    std::uint64_t uncertain = 0;
    for (const vehicle::Mapping& mapping : segment.mappings) {
      const Crossings& one = verdict.crossings.at(mapping.stream);
      Crossings& sum = mapping.command ? commands : readings;
      sum = {sum.offered + one.offered,
             sum.crossed + one.crossed,
             std::max(sum.slowest, one.slowest),
             {},
             sum.in_gaps + one.in_gaps};
      dropped += one.fates[static_cast<std::size_t>(vehicle::Fate::dropped)];
      uncertain += one.fates[static_cast<std::size_t>(vehicle::Fate::uncertain)];
    }
    text += fmt::format("  segment   {}: {} readings sent and {} delivered{}\n", segment.name,
                        readings.offered, readings.crossed, slowest_of(readings));
    text += fmt::format("            {} commands delivered and {} written{}\n", commands.offered,
                        commands.crossed, slowest_of(commands));
    if (readings.in_gaps + dropped + uncertain == 0) continue;
    text += fmt::format(
        "            programs were told of {} readings in gaps, and {} commands dropped and {} uncertain\n",
        readings.in_gaps, dropped, uncertain);
  }
  return text;
}

Replications replications_of(const vehicle::State& state, const Verdict& verdict) {
  const auto found = verdict.states.find(state.first_stream);
  return found != verdict.states.end() ? found->second : Replications{};
}

Json states_json(const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  Json states = Json::array();
  for (const vehicle::State& state : vehicle.states) {
    const Replications seen = replications_of(state, verdict);
    std::vector<std::string> in_step;
    for_each_node(seen.in_step, [&](NodeId node) { in_step.push_back(vehicle.nodes[node].name); });
    states.push_back({{"name", state.name},
                      {"checkpoints", seen.checkpoints},
                      {"joins", seen.joins},
                      {"joins_judged", seen.joins_judged},
                      {"slowest_join_us", micros(seen.slowest_join)},
                      {"join_limit_us", micros(vehicle.join_time(state))},
                      {"rebuilds", seen.rebuilds},
                      {"slowest_rebuild_us", micros(seen.slowest_rebuild)},
                      {"doubts", seen.doubts},
                      {"in_step", in_step}});
  }
  return states;
}

std::string states_text(const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  std::string text;
  for (const vehicle::State& state : vehicle.states) {
    if (!verdict.states.contains(state.first_stream)) continue;
    const Replications seen = replications_of(state, verdict);
    text +=
        fmt::format("  state     {}: {} checkpoints, and {} of {} replicas in step at the end\n", state.name,
                    seen.checkpoints, std::popcount(seen.in_step), std::popcount(state.replicas));
    if (seen.joins_judged != 0)
      text += fmt::format("            {} joins met no further fault, and the slowest took {}\n",
                          seen.joins_judged, millis(seen.slowest_join));
    if (seen.rebuilds != 0)
      text += fmt::format("            {} rebuilds from the log, and the slowest took {}\n", seen.rebuilds,
                          millis(seen.slowest_rebuild));
    if (seen.doubts != 0) text += fmt::format("            on_doubt was called {} times\n", seen.doubts);
  }
  return text;
}

std::string figures_text(const record::RunInfo& info, const Verdict& verdict) {
  const Tally& tally = verdict.tally;
  std::string text = fmt::format(
      "{}, protocol {}, seed {}: {:.3f} s of bus time, {:.1f}% of it within the bound\n", info.vehicle.name,
      info.protocol, info.seed, seconds(verdict.end.at), percent(verdict.share_within_bound));
  text += fmt::format("  messages  {} submitted, {} accepted, {} refused, {} unknown, {} flagged late\n",
                      tally.submitted, tally.accepted, tally.refused, tally.unknown, tally.late);
  text += fmt::format("            {:.1f}% were held to their deadline\n", percent(verdict.share_judged()));
  if (tally.refused + tally.late != 0) {
    text += fmt::format("            among correct members: {} refused, {} flagged late\n",
                        tally.refused_from_correct, tally.late_between_correct);
  }
  text += fmt::format("  bus load  a {:.1f}%, b {:.1f}%; {} omissions\n", 100 * total(verdict.load[0]),
                      100 * total(verdict.load[1]), tally.omissions);
  text += crossings_text(info.vehicle, verdict) + states_text(info.vehicle, verdict);
  if (verdict.max_clock_error != Nanos{0})
    text += fmt::format("  clocks    at most {:.1f} us apart\n", verdict.max_clock_error.count() / 1e3);
  if (tally.group_restarts + tally.exclusions + tally.misled != 0) {
    text += fmt::format("  upsets    {} restarts of the group, {} exclusions, {} times a node was misled\n",
                        tally.group_restarts, tally.exclusions, tally.misled);
  }
  text += fmt::format("  views     {}; ", tally.views);
  text += verdict.max_removal > Nanos{0} ? "slowest removal " + millis(verdict.max_removal)
                                         : "no node was removed before its fault had ended";
  if (verdict.max_removal > verdict.max_owed_removal) {
    text += ", of a babbler, which has no time limit";
  } else if (verdict.max_removal_paused > Nanos{0}) {
    text += fmt::format(", {} of it in an outage or without a quorum", millis(verdict.max_removal_paused));
  }
  if (const Refills& refills = verdict.refills; refills.replaced != 0) {
    text += fmt::format("\n  disks     {} replaced, and {} of those refilled before the run ended",
                        refills.replaced, refills.whole);
    if (refills.whole != 0) text += "; the slowest took " + millis(refills.slowest);
  }
  if (verdict.refills.scarce != Nanos{0})
    text += fmt::format("\n  scarce    for {}, an accepted message was on f or fewer computers",
                        millis(verdict.refills.scarce));
  text += "\n\n";
  constexpr std::string_view kRow = "  {:<14} {:>11} {:>11} {:>11} {:>14} {:>11}\n";
  text += fmt::format(kRow, "delivery time", "median", "99%", "worst", "worst in bound", "deadline");
  for (std::size_t index = 0; index < info.vehicle.classes.size(); ++index) {
    const ClassLatency& latency = verdict.latency[index];
    if (latency.count == 0) continue;
    text +=
        fmt::format(kRow, info.vehicle.classes[index].name, millis(latency.percentile(0.5)),
                    millis(latency.percentile(0.99)), millis(latency.worst),
                    millis_or_none(latency.worst_within_bound), millis(info.vehicle.classes[index].deadline));
  }
  for (std::size_t index = 0; const ChainLatency& chain : verdict.chains) {
    const vehicle::Chain& declared = info.vehicle.chains[index++];
    text += fmt::format(kRow, declared.name, "(a chain)", "", millis_or_none(chain.slowest.latency),
                        millis_or_none(chain.worst_within_bound), millis(declared.deadline));
    if (chain.past_deadline != 0)
      text +=
          fmt::format("      {} of its {} passes took longer than that\n", chain.past_deadline, chain.count);
  }
  return text;
}

std::string promise_text(const Verdict& verdict, std::size_t promise) {
  const Finding& finding = verdict.findings[promise];
  std::string text = fmt::format("  {:<18} {}", title_of(promise),
                                 finding.claimed && finding.breaches != 0 ? "BROKEN" : ruling(finding));
  if (const std::string_view why = why_not_judged(verdict, promise); !why.empty())
    text += fmt::format(", since {}", why);
  if (finding.breaches == 0) return text + '\n';
  const Violation& first = finding.first.front();
  text += fmt::format("{} {} time{}\n      first at {} [{}]: {}\n",
                      finding.claimed ? "" : ", and seen to fail", finding.breaches,
                      finding.breaches == 1 ? "" : "s", millis(first.at), first.check, first.what);
  if (!first.event.empty()) text += fmt::format("      {}\n", first.event);
  const KnownIssue* issue = known_issue(first.known_issue.value_or(""));
  return issue == nullptr ? text : fmt::format("{}      That is the {}.\n", text, issue->title());
}

// Of the nodes among `nodes` that have one.
std::vector<std::string> programs_of(const vehicle::Vehicle& vehicle, NodeSet nodes) {
  std::vector<std::string> names;
  for_each_node(vehicle.programmed_nodes() & nodes,
                [&](NodeId node) { names.push_back(vehicle.nodes[node].name); });
  return names;
}

// Those on which a user's program never submitted. That breaks no promise, but is seldom meant.
std::vector<std::string> silent_streams(const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  const NodeSet programs = vehicle.programmed_nodes() & ~verdict.end.never_started;
  std::vector<std::string> names;
  for (std::size_t index = 0; const StreamLatency& seen : verdict.streams) {
    const vehicle::Stream& stream = vehicle.streams[index++];
    if (!seen.submitted && !stream.retired && !stream.is_report && !stream.ground && !stream.is_state &&
        contains(programs, stream.sender))
      names.push_back(stream.name);
  }
  return names;
}

// What keeps a verdict from covering the whole of the intended run.
std::vector<std::string> not_judged(const vehicle::Vehicle& vehicle, const Verdict& verdict) {
  std::vector<std::string> gaps;
  const double end = seconds(verdict.end.at);
  if (!verdict.finished) {
    gaps.push_back(fmt::format(
        "the messages still open at {:.3f} s and all that followed, since the record is cut short there",
        end));
  } else if (verdict.end.counters.contains("interrupted")) {
    gaps.push_back(fmt::format("the rest of the scenario, since the run was stopped early, at {:.3f} s",
                               seconds(verdict.end.submits_end)));
  }
  for (const record::Fault& stretch : verdict.unrecorded) {
    const std::string what =
        stretch.until <= Nanos{0}
            ? "what came before time 0"
            : fmt::format("that node's lines, and the group's times and views, from {:.3f} to {:.3f} s",
                          seconds(stretch.at), std::min(seconds(stretch.until), end));
    gaps.push_back(fmt::format("{}, since the history of {} may be missing there", what,
                               stretch.node == kNoNode ? "a node" : vehicle.nodes[stretch.node].name));
  }
  if (verdict.resumed && verdict.flew_nothing())
    gaps.push_back(
        fmt::format("the resume at {:.3f} s, after which no group formed", seconds(verdict.resumed->at)));
  if (verdict.quorum_lost_at) {
    gaps.push_back(fmt::format(
        "deadlines, removals and rejoins from {:.3f} s, when the quorum was lost and never came back",
        seconds(*verdict.quorum_lost_at)));
  }
  if (verdict[Promise::durability].claimed && !verdict.had_disks)
    gaps.emplace_back("the disks, which were not at hand");
  if (verdict.dropped_unread) gaps.emplace_back("what the disks held of the messages that they have dropped");
  if (verdict.fetched_uncompared != 0)
    gaps.push_back(fmt::format("the contents of {} entries that were fetched", verdict.fetched_uncompared));
  if (verdict.uncompared != 0) {
    gaps.push_back(fmt::format(
        "the contents of the log's oldest {} messages, since their neighbours are gone", verdict.uncompared));
  }
  for (const std::string& name : programs_of(vehicle, verdict.end.never_started))
    gaps.push_back(fmt::format("the program of {}, which never started", name));
  if (verdict.end.counters.contains("programs_unheard"))
    gaps.emplace_back("how a program ended, since its launcher was lost or did not say");
  return gaps;
}

std::string last_line(const record::RunInfo& info, const Verdict& verdict) {
  std::vector<std::string> gaps = not_judged(info.vehicle, verdict);
  std::vector<std::string> unjudged;
  for (std::size_t index = 0; index < kPromiseNames.size(); ++index) {
    if (!why_not_judged(verdict, index).empty()) unjudged.push_back(title_of(index));
  }
  if (!unjudged.empty()) gaps.insert(gaps.begin(), fmt::to_string(fmt::join(unjudged, ", ")));
  const auto claimed = std::ranges::count(verdict.findings, true, &Finding::claimed);
  std::string line;
  if (verdict.violations() != 0) {
    line = "A promise was broken.";
    if (const auto& passed = verdict.passed_limit)
      line += fmt::format(" The run was past a stated limit: at {}, {}.", millis(passed->at), passed->limit);
  } else if (!verdict.program_failures.empty()) {
    const record::ProgramFailure& first = verdict.program_failures.front();
    line = first.cause == record::kUnfired ? "A fault of the scenario was never tried."
           : first.node.empty()            ? "The programs disagreed."
                                           : fmt::format("The program of {} failed.", first.node);
  } else if (claimed == 0) {
    line = fmt::format("{} makes none of these promises.", info.protocol);
  } else if (claimed != std::ssize(verdict.findings) && unjudged.empty()) {
    line = fmt::format("What {} claims held. It does not make the other promises.", info.protocol);
  } else {
    line = gaps.empty() ? "All promises held." : "No promise was broken in what was judged.";
  }
  if (verdict[Promise::timeliness].claimed && verdict.share_judged() < 1) {
    line +=
        fmt::format(" Deadlines were judged for {:.1f}% of the messages.", percent(verdict.share_judged()));
  }
  if (!gaps.empty()) line += fmt::format(" Not judged: {}.", fmt::join(gaps, "; "));
  return line + '\n';
}

}  // namespace

std::string summary_json(const record::RunInfo& info, const Verdict& verdict) {
  const Tally& tally = verdict.tally;
  Json summary{{"vehicle", info.vehicle.name},
               {"protocol", info.protocol},
               {"seed", info.seed},
               {"finished", verdict.finished},
               {"simulated_s", seconds(verdict.end.at)},
               {"wall_s", verdict.end.wall_s},
               {"violations", verdict.violations()},
               {"share_within_bound", verdict.share_within_bound},
               {"share_judged", verdict.share_judged()},
               {"share_flown", verdict.share_flown()},
               {"not_judged", not_judged(info.vehicle, verdict)},
               {"submitted", tally.submitted},
               {"judged", tally.judged},
               {"accepted", tally.accepted},
               {"refused", tally.refused},
               {"unknown", tally.unknown},
               {"delivered", tally.delivered},
               {"late", tally.late},
               {"refused_from_correct", tally.refused_from_correct},
               {"late_between_correct", tally.late_between_correct},
               {"views", tally.views},
               {"omissions", tally.omissions},
               {"group_restarts", tally.group_restarts},
               {"exclusions", tally.exclusions},
               {"misled", tally.misled},
               {"max_clock_error_us", micros(verdict.max_clock_error)},
               {"max_removal_us", micros(verdict.max_removal)},
               {"max_removal_within_bound_us", micros(verdict.max_removal_within_bound)}};
  if (verdict.resumed) summary["share_judged_since_resume"] = verdict.share_judged(*verdict.resumed);
  summary["refills"] = {{"replaced", verdict.refills.replaced},
                        {"whole", verdict.refills.whole},
                        {"slowest_us", micros(verdict.refills.slowest)},
                        {"scarce_us", micros(verdict.refills.scarce)}};
  const auto& passed = verdict.passed_limit;
  summary["passed_limit"] = passed ? Json{{"t", micros(passed->at)}, {"limit", passed->limit}} : Json();
  add_latency(summary, info.vehicle, verdict);
  for (std::size_t bus = 0; bus < kBusCount; ++bus) {
    summary["bus_load"][kBusNames[bus]] = rounded(total(verdict.load[bus]));
    for (std::size_t use = 0; use < kUseCount; ++use) {
      summary["load_by_purpose"][kBusNames[bus]][std::string(use_name(use))] =
          rounded(verdict.load[bus][use]);
    }
  }
  summary["chains"] = chains_json(info.vehicle, verdict);
  if (!info.vehicle.segments.empty()) summary["crossings"] = crossings_json(info.vehicle, verdict);
  if (!info.vehicle.states.empty()) summary["states"] = states_json(info.vehicle, verdict);
  summary["promises"] = promises_json(verdict);
  summary["plans_refused"] = Json::array();
  for_each_node(verdict.plans_refused,
                [&](NodeId node) { summary["plans_refused"].push_back(info.vehicle.nodes[node].name); });
  summary["programs"] = {{"started", programs_of(info.vehicle, ~verdict.end.never_started)},
                         {"not_started", programs_of(info.vehicle, verdict.end.never_started)}};
  if (info.vehicle.plant) summary["programs"]["started"].push_back(vehicle::kPlantName);
  summary["silent_streams"] = silent_streams(info.vehicle, verdict);
  summary["program_failures"] = Json::array();
  for (const record::ProgramFailure& one : verdict.program_failures) {
    summary["program_failures"].push_back({{"t", micros(one.at)},
                                           {"node", one.node},
                                           {"life", one.life},
                                           {"cause", one.cause},
                                           {"error", one.error},
                                           {"text", one.text()}});
  }
  summary["dropped"] = Json::array();
  for (const record::Gap& gap : verdict.dropped)
    summary["dropped"].push_back({{"from_s", seconds(gap.from)}, {"to_s", seconds(gap.to)}});
  summary["reached"] = verdict.end.reached;
  summary["marks"] = verdict.end.marks;
  summary["counters"] = verdict.end.counters;
  summary["replay"] = info.replay_command;
  summary.update(Json(record::fields_of(info.provenance)));
  return summary.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

void write_summary(const std::filesystem::path& directory, const record::RunInfo& info,
                   const Verdict& verdict) {
  vehicle::write_text(directory / "summary.json", summary_json(info, verdict));
}

std::string verdict_text(const record::RunInfo& info, const Verdict& verdict) {
  std::string text = figures_text(info, verdict) + '\n';
  bool breached = false;
  for (std::size_t index = 0; const Finding& finding : verdict.findings) {
    text += promise_text(verdict, index++);
    breached |= finding.breaches != 0;
  }
  text += '\n';
  for (const auto& [name, count] : verdict.end.reached)
    text += fmt::format("The mark {:?} was reached {} time{}.\n", name, count, count == 1 ? "" : "s");
  if (const std::vector<std::string> silent = silent_streams(info.vehicle, verdict); !silent.empty()) {
    const std::size_t named = std::min<std::size_t>(silent.size(), 12);
    text +=
        fmt::format("Never sent by their programs: {}{}.\n", fmt::join(std::span(silent).first(named), ", "),
                    named < silent.size() ? fmt::format(" and {} more streams", silent.size() - named) : "");
  }
  for_each_node(verdict.plans_refused, [&](NodeId node) {
    text += fmt::format("REFUSED: {} could not join, since it was built from another vehicle file\n",
                        info.vehicle.nodes[node].name);
  });
  for (const record::ProgramFailure& failure : verdict.program_failures) {
    text += fmt::format("{}: {}\n", failure.cause == record::kUnfired ? "NOT TRIED" : "PROGRAM FAILED",
                        failure.text());
    breached = true;
  }
  if (!verdict.dropped.empty()) {
    text += fmt::format("This covers the whole run. {} dropped {} from the record, after it was checked.\n",
                        record::cause_of(verdict.dropped), record::to_text(verdict.dropped));
  }
  if (breached && !info.replay_command.empty()) text += fmt::format("Replay with: {}\n", info.replay_command);
  return text + last_line(info, verdict);
}

}  // namespace kestrel::verify
