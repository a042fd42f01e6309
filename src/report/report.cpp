#include "report/report.hpp"

#include <algorithm>

#include "provenance/provenance.hpp"
#include "record/chunk_file.hpp"
#include "report/design.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::report {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPage =
#include "page.inc"
    ;
constexpr std::string_view kDataMark = "DATA_GOES_HERE";

// This keeps the page of a large fleet to a few megabytes.
constexpr std::size_t kMostDetailed = 20;

std::vector<fs::path> runs_in(const fs::path& directory) {
  if (!fs::is_directory(directory)) throw vehicle::InputError(directory.string() + ": no such folder");
  if (fs::exists(directory / record::kRecordFile)) return {directory};
  std::vector<fs::path> runs;
  for (const fs::path& folder : fs::directory_iterator(directory)) {
    if (fs::exists(folder / record::kRecordFile)) runs.push_back(folder);
  }
  if (runs.empty())
    throw vehicle::InputError(directory.string() +
                              ": not the folder of a run, a fleet or a finished campaign");
  std::ranges::sort(runs, {}, [](const fs::path& run) { return std::pair(run.native().size(), run); });
  return runs;
}

// In a script element, only a '<' can end the data early.
std::string inert(const Json& data) {
  std::string text;
  for (const char letter : data.dump(-1, ' ', false, Json::error_handler_t::replace)) {
    text += letter == '<' ? std::string_view("\\u003c") : std::string_view(&letter, 1);
  }
  return text;
}

std::string page_with(Json data) {
  data["version"] = provenance::version();
  std::string page(kPage);
  return page.replace(page.find(kDataMark), kDataMark.size(), inert(data));
}

Json data_of_runs(const fs::path& directory, const Wishes& wishes) {
  const std::vector<fs::path> folders = runs_in(directory);
  if (folders.size() > 1 && !wishes.why.empty())
    throw vehicle::InputError("--why needs the folder of one vehicle");
  Json data{{"runs", Json::array()}, {"designs", Json::array()}};
  // By their places. Only the worst are held, since each has its record open.
  std::map<std::size_t, CheckedRun> detailed;
  for (std::size_t place = 0; const fs::path& folder : folders) {
    data["runs"].push_back(outline_of(detailed.try_emplace(place++, folder, wishes).first->second));
    if (detailed.size() <= kMostDetailed) continue;
    detailed.erase(std::ranges::min_element(detailed, {}, [&](const auto& one) {
      const verify::Verdict& verdict = one.second.verdict;
      return std::tuple(verdict.violations(), verdict.latency.front().worst, folders.size() - one.first);
    }));
  }

  std::vector<const record::RunInfo*> designed;
  for (const auto& [place, run] : detailed) {
    Json& entry = data["runs"][place];
    entry["detail"] = detail_of(run, wishes, detailed.size());
    const record::RunInfo& info = run.reader.info();
    const auto known = std::ranges::find_if(designed, [&](const record::RunInfo* other) {
      return other->vehicle == info.vehicle && other->identifiers == info.identifiers;
    });
    entry["design"] = known - designed.begin();
    if (known != designed.end()) continue;
    designed.push_back(&info);
    data["designs"].push_back(
        design_of(info.vehicle, info.protocol, info.provenance.version, info.identifiers));
  }
  return data;
}

std::string answers_in(const Json& detail) {
  std::string text;
  for (std::size_t index = 0; index < detail["asked"]; ++index) {
    for (const char* indent = ""; const Json& line : detail["moments"][index]["why"])
      text += std::exchange(indent, "  ") + line.get<std::string>() + '\n';
    text += '\n';
  }
  return text;
}

std::optional<Json> data_of_campaign(const fs::path& directory) {
  const fs::path file = directory / "summary.json";
  if (fs::exists(directory / record::kRecordFile) || !fs::is_regular_file(file)) return std::nullopt;
  try {
    Json summary = Json::parse(vehicle::read_text(file));
    if (!summary.contains("campaign")) return std::nullopt;
    const Json plan = summary.at("plan");
    summary.erase("plan");
    Json data{{"campaign", summary}, {"designs", Json::array()}};
    if (const std::string text = plan.at("vehicle"); !text.empty()) {
      vehicle::Vehicle vehicle = vehicle::parse_vehicle(text, file.string());
      vehicle.hardware.guardian &= !plan.at("no_guardian").get<bool>();
      vehicle.hardware.monitor &= !plan.at("no_monitor").get<bool>();
      data["designs"].push_back(design_of(vehicle, plan.at("protocol"), summary.at("version"), {}));
    }
    return data;
  } catch (const Json::exception&) {
    throw vehicle::InputError(file.string() + ": it is damaged, or from a release before 0.4.0");
  }
}

}  // namespace

Report report_on(const fs::path& directory, const Wishes& wishes, std::span<const std::string> gaps) {
  std::optional<Json> data = data_of_campaign(directory);
  if (data && !(wishes.why.empty() && wishes.plot.empty())) {
    throw vehicle::InputError(std::string(wishes.why.empty() ? "--plot" : "--why") +
                              " needs the folder of a run, not of a campaign");
  }
  if (!data) data = data_of_runs(directory, wishes);
  if (!gaps.empty()) (*data)["no_result"] = gaps;
  std::string answers = wishes.why.empty() ? "" : answers_in((*data)["runs"][0]["detail"]);
  return {page_with(std::move(*data)), std::move(answers)};
}

std::string page_of_capture(const Json& summary) { return page_with({{"capture", summary}}); }

}  // namespace kestrel::report
