#include "sim/recorded_parts.hpp"

#include <charconv>

#include <fmt/format.h>

#include "record/run_json.hpp"
#include "sim/journal.hpp"
#include "sim/replay.hpp"
#include "store/run_folder.hpp"
#include "vehicle/scenario_file.hpp"

namespace kestrel::sim {
namespace {

struct PartChunks {
  record::RunInfo info;  // as last amended
  std::optional<record::RunEnd> end;
  Nanos from{};
  Nanos to{};
};

std::vector<PartChunks> chunks_by_part(const std::filesystem::path& folder) {
  std::vector<PartChunks> parts;
  const record::Reader reader(folder);
  static_cast<void>(reader.extent());  // refuses a damaged record
  const std::vector<record::RunInfo> infos = reader.outline().infos();
  for (const record::Start& start : reader.outline().starts) {
    parts.push_back({infos[parts.size()], {}, start.from, start.to});
    if (!start.end.empty()) parts.back().end = record::parse_run_end(start.end);
  }
  return parts;
}

RecordedPart part_of(const PartChunks& part, const JournalPart& journal) {
  const record::RunInfo& info = part.info;
  std::string_view scenario = info.scenario;
  // --duration can be longer than a scenario file may say.
  const bool has_duration = journal.duration > Nanos{0};
  constexpr std::string_view kKey = "duration_s = ";
  double planned_s = 0;
  if (scenario.starts_with(kKey)) std::from_chars(&scenario[kKey.size()], scenario.end(), planned_s);
  if (has_duration && scenario.starts_with(kKey)) scenario.remove_prefix(scenario.find('\n'));
  Job job{info.vehicle, vehicle::parse_scenario(scenario, info.vehicle, "the record's scenario"),
          info.protocol};
  Nanos& duration = job.scenario.duration;
  if (has_duration) duration = journal.duration;
  if (!part.end) {
    duration = std::min(duration, part.to - part.from + kNoticeOfEnd);
  } else if (!has_duration) {
    duration = std::min(duration, part.end->submits_end - part.from);
  }
  duration = std::max<Nanos>(duration, std::chrono::milliseconds(1));
  job.interrupted_at = journal.interrupted_at;
  job.is_cut_short = duration + std::chrono::microseconds(1) < Seconds(planned_s);
  bool inexact = journal.inexact;
  NodeSet blank = journal.outset.blank_disks;
  for (const JournalPart::Entry& entry : journal.entries) {
    Intrusion intrusion{vehicle::parse_fault(entry.fault, job.vehicle), entry.mishap_in_life};
    intrusion.fault.at = entry.at;
    if (intrusion.recurs(job.vehicle, part.end ? part.end->program_failures : info.program_failures))
      continue;
    // The outset has that.
    if (entry.mishap_in_life && intrusion.fault.kind == vehicle::FaultKind::restart &&
        contains(blank, intrusion.fault.node)) {
      blank &= ~only(intrusion.fault.node);
      continue;
    }
    job.injections.push_back(intrusion.fault);
    inexact |= intrusion.mishap_in_life.has_value();
  }
  return {std::move(job), info.provenance, part.to, part.end.has_value(), inexact, journal.outset};
}

}  // namespace

std::vector<RecordedPart> recorded_parts(const std::filesystem::path& folder) {
  const std::vector<PartChunks> recorded = chunks_by_part(folder);
  std::map<std::string, JournalPart> journal = read_journal(folder);
  std::vector<RecordedPart> parts;
  for (const PartChunks& part : recorded) {
    const std::string word = part.info.lineage.empty() ? "" : part.info.lineage.back();
    if (!journal.contains(word) && Replay::may_inject(part.info.replay_command)) {
      throw vehicle::InputError(
          fmt::format("{} is missing or lacks a part of the run, so the faults that were injected are not "
                      "known; for a run "
                      "of 0.5.0 or earlier, use the `replay` command in its summary.json",
                      (folder / store::kJournalFile).string()));
    }
    // A journal of 0.6.0 does not say.
    if (Nanos& restart = journal[word].outset.restart;
        restart == Nanos{0} && !word.empty() && !parts.empty() && !parts.back().finished)
      restart = part.from + record::kPastAnyLoss;
    parts.push_back(part_of(part, journal[word]));
  }
  return parts;
}

RecordedPart last_recorded_part(const std::filesystem::path& folder) {
  const PartChunks part = chunks_by_part(folder).back();
  return part_of(part, read_journal(folder)[part.info.lineage.back()]);
}

}  // namespace kestrel::sim
