#include "sim/admission.hpp"

#include "fmu/plant.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "link/launcher.hpp"
#include "provenance/provenance.hpp"
#include "sim/disk_audit.hpp"
#include "store/disk_marks.hpp"
#include "store/run_folder.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/revision.hpp"
#include "vehicle/state_table.hpp"
#include "verify/checker.hpp"

namespace kestrel::sim {
namespace {

namespace fs = std::filesystem;
using vehicle::InputError;

void require_programs(const vehicle::Vehicle& vehicle, Nodes nodes) {
  for (const vehicle::Node& node : vehicle.nodes) {
    if (node.program.empty() || nodes == Nodes::by_hand) continue;
    if (nodes == Nodes::in_process) {
      throw InputError(fmt::format(
          "{} has a program, which needs a process of its own: leave out --in-process", node.name));
    }
    if (!node.retired) require_program(node.name, node.program);
  }
  if (nodes != Nodes::by_hand) vehicle::require_unmixed_states(vehicle);
  if (!vehicle.plant) return;
  vehicle.plant->fmu ? fmu::require_usable(*vehicle.plant)
                     : require_program(vehicle::kPlantName, vehicle.plant->program);
}

// The whole run is judged by its latest vehicle.
void require_same_verdict(const record::Reader& reader, const vehicle::Vehicle& next) {
  const auto breaches_under = [&](const vehicle::Vehicle& vehicle) {
    record::RunInfo info = reader.info();
    info.vehicle = vehicle;
    verify::Checker checker(info);
    reader.replay(checker, {.as_of = &vehicle});
    static_cast<void>(checker.finish({}));
    return checker.own_verdict().violations();
  };
  const vehicle::Vehicle& earlier = reader.info().vehicle;
  if (is_judged_alike(earlier, next)) return;
  const auto change = breaches_under(next) <=> breaches_under(earlier);
  if (std::is_eq(change)) return;
  if (std::is_gt(change))
    throw InputError("the changed vehicle would add a breach to its record; resume it with the one it had");
  throw InputError(
      next.bound.removal != earlier.bound.removal
          ? "a longer removal_ms would excuse a breach in its record; resume it with the one it had"
          : "the changed vehicle would excuse a breach in its record; resume it with the one it had");
}

// As after a backup was restored read-only, or by another user. A few such disks are a fault like any other.
void require_access(const fs::path& folder, const vehicle::Vehicle& vehicle, NodeSet computers) {
  int usable = std::popcount(vehicle.computers());
  std::string why;
  const auto is_barred = [&](const fs::path& path) {
    if (::access(path.c_str(), R_OK | W_OK) == 0 || (errno != EACCES && errno != EPERM && errno != EROFS))
      return false;
    why = fmt::format("{}: {}", path.string(), std::strerror(errno));
    return true;
  };
  for_each_node(computers, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(folder, node);
    std::error_code missing;
    const std::vector<fs::path> files(fs::directory_iterator(disk, missing), {});
    if (!is_barred(disk) && (files.empty() || !std::ranges::all_of(files, is_barred))) return;
    if (--usable <= vehicle.bound.crashes) throw InputError(why + ", and too few other disks can be written");
  });
}

// A copy that is made while the computers drop a log file can lack that file, and the one to which its last
// messages have moved. Programs must not act on such a log. Any other loss is left to the verdict.
void require_whole_copy(const record::Reader& reader, const fs::path& folder, const Admission& admission) {
  const record::RunInfo& info = reader.info();
  verify::Checker checker(info, admission.log_from);
  reader.replay(checker, {.from = reader.checkpoint_before(kNever)});
  const std::uint64_t known = checker.own_verdict()[verify::Promise::durability].breaches;
  verify::RecoveredLog log = store::gathered_log(folder, info, admission.remote_disks);
  if (!log.stream_ends) return;
  const std::vector<record::Position> found = log.stream_ends({});
  const std::vector<record::Position>& owed = checker.stream_ends();
  if (std::equal(owed.begin(), owed.end(), found.begin(), std::less_equal())) return;
  log.retained_earlier = admission.log_from;
  static_cast<void>(checker.finish(log));
  const verify::Verdict& verdict = checker.own_verdict();
  if (verdict[verify::Promise::durability].breaches == known || verdict.passed_limit) return;
  throw InputError(
      "its disks lack accepted messages, as `kestrel check` shows; if this is a copy of a running vehicle, "
      "take it again from a snapshot, or while the vehicle is stopped");
}

Admission admit_resume(const record::Reader& reader, const Job& job, const RunOptions& options) {
  const record::RunInfo& info = reader.info();
  if (info.protocol != job.protocol || vehicle::carry_over(info.vehicle, job.vehicle) != job.vehicle)
    throw InputError("it holds a run of another vehicle or protocol");
  if (info.age != job.scenario.age)
    throw InputError("age_s counts from the first part, and cannot change; leave it out or give the same");
  // What an earlier release ran may go on as it is.
  if (job.vehicle.all_nodes() != info.vehicle.all_nodes() || job.vehicle.bound != info.vehicle.bound)
    deploy::require_room(job.vehicle, job.protocol);
  require_same_verdict(reader, job.vehicle);
  store::require_room(options.folder);

  const bool by_hand = options.nodes == Nodes::by_hand;
  Admission admission{info.lineage, by_hand ? info.remote_disks : 0};
  if (verify::keeps_log(info.protocol))
    require_access(options.folder, info.vehicle, info.vehicle.computers() & ~admission.remote_disks);
  store::UnmarkedDisks parts;
  std::optional<DiskAudit> audit;
  std::map<NodeId, std::optional<record::Position>> highest;
  std::vector<std::pair<fs::path, store::Reach>> marked;
  for_each_node(info.vehicle.computers() & ~admission.remote_disks, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(options.folder, node);
    const auto [kinship, last] = store::require_kin(disk, info.lineage);
    highest[node] = last;
    if (kinship == store::Kinship::blank) return;
    if (kinship == store::Kinship::unmarked) {
      parts.add(disk, info.vehicle);
    } else if (store::has_bare_labels(disk)) {
      if (!audit) audit.emplace(options.folder);
      if (audit->has_one_order()) parts.add_for_entries(disk, info.vehicle);
      const std::string surplus = audit->surplus_on(node, store::pieces_on(disk, audit->cuts()));
      if (!surplus.empty()) throw InputError(surplus);
    }
    const store::Reach reach = store::reach_of(disk);
    admission.disks_date = std::max(admission.disks_date, std::chrono::seconds(reach.date_s));
    admission.log_from = std::max(admission.log_from, reach.retained_from);
    if (kinship == store::Kinship::own) marked.emplace_back(disk, reach);
  });
  admission.old_limit = reader.parts().back().is_before("0.8.0") ? admission.log_from : info.old_limit;
  // Copies that were gathered show a record's age even if their machines come late.
  for_each_node(admission.remote_disks, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(options.folder, node);
    if (store::kinship_of(disk, info.lineage) == store::Kinship::later)
      store::require_kin(disk, info.lineage);
  });
  // The attempts too, which finds any damage in the volume that is to be added to.
  reader.replay(parts, {.from = parts.empty() ? reader.checkpoint_before(kNever) : kLongAgo});
  parts.finish();
  for (const auto& [disk, reach] : marked) store::require_in_record(disk, reach, parts.eras, info.vehicle);

  // The disks may have been copied while the last part still ran. But before 0.5.0 a power loss of the host
  // could cost a run's own disks their last accepts.
  const bool may_lag = info.lineage.empty() && !by_hand && info.remote_disks == 0;
  const auto first = parts.eras.first_accept_of_part();
  const auto needed = may_lag ? first : std::max(first, parts.eras.last_safe_accept());
  if (needed && verify::keeps_log(info.protocol)) admission.roll = {info.vehicle.computers(), *needed};
  admission.eras = parts.eras;
  admission.earlier = info.vehicle;
  for (const auto& [node, position] : highest) {
    if (by_hand || admission.roll.hear(node, position.has_value(), position)) continue;
    throw InputError(
        "no disk here has the messages that its last part accepted; if they are on other machines, gather "
        "them first, and if this is a backup, take it again while the vehicle is stopped");
  }
  if (info.vehicle.hardware.disk_retention && !reader.extent().finished && verify::keeps_log(info.protocol))
    require_whole_copy(reader, options.folder, admission);
  // Before 0.5.0 only this file named the log, and launchers' folders have copies of it.
  if (admission.lineage.empty()) {
    const std::string id = store::read_id(options.folder);
    admission.lineage.push_back(id.empty() ? store::random_word() : id);
  }
  admission.lineage.push_back(store::random_word());
  return admission;
}

}  // namespace

void require_program(std::string_view name, const std::vector<std::string>& program) {
  if (program.empty()) return;
  const std::string& file = program.front();
  if (link::interpreter_of(file) != nullptr ? fs::exists(file) : provenance::can_run(file)) return;
  const bool there = file.find('/') != std::string::npos && fs::exists(file);
  throw InputError(fmt::format("{}: {}: {}", name, file, std::strerror(there ? EACCES : ENOENT)));
}

bool DiskRoll::hear(NodeId computer, bool written, std::optional<record::Position> highest) {
  DiskRoll next = *this;
  if (highest >= needed_) next.needed_.reset();
  next.heard_ |= only(computer);
  next.written_ = written ? written_ | only(computer) : written_ & ~only(computer);
  if ((closed_ || (computers_ & ~next.heard_) == 0) && next.could_go_astray()) return false;
  *this = next;
  return true;
}

bool DiskRoll::close() {
  closed_ = true;
  return !could_go_astray();
}

// As group/founder counts a quorum.
bool DiskRoll::could_go_astray() const {
  return needed_ && ((computers_ & ~heard_) == 0 || 2 * std::popcount(written_) > std::popcount(computers_));
}

bool is_judged_alike(vehicle::Vehicle earlier, vehicle::Vehicle next) {
  for (vehicle::Vehicle* vehicle : {&earlier, &next}) {
    for (vehicle::Node& node : vehicle->nodes) node.program.clear();
    vehicle->plant.reset();
  }
  return earlier == next;
}

Admission admit(const Job& job, const RunOptions& options) {
  require_programs(job.vehicle, options.nodes);
  if (!options.resume) return {{store::random_word()}};
  const record::Reader reader(options.folder);
  try {
    return admit_resume(reader, job, options);
  } catch (const InputError& error) {
    refuse_resume(options.folder, error.what());
  } catch (const disk::VersionError& error) {
    refuse_resume(options.folder, error.what());
  }
}

void refuse_resume(const fs::path& folder, std::string_view cause) {
  throw InputError(fmt::format("{}: cannot resume: {}. Nothing was changed.", folder.string(), cause));
}

}  // namespace kestrel::sim
