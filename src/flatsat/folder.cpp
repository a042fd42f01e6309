#include "flatsat/folder.hpp"

#include <fmt/format.h>

#include <charconv>
#include <fstream>

#include "flatsat/mapped.hpp"
#include "flatsat/own_disk.hpp"
#include "os/retry.hpp"
#include "record/chunk_file.hpp"
#include "store/run_folder.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::flatsat {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using vehicle::InputError;

// Each machine has its programs in a place of its own, and they are no part of the plan.
vehicle::Vehicle without_programs(vehicle::Vehicle vehicle) {
  for (vehicle::Node& node : vehicle.nodes) node.program.clear();
  vehicle.plant.reset();
  return vehicle;
}

std::vector<fs::path> vehicle_files(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code has_none;
  for (const fs::directory_entry& node : fs::directory_iterator(folder / "nodes", has_none)) {
    if (const fs::path file = NodeFolder(folder, node.path().filename()).vehicle_file(); exists(file))
      files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace

BootId this_boot() {
  BootId boot{};
  std::ifstream("/proc/sys/kernel/random/boot_id").getline(boot.data(), boot.size());
  return boot;
}

bool is_folder(const fs::path& folder) {
  return !folder.empty() && !exists(folder / record::kRecordFile) && !vehicle_files(folder).empty();
}

vehicle::Vehicle vehicle_of(const fs::path& folder) {
  const std::vector<fs::path> files = vehicle_files(folder);
  vehicle::Vehicle first = vehicle::load_vehicle(files.at(0));
  for (const fs::path& file : files) {
    if (vehicle::load_vehicle(file) != first)
      throw InputError(fmt::format("{} and {} are different vehicles", files[0].string(), file.string()));
  }
  return first;
}

bool lacks_disks(const fs::path& folder, const vehicle::Vehicle& vehicle) {
  int elsewhere = 0;
  for_each_node(vehicle.computers(), [&](NodeId node) {
    const bool is_here = exists(NodeFolder(folder, vehicle.nodes[node].name).vehicle_file()) ||
                         exists(disk::disk_folder(folder, node));
    elsewhere += is_here ? 0 : 1;
  });
  return elsewhere > vehicle.bound.crashes;
}

void NodeFolder::prepare(const vehicle::Vehicle& vehicle) const {
  if (exists(root_ / record::kRecordFile) || (!is_folder(root_) && !has_only_a_flatsats_disks(root_)))
    throw InputError(fmt::format("{} holds a simulated run; choose another --dir", root_.string()));
  const vehicle::Vehicle planned = without_programs(vehicle);
  if (is_folder(root_) && vehicle_of(root_) != planned) {
    throw InputError(fmt::format(
        "{} holds the disks and histories of another vehicle file; choose another --dir", root_.string()));
  }
  std::error_code error;
  if (fs::create_directories(own_, error); error)
    throw InputError(fmt::format("{}: {}", own_.string(), error.message()));
  const os::FileLock held = lock();
  if (exists(vehicle_file())) return;
  vehicle::write_text(vehicle_file(), to_toml(planned));
  // The disk means nothing without it.
  for (const fs::path& path : {vehicle_file(), own_, own_.parent_path(), root_}) vehicle::sync_to_disk(path);
}

// A life that has just been killed may take a moment to end.
os::FileLock NodeFolder::lock() const {
  os::FileLock held(lock_file());
  if (!os::retry(5ms, 1s, [&] { return held.try_lock_byte(0); }))
    throw InputError(fmt::format("{} is running in {}; stop it first", name_, root_.string()));
  return held;
}

std::optional<os::FileLock> NodeFolder::lock_among_nodes() const {
  fs::create_directories(root_ / "clocks");
  os::FileLock held(root_ / "clocks/lock");
  if (!os::retry(1ms, 1s, [&] { return held.try_lock_byte(0); })) return std::nullopt;
  return held;
}

std::string NodeFolder::token() const {
  const auto held = lock_among_nodes();
  store::keep_token(root_, store::random_word());
  return store::token_for(root_, true);
}

Nanos NodeFolder::agree_on_wall_offset(Nanos proposed) const {
  const std::string boot = this_boot().data();
  if (boot.empty()) return proposed;
  const fs::path clocks = root_ / "clocks";
  const auto held = lock_among_nodes();
  if (!held) return proposed;
  if (Nanos::rep agreed = 0; std::ifstream(clocks / boot) >> agreed) return Nanos{agreed};
  vehicle::write_text(clocks / boot, fmt::format("{}\n", proposed.count()));
  return proposed;
}

void NodeFolder::note_failure(std::uint32_t life, std::string_view cause, std::string_view error) const {
  if (!exists(failure_file(life)))
    vehicle::write_text(failure_file(life), fmt::format("{}\n{}", cause, error));
}

std::optional<pid_t> NodeFolder::process() const {
  return exists(lock_file()) ? os::FileLock(lock_file()).holder_of_byte(0) : std::nullopt;
}

std::set<std::uint32_t> NodeFolder::lives_with_files() const {
  constexpr std::string_view kPrefix = "life-";
  std::set<std::uint32_t> lives;
  std::error_code has_none;
  for (const fs::directory_entry& entry : fs::directory_iterator(own_, has_none)) {
    const std::string name = entry.path().filename();
    std::uint32_t life = 0;
    if (name.starts_with(kPrefix)) std::from_chars(&name[kPrefix.size()], name.data() + name.size(), life);
    for (const fs::path& file : {history_file(life), times_file(life), failure_file(life)}) {
      if (life != 0 && entry.path() == file) lives.insert(life);
    }
  }
  return lives;
}

std::uint32_t NodeFolder::lives() const {
  const std::set<std::uint32_t> found = lives_with_files();
  return std::max(static_cast<std::uint32_t>(state().life), found.empty() ? 0 : *found.rbegin());
}

std::set<std::uint32_t> NodeFolder::lives_to_read() const {
  const std::uint32_t last = lives();
  std::set<std::uint32_t> all{1};
  for (const std::uint32_t life : lives_with_files()) all.insert({life, life + 1});
  std::erase_if(all, [last](std::uint32_t life) { return life == 0 || life > last; });
  return all;
}

NodeState NodeFolder::state() const { return read_mapped<NodeState>(state_file()); }

LifeTimes NodeFolder::times(std::uint32_t life) const { return read_mapped<LifeTimes>(times_file(life)); }

fs::path NodeFolder::file(std::uint32_t life, std::string_view kind) const {
  return own_ / fmt::format("life-{}.{}", life, kind);
}

}  // namespace kestrel::flatsat
