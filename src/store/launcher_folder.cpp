#include "store/launcher_folder.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "link/address.hpp"
#include "os/retry.hpp"
#include "store/disk_marks.hpp"
#include "store/earlier_runs.hpp"
#include "store/moving.hpp"
#include "store/run_folder.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::record {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EntrySum, plain, weighted)
}  // namespace kestrel::record

namespace kestrel::store {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stretch, first, last, has_messages, sample_at, sample)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Reach, streams, last, retained_from, date_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StockedDisk, end, parts, last_part, reach, ends, unproven)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Piece, first, end, sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskQuestion, logs, cuts)

namespace {

namespace fs = std::filesystem;

// A greeting has no room for all. An older one serves when it is given as --dir.
constexpr std::size_t kMostShelvesOffered = 16;

std::vector<fs::path> shelves_offered(const fs::path& folder) {
  std::vector<fs::path> shelves = shelves_of(folder);
  shelves.resize(std::min(shelves.size(), kMostShelvesOffered));
  return shelves;
}

std::vector<fs::path> disks_and_spares_in(const fs::path& folder) {
  std::vector<fs::path> disks = disks_in(folder);
  std::ranges::move(disks_in(folder / kSpareDisks), std::back_inserter(disks));
  return disks;
}

std::string log_of(const fs::path& folder, const fs::path& disk) {
  const record::Lineage served = lineage_of(disk);
  return served.empty() ? read_id(folder) : served.front();
}

bool has_disk_of(const fs::path& folder, const std::string& log) {
  return std::ranges::any_of(disks_and_spares_in(folder), [&](const fs::path& disk) {
    return !is_blank(disk) && log_of(folder, disk) == log;
  });
}

std::vector<Stretch> ends_of(const fs::path& disk) {
  std::vector<Stretch> stretches = stretches_on(disk);
  std::erase_if(stretches, [](const Stretch& one) { return !one.has_messages; });
  if (stretches.size() > 2) stretches.erase(stretches.begin() + 1, stretches.end() - 1);
  return stretches;
}

void take_over(const fs::path& folder, const record::Lineage& lineage) {
  const std::string& log = lineage.front();
  if (!has_disk_of(folder, log)) {
    const std::vector<fs::path> shelves = shelves_offered(folder);
    auto shelf = std::ranges::find_if(shelves, [&](const auto& one) { return has_disk_of(one, log); });
    // A launcher without a computer has only logs.
    if (shelf == shelves.end() && !holds_run(folder)) shelf = std::ranges::find(shelves, log, read_id);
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

// Launchers that share a folder take turns to move its disks.
os::FileLock await_turn(const fs::path& folder) {
  mark_folder(folder, "disks");
  os::FileLock turn;
  const auto take = [&] { return static_cast<bool>(turn = try_lock(folder, "disks", Sharing::alone)); };
  if (!os::retry(std::chrono::milliseconds(2), link::kAnswerPatience, take)) refuse_busy(folder);
  return turn;
}

void put_in_spare(const fs::path& folder, const fs::path& disk) {
  const fs::path spare = folder / kSpareDisks / disk.parent_path().filename() / disk.filename();
  fs::create_directories(spare.parent_path());
  fs::path older = spare;
  for (int number = 1; exists(symlink_status(older)); ++number)
    older.replace_extension(std::to_string(number));
  if (older != spare) fs::rename(spare, older);
  move_with_links(disk, spare);
  fmt::print(stderr, "kestrel: {} is of a computer that does not run here, and is set aside in {}\n",
             disk.string(), spare.string());
}

// The folder remembers the computers that have run in it, whose launchers may be yet to come.
void sort_disks(const fs::path& folder, NodeSet computers) {
  const os::FileLock turn = await_turn(folder);
  for_each_node(~NodeSet{0}, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(folder, node);
    const std::string name = disk.filename();
    if (contains(computers, node)) {
      mark_folder(folder, name);
      const fs::path spare = disk::disk_folder(folder / kSpareDisks, node);
      if (!exists(disk) && exists(spare)) move_with_links(spare, disk);
    } else if (!is_blank(disk) && !exists(mark_of(folder, name))) {
      put_in_spare(folder, disk);
    }
  });
}

// With the log of each that is not blank. The first of a log and a name is the one that would be used.
void for_each_disk_in(const fs::path& folder, const auto& visit) {
  if (folder.empty()) return;
  std::vector<fs::path> places = shelves_offered(folder);
  places.insert(places.begin(), folder);
  for (const fs::path& place : places) {
    // Another launcher may be moving one to the spares, so those are listed after the others are read.
    for (const fs::path& home : {place, place / kSpareDisks}) {
      for (const fs::path& disk : disks_in(home)) {
        try {
          if (!is_blank(disk)) visit(disk, log_of(place, disk));
        } catch (const std::runtime_error&) {
          continue;  // adopt_disks() says why, if it is this run's
        }
      }
    }
  }
}

}  // namespace

StockedDisk stock_on(const fs::path& disk) {
  const record::Lineage served = proven_lineage_of(disk);
  const std::optional<record::Position> highest = require_kin(disk, lineage_of(disk)).highest;
  return {highest ? *highest + 1 : 0,
          served.size(),
          served.empty() ? "" : served.back(),
          reach_of(disk),
          served.empty() ? ends_of(disk) : std::vector<Stretch>(),
          served.empty() || has_bare_labels(disk)};
}

std::string stock_of(const fs::path& folder) {
  auto stock = nlohmann::json::object();
  for_each_disk_in(folder, [&](const fs::path& disk, const std::string& log) {
    stock[log].emplace(disk.filename().string(), stock_on(disk));
  });
  return stock.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::optional<record::Position> StockedDisk::highest() const {
  return end > 0 ? std::optional(end - 1) : std::nullopt;
}

bool StockedDisk::is_of(const record::Lineage& lineage, KnownEras& eras,
                        const vehicle::Vehicle& earlier) const {
  if (parts > lineage.size() || (parts > 0 && lineage[parts - 1] != last_part)) return false;
  if (parts > 0) return parts == lineage.size() || !eras.rules_out(parts, reach, earlier);
  const auto fits = [&](const Stretch& one) { return eras.may_have(one) && eras.shares_sample(one); };
  if (eras.is_all_dropped(reach.retained_from, earlier) || !std::ranges::all_of(ends, fits)) return false;
  for (const Stretch& stretch : ends) eras.learn(stretch);
  return true;
}

std::optional<StockedDisk> find_in_stock(const std::string& stock, const std::string& log, NodeId computer) {
  try {
    return nlohmann::json::parse(stock)
        .at(log)
        .at(disk::disk_folder({}, computer).filename().string())
        .get<StockedDisk>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

std::string to_text(const DiskQuestion& question) { return nlohmann::json(question).dump(); }

std::string answer_about(const fs::path& folder, const std::string& question) {
  auto asked = nlohmann::json::parse(question).get<DiskQuestion>();
  std::map<NodeId, std::vector<Piece>> answer;
  for_each_disk_in(folder, [&](const fs::path& disk, const std::string& log) {
    for (const auto& [computer, wanted] : asked.logs) {
      const bool is_it = log == wanted && disk.filename() == disk::disk_folder({}, computer).filename();
      if (is_it && !answer.contains(computer)) answer[computer] = pieces_on(disk, asked.cuts);
    }
  });
  return nlohmann::json(answer).dump();
}

std::vector<Piece> find_in_answer(const std::string& answer, NodeId computer) try {
  return nlohmann::json::parse(answer).get<std::map<NodeId, std::vector<Piece>>>().at(computer);
} catch (const std::exception&) {
  throw link::LinkError("its answer lacks a disk that it has offered");
}

std::string to_text(const record::Lineage& lineage) { return nlohmann::json(lineage).dump(); }

record::Lineage parse_lineage(const std::string& text) {
  const auto parts = nlohmann::json::parse(text, nullptr, false);
  if (!parts.is_array() || parts.empty()) throw vehicle::InputError("the bus did not say which run it is");
  return parts;
}

os::FileLock claim_disks(const fs::path& folder, const record::Lineage& lineage) {
  const auto is_ours = [&] { return read_id(folder) == lineage.front(); };
  const fs::path mark = mark_of(folder, "node");
  if (!exists(mark) && (is_ours() || has_disk_of(folder, lineage.front()))) {
    if (exists(mark_of(folder, "run"))) return {};  // the bus's own folder
    mark_folder(folder, "node");                    // its disks were copied here
  }
  claim_folder(folder, "node");
  // One run's launchers may share a folder, and do not all hear at once that it has started again.
  const auto try_to_hold = [&]() -> os::FileLock {
    if (os::FileLock shared = try_lock(folder, "node", Sharing::shared); shared && is_ours()) return shared;
    if (os::FileLock alone = try_lock(folder, "node", Sharing::alone); alone && !is_ours()) {
      take_over(folder, lineage);
      if (alone.try_lock(Sharing::shared)) return alone;
    }
    return {};
  };
  os::FileLock held;
  const auto take = [&] { return static_cast<bool>(held = try_to_hold()); };
  if (!os::retry(std::chrono::milliseconds(10), link::kNetworkPatience, take)) refuse_busy(folder);
  return held;
}

void adopt_disks(const fs::path& folder, NodeSet computers, const record::Lineage& lineage) {
  for_each_node(computers, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(folder, node);
    require_kin(disk, lineage);
    if (!exists(disk)) require_kin(disk::disk_folder(folder / kSpareDisks, node), lineage);
  });
  require_fit_for_disks(folder, computers);
  if (exists(mark_of(folder, "node"))) sort_disks(folder, computers);
  for_each_node(computers, [&](NodeId node) { mark_disk(disk::disk_folder(folder, node), lineage); });
}

void spare_left_disks(const fs::path& folder, NodeSet nodes, const record::Lineage& lineage) {
  if (!exists(mark_of(folder, "node"))) return;
  const os::FileLock turn = await_turn(folder);
  for_each_node(nodes, [&](NodeId node) {
    // Any launcher that shares this folder has marked its own.
    const fs::path disk = disk::disk_folder(folder, node);
    if (!is_blank(disk) && !is_marked(disk, lineage)) put_in_spare(folder, disk);
  });
}

}  // namespace kestrel::store
