#include <fmt/format.h>

#include <utility>

#include "cli/command.hpp"
#include "disk/agreed_log.hpp"
#include "flatsat/folder.hpp"
#include "flatsat/own_disk.hpp"
#include "record/json_lines.hpp"
#include "record/reader.hpp"
#include "store/disk_marks.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/vehicle_file.hpp"
#include "verify/block_digests.hpp"
#include "verify/checker.hpp"
#include "verify/disk_log.hpp"

namespace kestrel::cli {
namespace {

constexpr std::size_t kPrintBytes = 1U << 16;
constexpr disk::Range kWhole{0, ~record::Position{0}};

// Disks cannot show what is missing from all of them, but the record knows what was accepted. False if it
// is damaged.
bool catch_up(verify::Checker& checker, const record::Reader& reader) {
  try {
    reader.replay(checker, {.attempts = false, .from = reader.checkpoint_before(kNever)});
    return true;
  } catch (const vehicle::InputError& error) {
    fmt::print(stderr, "kestrel: cannot tell whether the log is whole, since {}\n", error.what());
    return false;
  }
}

// False if it has found nothing wrong with the log.
bool tell_breach(const verify::Verdict& verdict, std::string_view preface) {
  for (const verify::Violation& one : verdict[verify::Promise::durability].first) {
    if (one.check != "lost" && one.check != "changed") continue;
    fmt::print(stderr, "kestrel: {}{}\n", preface, one.what);
    return true;
  }
  return false;
}

class LogCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"DIR", &directory_, "The folder of a run", kRequired},
            {"--vehicle", &vehicle_file_, "The vehicle file, for disks whose run's record is lost"},
            {"--from-pos", &from_, "Read only from this position on"},
            {"--to-pos", &to_, "Read only up to this position, inclusive"}};
  }

  int run() override {
    if (from_ && to_ && *to_ < *from_) throw vehicle::InputError("--to-pos must not be before --from-pos");
    if (!vehicle_file_.empty())
      return recover(vehicle::load_vehicle(vehicle_file_), one_lineage(), verify::BlockDigests());
    if (flatsat::is_folder(directory_))
      return recover(flatsat::vehicle_of(directory_), {}, verify::BlockDigests());
    // What is printed comes from the disks alone. The record gives the names of the nodes and streams.
    const record::Reader reader = open_record();
    if (!verify::keeps_log(reader.info().protocol)) {
      fmt::print(stderr, "kestrel: {} keeps no log\n", reader.info().protocol);
      return kExitOk;
    }
    const vehicle::Vehicle& vehicle = reader.info().vehicle;
    verify::Checker checker(reader.info(), store::log_start(directory_, vehicle));
    // Before the disks, which in a live run can then only be further on.
    const bool knows_accepts = catch_up(checker, reader);
    const int status = recover(vehicle, reader.info().lineage, checker.accepted());
    if (status == kExitOk && !knows_accepts) return kExitBadInput;
    if (status != kExitOk || !vehicle.hardware.disk_retention || part()) return status;
    // The retention limit may since have dropped the evidence.
    if (tell_breach(checker.so_far(), "the run found earlier that ")) return kExitBroken;
    return tell_breach(checker.finish(last_messages_), "") ? kExitBroken : kExitOk;
  }

 private:
  [[nodiscard]] std::optional<disk::Range> part() const {
    if (!from_ && !to_) return std::nullopt;
    return disk::Range{from_.value_or(0), std::min(to_.value_or(kWhole.end), kWhole.end - 1) + 1};
  }

  [[nodiscard]] record::Reader open_record() const {
    try {
      return record::Reader(directory_);
    } catch (const vehicle::InputError& error) {
      if (!is_directory(directory_ / "disks")) throw;
      throw vehicle::InputError(
          fmt::format("{}; to read the disks without it, give --vehicle", error.what()));
    }
  }

  // Without a record, nothing says which of two runs is meant.
  [[nodiscard]] record::Lineage one_lineage() const {
    record::Lineage longest;
    for (const std::filesystem::path& disk : store::disks_in_use(directory_)) {
      const store::Kinship kinship = store::kinship_of(disk, longest);
      if (kinship == store::Kinship::later) longest = store::lineage_of(disk);
      if (kinship != store::Kinship::foreign) continue;
      throw vehicle::InputError(fmt::format("{} is of another run than the disks before it", disk.string()));
    }
    return longest;
  }

  int recover(const vehicle::Vehicle& vehicle, const record::Lineage& lineage,
              verify::BlockDigests accepted) {
    name_blank_disks(vehicle);
    const auto disks = flatsat::is_folder(directory_)
                           ? flatsat::own_disks(directory_)
                           : store::own_disks(directory_, lineage, vehicle_file_.empty());
    disk::AgreedLog log(disks, part());
    log.add_last_messages();
    last_messages_.retained_from = log.retained_from();
    last_messages_.stream_ends = [disks](const disk::RangeSet& except) {
      return disk::AgreedLog(disks).stream_ends(except);
    };
    const bool agreed = print(log, vehicle, accepted);
    const disk::Range read = part().value_or(kWhole);
    const auto missing_from = [&](record::Position from) {
      return accepted.missing(std::max(from, read.first), read.end);
    };
    auto lost = missing_from(vehicle.hardware.disk_retention ? log.retained_from() : 0);
    if (from_ && *from_ < log.retained_from()) {
      fmt::print(stderr, "kestrel: disk_retention_s has dropped positions before {}\n", log.retained_from());
    }
    if (lost.count != 0 && vehicle.hardware.disk_retention) {
      const auto unprinted =
          std::exchange(lost, missing_from(disk::AgreedLog(disks, part()).retained_from()));
      if (unprinted.count > lost.count) {
        fmt::print(stderr,
                   "kestrel: disk_retention_s dropped {} of the accepted messages while the log was being "
                   "printed, the first at position {}\n",
                   unprinted.count - lost.count, unprinted.first);
      }
    }
    if (lost.count != 0) {
      fmt::print(stderr, "kestrel: the disks lack {} of the accepted messages, the first at position {}\n",
                 lost.count, lost.first);
    }
    const auto changed = accepted.changed();
    if (changed.count != 0) {
      fmt::print(stderr, "kestrel: the disks hold something other than what was accepted {} position {}\n",
                 changed.exact ? "at" : "in the block from", changed.first);
    }
    if (!log_has_entries_ && !(part() && log.holds_any()) &&
        (lost.count == 0 || disks.size() == store::disks_in_use(directory_).size()))
      throw vehicle::InputError(fmt::format("{}: no disk has a log that can be read", directory_.string()));
    return agreed && lost.count == 0 && changed.count == 0 ? kExitOk : kExitBroken;
  }

  void name_blank_disks(const vehicle::Vehicle& vehicle) const {
    for_each_node(vehicle.computers(), [&](NodeId node) {
      const std::filesystem::path folder = disk::disk_folder(directory_, node);
      const disk::DiskLog log(disk::file_medium(folder),
                              {.read_only = true, .trusts_catalogues = part().has_value()});
      if (log.held_from(0) && !log.may_hold_more()) return;
      fmt::print(stderr, "kestrel: {}: the disk of {} {}\n", folder.string(), vehicle.nodes[node].name,
                 log.may_hold_more()    ? "cannot be read in full"
                 : is_directory(folder) ? "is empty or ruined"
                                        : "is missing");
    });
  }

  // False if two disks differ.
  bool print(disk::AgreedLog& log, const vehicle::Vehicle& vehicle, verify::BlockDigests& accepted) {
    record::LineFormat format(vehicle);
    std::string text;
    bool agreed = true;
    std::optional<record::Position> next;
    while (const auto logged = log.next()) {
      const disk::Entry& entry = logged->entry;
      if (entry.is_view() ? (entry.members() & ~vehicle.all_nodes()) != 0
                          : entry.stream >= vehicle.streams.size()) {
        throw vehicle::InputError(fmt::format("{}: the disks are from another vehicle", directory_.string()));
      }
      // Without a record, only this shows that the file numbers the streams otherwise.
      if (!vehicle_file_.empty() && !entry.is_view() &&
          std::ssize(entry.bytes()) != vehicle.streams[entry.stream].bytes) {
        throw vehicle::InputError(
            fmt::format("{}: position {} has {} bytes, and so is not of {:?}: {} numbers the streams "
                        "otherwise. If it has "
                        "gained streams, give its states `after` and its gateways reports_from",
                        directory_.string(), logged->position, entry.bytes().size(),
                        vehicle.streams[entry.stream].name, vehicle_file_.string()));
      }
      if (logged->conflict && std::exchange(agreed, false))
        fmt::print(stderr, "kestrel: the disks differ, first at position {}\n", logged->position);
      if (next && !logged->is_last_message && *next < logged->position && *next < log.retained_from()) {
        fmt::print(stderr,
                   "kestrel: the log has a gap from position {} to {}: disk_retention_s has dropped more "
                   "from some disks than from others\n",
                   *next, logged->position - 1);
      }
      if (!logged->is_last_message) next = logged->position + 1;
      log_has_entries_ = true;
      if (!logged->is_last_message) accepted.compare(logged->position, verify::recorded(entry));
      if (entry.is_long()) format.bodies.add(entry.bytes());
      format.append_logged(text, logged->position, verify::recorded(entry));
      if (text.size() < kPrintBytes) continue;
      fmt::print("{}", text);
      text.clear();
      format.bodies.clear();
    }
    fmt::print("{}", text);
    return agreed;
  }

  std::filesystem::path directory_;
  std::filesystem::path vehicle_file_;
  std::optional<std::uint64_t> from_;
  std::optional<std::uint64_t> to_;
  verify::RecoveredLog last_messages_;  // of the disks that have been printed
  bool log_has_entries_ = false;
};

const bool kLogListed =
    list<LogCommand>("log", "Print the agreed log as recovered from the computers' disks, as JSON Lines",
                     "kestrel log runs/mission | tail");

}  // namespace
}  // namespace kestrel::cli
