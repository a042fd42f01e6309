#include "sim/admission.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "disk/agreed_log.hpp"
#include "link/launcher.hpp"
#include "provenance/provenance.hpp"
#include "sim/disk_marks.hpp"
#include "sim/run_folder.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/revision.hpp"
#include "verify/checker.hpp"
#include "verify/disk_log.hpp"

namespace kestrel::sim {
namespace {

namespace fs = std::filesystem;
using vehicle::InputError;

void require_program(std::string_view name, const std::vector<std::string>& program) {
  if (program.empty()) return;
  const std::string& file = program.front();
  if (link::interpreter_of(file) != nullptr ? fs::exists(file) : provenance::can_run(file)) return;
  const bool there = file.find('/') != std::string::npos && fs::exists(file);
  throw InputError(fmt::format("{}: {}: {}", name, file, std::strerror(there ? EACCES : ENOENT)));
}

void require_programs(const vehicle::Vehicle& vehicle, Nodes nodes) {
  for (const vehicle::Node& node : vehicle.nodes) {
    if (node.program.empty() || nodes == Nodes::by_hand) continue;
    if (nodes == Nodes::in_process) {
      throw InputError(fmt::format(
          "{} has a program, which needs a process of its own: leave out --in-process", node.name));
    }
    if (!node.retired) require_program(node.name, node.program);
  }
  if (vehicle.plant) require_program(vehicle::kPlantName, vehicle.plant->program);
}

// A disk without a mark can only be held against what the record says was delivered.
class UnmarkedDisk {
 public:
  UnmarkedDisk(const fs::path& disk, const vehicle::Vehicle& vehicle)
      : disk_(disk), vehicle_(&vehicle), log_({disk::file_medium(disk)}) {
    advance();
  }

  void compare(record::Position position, const record::HistoryEntry& delivered) {
    while (position_ && *position_ < position) advance();
    if (position_ != position) return;
    if (!entry_.same_content(delivered)) refuse("is not what the record has there");
    advance();
  }
  void read_rest() {
    while (position_) advance();
  }

 private:
  void advance() {
    const std::optional<disk::LoggedEntry> logged = log_.next();
    position_ = logged ? std::optional(logged->position) : std::nullopt;
    if (!logged) return;
    entry_ = verify::recorded(logged->entry);
    if (entry_.is_view() ? (entry_.members() & ~vehicle_->all_nodes()) != 0
                         : entry_.stream >= vehicle_->streams.size())
      refuse("names a stream or node that the record does not have");
  }
  [[noreturn]] void refuse(std::string_view what) const {
    throw InputError(fmt::format(
        "{} is a disk of another run, or the record is older than it: its entry at position {} {}",
        disk_.string(), position_.value_or(0), what));
  }

  fs::path disk_;
  const vehicle::Vehicle* vehicle_;
  disk::AgreedLog log_;
  std::optional<record::Position> position_;
  record::HistoryEntry entry_;
};

class EarlierParts final : public record::Observer {
 public:
  void on_fault(const record::Fault& fault) override {
    new_part_ |= fault.kind == record::FaultKind::resume && fault.node == kNoNode;
  }
  void on_event(const record::Event& event) override {
    if (event.kind == record::EventKind::accept && std::exchange(new_part_, false)) accepted = event.position;
  }
  void on_delivery(const record::Delivery& delivery) override {
    for (UnmarkedDisk& disk : unmarked) {
      for (record::Position position = delivery.first; const record::HistoryEntry& entry : delivery.entries)
        disk.compare(position++, entry);
    }
  }

  std::vector<UnmarkedDisk> unmarked;
  std::optional<record::Position> accepted;  // first, in the last part that accepted anything

 private:
  bool new_part_ = true;
};

Admission admit_resume(const record::Reader& reader, const Job& job, const RunOptions& options) {
  const record::RunInfo& info = reader.info();
  if (info.protocol != job.protocol || vehicle::carry_over(info.vehicle, job.vehicle) != job.vehicle)
    throw InputError("it holds a run of another vehicle or protocol");
  require_room(options.folder);

  const bool by_hand = options.nodes == Nodes::by_hand;
  Admission admission{info.lineage, by_hand ? info.remote_disks : 0};
  EarlierParts parts;
  std::map<NodeId, std::optional<record::Position>> highest;
  for_each_node(info.vehicle.computers() & ~admission.remote_disks, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(options.folder, node);
    highest[node] = require_kin(disk, info.lineage);
    if (kinship_of(disk, info.lineage) == Kinship::unmarked) parts.unmarked.emplace_back(disk, info.vehicle);
  });
  reader.replay(parts);  // the attempts too, which finds any damage
  for (UnmarkedDisk& disk : parts.unmarked) disk.read_rest();

  if (parts.accepted && verify::keeps_log(info.protocol))
    admission.roll = {info.vehicle.computers(), *parts.accepted};
  for (const auto& [node, position] : highest) {
    if (by_hand || admission.roll.hear(node, position)) continue;
    throw InputError(
        "no disk here has the messages that its last part accepted; if they are on other machines, gather "
        "them first");
  }
  // Before 0.5.0 only this file named the log, and launchers' folders have copies of it.
  if (admission.lineage.empty()) {
    const std::string id = read_id(options.folder);
    admission.lineage.push_back(id.empty() ? random_word() : id);
  }
  admission.lineage.push_back(random_word());
  return admission;
}

}  // namespace

bool DiskRoll::hear(NodeId computer, std::optional<record::Position> highest) {
  if (highest >= needed_) needed_.reset();
  if (needed_ && (unheard_ & ~only(computer)) == 0) return false;
  unheard_ &= ~only(computer);
  return true;
}

Admission admit(const Job& job, const RunOptions& options) {
  require_programs(job.vehicle, options.nodes);
  if (!options.resume) return {{random_word()}};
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
