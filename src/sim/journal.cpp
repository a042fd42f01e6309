#include "sim/journal.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "store/run_folder.hpp"
#include "vehicle/scenario_file.hpp"

namespace kestrel::sim {

Journal::Journal(const std::filesystem::path& folder, std::string part, const Job& job, const Outset& outset)
    : path_(folder / store::kJournalFile),
      file_(
          os::checked(::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666), path_.c_str())),
      part_(std::move(part)),
      vehicle_(job.vehicle),
      duration_(job.scenario.duration) {
  // New lines must not run on from one that a power cut tore.
  off_t whole = 0;
  std::ifstream lines(path_);
  for (std::string line; std::getline(lines, line).good();) whole += std::ssize(line) + 1;
  if (lines.eof()) os::checked(::ftruncate(file_.get(), whole), path_.c_str());
  nlohmann::ordered_json first{{"duration_ns", duration_.count()}};
  if (outset.restart != Nanos{0}) first["restart_ns"] = outset.restart.count();
  if (outset.blank_disks != 0) first["blank_disks"] = outset.blank_disks;
  if (!outset.directory.empty()) first["directory"] = outset.directory.string();
  append(std::move(first), false);
}

void Journal::add(std::span<const Intrusion> intrusions) {
  for (const Intrusion& intrusion : intrusions) {
    vehicle::Fault fault = intrusion.fault;
    const Nanos at = std::exchange(fault.at, {});  // which may be too late for a scenario to say exactly
    nlohmann::ordered_json line{{"at_ns", at.count()}, {"fault", vehicle::to_toml(fault, vehicle_)}};
    if (intrusion.mishap_in_life) line["real_in_life"] = *intrusion.mishap_in_life;
    append(std::move(line), &intrusion == &intrusions.back());
  }
}

void Journal::set_duration(Nanos duration, Nanos interrupted_at) {
  if (std::exchange(duration_, duration) == duration) return;
  nlohmann::ordered_json line{{"duration_ns", duration.count()}};
  if (interrupted_at != kNever) line["interrupted_ns"] = interrupted_at.count();
  append(std::move(line), true);
}

void Journal::set_inexact() {
  if (!std::exchange(inexact_, true)) append({{"inexact", true}}, true);
}

void Journal::append(nlohmann::ordered_json line, bool synced) {
  line["part"] = part_;
  const std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);  // for paths
  os::checked(::dprintf(file_.get(), "%s\n", text.c_str()), path_.c_str());
  if (synced) os::checked(::fdatasync(file_.get()), path_.c_str());
}

std::map<std::string, JournalPart> read_journal(const std::filesystem::path& folder) {
  std::map<std::string, JournalPart> parts;
  std::ifstream lines(folder / store::kJournalFile);
  std::size_t number = 1;
  try {
    for (std::string text; std::getline(lines, text); ++number) {
      if (lines.eof() && !nlohmann::json::accept(text)) break;  // it is torn, so its fault never struck
      const auto line = nlohmann::json::parse(text);
      JournalPart& part = parts[line.at("part")];
      part.duration = Nanos{line.value("duration_ns", part.duration.count())};
      part.outset = {Nanos{line.value("restart_ns", part.outset.restart.count())},
                     line.value("blank_disks", part.outset.blank_disks),
                     line.value("directory", part.outset.directory.string())};
      part.interrupted_at = Nanos{line.value("interrupted_ns", part.interrupted_at.count())};
      part.inexact |= line.contains("inexact");
      if (!line.contains("fault")) continue;
      part.entries.push_back({line.at("fault"), Nanos{line.at("at_ns").get<std::int64_t>()}, {}});
      if (line.contains("real_in_life")) part.entries.back().mishap_in_life = line["real_in_life"];
    }
  } catch (const nlohmann::json::exception&) {
    throw vehicle::InputError(
        fmt::format("{}:{}: this line is damaged", (folder / store::kJournalFile).string(), number));
  }
  return parts;
}

}  // namespace kestrel::sim
