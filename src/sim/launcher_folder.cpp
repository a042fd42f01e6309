#include "sim/launcher_folder.hpp"

#include <fmt/format.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "link/address.hpp"
#include "sim/disk_marks.hpp"
#include "sim/earlier_runs.hpp"
#include "sim/run_folder.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::sim {
namespace {

namespace fs = std::filesystem;

// A greeting has no room for all. An older one serves when it is given as --dir.
constexpr std::size_t kMostShelvesOffered = 16;

std::vector<fs::path> shelves_offered(const fs::path& folder) {
  std::vector<fs::path> shelves = shelves_of(folder);
  shelves.resize(std::min(shelves.size(), kMostShelvesOffered));
  return shelves;
}

std::string log_of(const fs::path& folder, const fs::path& disk) {
  const record::Lineage served = lineage_of(disk);
  return served.empty() ? read_id(folder) : served.front();
}

bool has_disk_of(const fs::path& folder, const std::string& log) {
  return std::ranges::any_of(disks_in(folder), [&](const fs::path& disk) {
    return kinship_of(disk, {}) != Kinship::blank && log_of(folder, disk) == log;
  });
}

void take_over(const fs::path& folder, const record::Lineage& lineage) {
  const std::string& log = lineage.front();
  if (!has_disk_of(folder, log)) {
    const std::vector<fs::path> shelves = shelves_offered(folder);
    const auto shelf = std::ranges::find_if(shelves, [&](const auto& one) { return has_disk_of(one, log); });
    if (shelf != shelves.end()) {
      bring_back(folder, "node", *shelf);
    } else if (lineage.size() > 1 && holds_run(folder)) {
      throw vehicle::InputError(fmt::format(
          "{}: its disks are of another run than the one that is resumed; give another --dir. Nothing was "
          "changed.",
          folder.string()));
    } else {
      set_aside(folder, "node");
    }
  }
  // The id vouches for the disks that have no mark, so it must not come to cover another run's.
  for (const fs::path& disk : disks_in(folder)) {
    if (kinship_of(disk, lineage) == Kinship::unmarked && read_id(folder) != log)
      throw vehicle::InputError(fmt::format("{} is a disk of another run; move it away", disk.string()));
  }
  write_id(folder, log);
}

}  // namespace

std::string stock_of(const fs::path& folder) {
  auto stock = nlohmann::json::object();
  if (folder.empty()) return stock.dump();
  std::vector<fs::path> places = shelves_offered(folder);
  places.insert(places.begin(), folder);
  for (const fs::path& place : places) {
    for (const fs::path& disk : disks_in(place)) {
      try {
        if (const auto highest = require_kin(disk, lineage_of(disk)))
          stock[log_of(place, disk)].emplace(disk.filename().string(), *highest);
      } catch (const std::runtime_error&) {
        continue;  // adopt_disks() says why, if it is this run's
      }
    }
  }
  return stock.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::optional<record::Position> reach_in(const std::string& stock, const std::string& log, NodeId computer) {
  try {
    return nlohmann::json::parse(stock)
        .at(log)
        .at(disk::disk_folder({}, computer).filename().string())
        .get<record::Position>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::string to_text(const record::Lineage& lineage) { return nlohmann::json(lineage).dump(); }

record::Lineage parse_lineage(const std::string& text) {
  const auto parts = nlohmann::json::parse(text, nullptr, false);
  if (!parts.is_array() || parts.empty()) throw vehicle::InputError("the bus did not say which run it is");
  return parts;
}

link::Fd claim_disks(const fs::path& folder, const record::Lineage& lineage) {
  const auto is_ours = [&] { return read_id(folder) == lineage.front(); };
  const fs::path mark = mark_of(folder, "node");
  if (!exists(mark) && (is_ours() || has_disk_of(folder, lineage.front()))) {
    if (exists(mark_of(folder, "run"))) return {};  // the bus's own folder
    mark_folder(folder, "node");                    // its disks were copied here
  }
  claim_folder(folder, "node");
  // One run's launchers may share a folder, and do not all hear at once that it has started again.
  const auto deadline = link::WallClock::now() + link::kNetworkPatience;
  for (; link::WallClock::now() < deadline; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    if (link::Fd shared = try_lock(folder, "node", Sharing::shared); shared && is_ours()) return shared;
    if (link::Fd alone = try_lock(folder, "node", Sharing::alone); alone && !is_ours()) {
      take_over(folder, lineage);
      link::checked(::flock(alone.get(), LOCK_SH), mark.c_str());
      return alone;
    }
  }
  refuse_busy(folder);
}

void adopt_disks(const fs::path& folder, NodeSet computers, const record::Lineage& lineage) {
  for_each_node(computers, [&](NodeId node) { require_kin(disk::disk_folder(folder, node), lineage); });
  for_each_node(computers, [&](NodeId node) { mark_disk(disk::disk_folder(folder, node), lineage); });
}

}  // namespace kestrel::sim
