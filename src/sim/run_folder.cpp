#include "sim/run_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "link/address.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::sim {
namespace {

namespace fs = std::filesystem;

std::string random_word() {
  std::array<std::uint8_t, 16> bytes{};
  link::checked(::getentropy(bytes.data(), bytes.size()), "getentropy");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// If a power loss took it, the launchers would take a resumed run for a new one and clear their disks.
void write_id(const fs::path& folder, const std::string& id) {
  vehicle::write_text(folder / "id", id);
  vehicle::sync_to_disk(folder);
}

// A folder outlasts a power cut only once its name does, and those of the folders that it is in.
void sync_names(const fs::path& folder) {
  const auto device = [](const fs::path& path) {
    struct stat about {};
    link::checked(::stat(path.c_str(), &about), path.c_str());
    return about.st_dev;
  };
  for (fs::path path = fs::canonical(folder); path.has_relative_path(); path = path.parent_path()) {
    const fs::path parent = path.parent_path();
    if (device(parent) != device(path)) return;
    if (::access(parent.c_str(), R_OK | W_OK) == 0) vehicle::sync_to_disk(parent);
  }
}

fs::path mark_of(const fs::path& folder, std::string_view kind) {
  return folder / fmt::format(".kestrel-{}", kind);
}

// Empty if another process has it.
link::Fd try_lock(const fs::path& mark, Sharing sharing) {
  link::Fd file(link::checked(::open(mark.c_str(), O_RDWR | O_CLOEXEC), mark.c_str()));
  if (::flock(file.get(), LOCK_NB | (sharing == Sharing::alone ? LOCK_EX : LOCK_SH)) == 0) return file;
  if (errno != EWOULDBLOCK) link::checked(-1, mark.c_str());
  return {};
}

[[noreturn]] void refuse_busy(const fs::path& folder) {
  throw vehicle::InputError(fmt::format("{}: another run is using this folder", folder.string()));
}

}  // namespace

link::Fd lock_folder(const fs::path& folder, std::string_view kind, Sharing sharing) {
  link::Fd lock = try_lock(mark_of(folder, kind), sharing);
  if (!lock) refuse_busy(folder);
  return lock;
}

void claim_folder(const fs::path& folder, std::string_view kind) {
  const fs::path mark = mark_of(folder, kind);
  std::error_code error;
  fs::create_directories(folder, error);
  if (!error && !fs::exists(mark, error) && !fs::is_empty(folder, error) && !error) {
    throw vehicle::InputError(
        fmt::format("{}: this folder is not empty and was not made by `kestrel {}`; choose another --out",
                    folder.string(), kind));
  }
  if (!error && !std::ofstream(mark)) error = {errno, std::generic_category()};
  if (error) throw vehicle::InputError(fmt::format("{}: {}", folder.string(), error.message()));
  sync_names(folder);
}

void require_room(const fs::path& folder) {
  constexpr std::uintmax_t kLeastBytes = 64 << 10;
  if (const fs::space_info space = fs::space(folder); space.capacity == 0 || space.available >= kLeastBytes)
    return;
  throw vehicle::InputError(
      fmt::format("{}: cannot resume: its file system is full. Nothing was changed.", folder.string()));
}

void clear_run(const fs::path& folder) {
  for (const char* name :
       {"summary.json", "record.kr", "disks", "logs", "pids.json", "id", "report.html", "token"})
    fs::remove_all(folder / name);
}

void remove_run(const fs::path& folder) {
  if (!fs::exists(mark_of(folder, "run"))) return;
  const link::Fd lock = lock_folder(folder, "run");
  clear_run(folder);
  if (std::distance(fs::directory_iterator(folder), {}) == 1) fs::remove_all(folder);
}

std::string run_id(const fs::path& folder) {
  if (!fs::exists(folder / "id")) write_id(folder, random_word());
  return vehicle::read_text(folder / "id");
}

link::Fd claim_disks(const fs::path& folder, const std::string& id) {
  const auto is_ours = [&] { return fs::exists(folder / "id") && vehicle::read_text(folder / "id") == id; };
  const fs::path mark = mark_of(folder, "node");
  if (is_ours() && !fs::exists(mark)) return {};  // the bus's own folder
  claim_folder(folder, "node");
  // One run's launchers may share a folder, and do not all hear at once that it has started again.
  const auto deadline = link::WallClock::now() + link::kNetworkPatience;
  for (; link::WallClock::now() < deadline; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    if (link::Fd shared = try_lock(mark, Sharing::shared); shared && is_ours()) return shared;
    if (link::Fd alone = try_lock(mark, Sharing::alone); alone && !is_ours()) {
      for (const char* name : {"disks", "logs"}) fs::remove_all(folder / name);
      write_id(folder, id);
      link::checked(::flock(alone.get(), LOCK_SH), mark.c_str());
      return alone;
    }
  }
  refuse_busy(folder);
}

void write_pids(const fs::path& folder, const vehicle::Vehicle& vehicle, const link::ProcessCrew::Pids& pids,
                pid_t plant) {
  nlohmann::ordered_json named{{"bus", ::getpid()}};
  for_each_node(vehicle.all_nodes(), [&](NodeId node) {
    if (pids[node] != 0) named[vehicle.nodes[node].name] = pids[node];
  });
  if (plant != 0) named[std::string(vehicle::kPlantName)] = plant;
  // Not synced: no process outlives a power cut.
  std::ofstream(folder / "pids.json.new") << named.dump(1) << '\n';
  fs::rename(folder / "pids.json.new", folder / "pids.json");
}

void remove_pids(const fs::path& folder) {
  std::error_code already_gone;
  fs::remove(folder / "pids.json", already_gone);
}

std::string token_for(const fs::path& folder) {
  if (const char* given = std::getenv("KESTREL_TOKEN"); given != nullptr && *given != '\0') return given;
  const fs::path file = folder / "token";
  if (fs::exists(file) && !fs::is_empty(file)) return vehicle::read_text(file);
  std::string token = random_word();
  const link::Fd output(
      link::checked(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), file.c_str()));
  link::checked(static_cast<int>(::write(output.get(), token.data(), token.size())), file.c_str());
  vehicle::sync_to_disk(file);
  return token;
}

}  // namespace kestrel::sim
