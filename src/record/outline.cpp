#include "record/outline.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <nlohmann/json.hpp>
#include <ranges>

#include "record/info_fields.hpp"
#include "record/run_json.hpp"

namespace kestrel::record {
namespace {

// These are most of an info. To keep them for each resume would make every later one slower.
constexpr std::array kRepeatedFields{std::pair("vehicle", &InfoFields::vehicle),
                                     std::pair("identifiers", &InfoFields::identifiers)};

std::string without_repeats(InfoFields fields, const InfoFields& next) {
  for (const auto& [key, member] : kRepeatedFields) {
    InfoFields::Shared& own = fields.*member;
    if (own && next.*member && (own == next.*member || *own == *(next.*member))) own.reset();
  }
  const nlohmann::json lineage = fields.rest.value("lineage", nlohmann::json::array());
  const nlohmann::json& longer = next.rest.at("lineage");
  if (std::mismatch(lineage.begin(), lineage.end(), longer.begin(), longer.end()).first == lineage.end())
    fields.rest["lineage"] = lineage.size();
  return fields.dump();
}

InfoFields with_repeats(InfoFields fields, const InfoFields& next) {
  for (const auto& [key, member] : kRepeatedFields) {
    if (fields.rest.contains(key) && !(fields.*member)) fields.*member = next.*member;
  }
  if (fields.rest.contains("lineage") && fields.rest["lineage"].is_number()) {
    Lineage lineage = next.rest.at("lineage");
    lineage.resize(std::min(lineage.size(), fields.rest["lineage"].get<std::size_t>()));
    fields.rest["lineage"] = lineage;
  }
  return fields;
}

}  // namespace

std::filesystem::path volume_file(const std::filesystem::path& directory, Volume volume) {
  return directory / kVolumeFolder / fmt::format("{:08}.kr", volume);
}

std::set<Volume> volumes_in(const std::filesystem::path& directory) {
  std::set<Volume> volumes;
  std::error_code missing;
  for (const auto& file : std::filesystem::directory_iterator(directory / kVolumeFolder, missing)) {
    const std::string name = file.path().filename();
    Volume volume = 0;
    std::from_chars(name.data(), name.data() + name.size(), volume);
    if (file.path() == volume_file(directory, volume)) volumes.insert(volume);
  }
  return volumes;
}

std::string to_text(std::span<const Gap> gaps) {
  constexpr std::size_t kListed = 4;
  const auto times = [](Nanos from, Nanos to) {
    return fmt::format("{:.3f} to {:.3f} s", Seconds(from).count(), Seconds(to).count());
  };
  if (gaps.size() > kListed)
    return fmt::format("{} stretches from {}", gaps.size(), times(gaps.front().from, gaps.back().to));
  std::vector<std::string> each;
  for (const Gap& gap : gaps) each.push_back(times(gap.from, gap.to));
  return fmt::to_string(fmt::join(each, " and "));
}

std::string_view cause_of(std::span<const Gap> gaps) {
  return std::ranges::any_of(gaps, &Gap::uncopied) ? "--keep, or copying a running vehicle," : "--keep";
}

bool Outline::needs_text(ChunkKind kind) {
  return kind == ChunkKind::info || kind == ChunkKind::end || kind == ChunkKind::lives ||
         kind == ChunkKind::findings;
}

void Outline::add(ChunkKind kind, Nanos to, std::string_view text) {
  // Attempts count only once the history that goes with them is there.
  if (kind == ChunkKind::attempts) return;
  if (kind == ChunkKind::info) return add_info(to, text);
  if (parts.empty()) throw_damaged("it does not begin with its vehicle");
  if (kind == ChunkKind::findings) return findings.assign(text.begin(), text.end());
  Part& part = parts.back();
  part.to = std::max(part.to, to);
  part.finished = kind == ChunkKind::end;
  starts.back().to = std::max(starts.back().to, to);
  if (kind == ChunkKind::history) {
    kills = 1;
  } else if (kind == ChunkKind::end) {
    part.program_failures.clear();
    starts.back().end = text;
    kills = 0;
  } else if (kind == ChunkKind::lives) {
    Lives lives;
    if (text.size() != sizeof lives) throw_damaged("a list of lives has the wrong size");
    std::memcpy(lives.data(), text.data(), sizeof lives);
    std::ranges::transform(reserved, lives, reserved.begin(), std::ranges::max);
  }
}

std::vector<ProgramFailure> Outline::program_failures() const {
  std::vector<ProgramFailure> all;
  for (const Part& part : parts) std::ranges::copy(part.program_failures, std::back_inserter(all));
  for (const Start& start : starts) {
    if (!start.end.empty())
      std::ranges::copy(parse_run_end(start.end).program_failures, std::back_inserter(all));
  }
  return all;
}

void Outline::add_info(Nanos to, std::string_view text) {
  const InfoFields fields(text);
  const RunInfo info = run_info_of(fields);
  const bool amends = !parts.empty() && info.lineage == (lineage_is_latest ? lineage : Lineage{});
  if (!amends || info.lineage.empty()) ++kills;
  if (parts.empty()) first_nodes = info.vehicle.all_nodes();
  // Within a part, each has the failures of those before it.
  if (!parts.empty() && info.lineage == lineage) parts.back().program_failures.clear();
  lineage_is_latest = !info.lineage.empty();
  if (lineage_is_latest) lineage = info.lineage;
  const auto is_of_reports = [&](const Identifier& one) {
    return one.stream && info.vehicle.is_report(*one.stream);
  };
  parts.push_back({info.provenance.version, parts.empty() ? Nanos{0} : parts.back().to, false,
                   info.program_failures, lineage.size(), info.vehicle.urgent_deadline(),
                   info.vehicle.protected_deadline(), std::ranges::any_of(info.identifiers, is_of_reports)});

  const Nanos from = starts.empty() ? Nanos{0} : starts.back().to;
  if (!amends && lineage_is_latest && !starts.empty())
    starts.back().info = without_repeats(InfoFields(starts.back().info), fields);
  if (!amends || !starts.back().end.empty()) starts.push_back({{}, {}, from, from});
  starts.back().info = text;
  starts.back().to = std::max(starts.back().to, to);
}

std::vector<RunInfo> Outline::infos() const {
  std::vector<RunInfo> all(starts.size());
  InfoFields fields("{}");
  for (std::size_t index = starts.size(); index-- > 0;) {
    fields = with_repeats(InfoFields(starts[index].info), fields);
    all[index] = run_info_of(fields);
  }
  return all;
}

void Outline::name_vehicles(const vehicle::Vehicle& latest) {
  auto flown = std::make_shared<const vehicle::Vehicle>(latest);
  InfoFields later(starts.back().info);
  std::size_t index = starts.size() - 1;
  for (Part& part : parts | std::views::reverse) {
    while (index > 0 && part.to <= starts[index - 1].to) {
      InfoFields fields(starts[--index].info);
      if (!fields.vehicle) continue;
      later = with_repeats(std::move(fields), later);
      flown = std::make_shared<const vehicle::Vehicle>(run_info_of(later).vehicle);
    }
    part.vehicle = flown;
  }
}

void Outline::drop(const Gap& gap) {
  const auto first = std::ranges::lower_bound(gaps, gap.first, {}, &Gap::end);
  const auto end = std::ranges::upper_bound(gaps, gap.end, {}, &Gap::first);
  Gap all = gap;
  for (const Gap& one : std::ranges::subrange(first, end)) {
    all = {std::min(all.first, one.first), std::max(all.end, one.end), std::min(all.from, one.from),
           std::max(all.to, one.to), all.uncopied || one.uncopied};
  }
  gaps.insert(gaps.erase(first, end), all);
}

Volume Outline::kept_from(Volume first) const {
  const auto gap = std::ranges::upper_bound(gaps, first, {}, &Gap::end);
  return gap != gaps.end() && gap->first <= first ? gap->end : first;
}

}  // namespace kestrel::record
