#include "sim/run_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>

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

}  // namespace

void claim_folder(const fs::path& folder, std::string_view kind) {
  const fs::path mark = folder / fmt::format(".kestrel-{}", kind);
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
  if (!fs::exists(folder / ".kestrel-run")) return;
  clear_run(folder);
  if (std::distance(fs::directory_iterator(folder), {}) == 1) fs::remove_all(folder);
}

std::string run_id(const fs::path& folder) {
  if (!fs::exists(folder / "id")) write_id(folder, random_word());
  return vehicle::read_text(folder / "id");
}

void claim_disks(const fs::path& folder, const std::string& id) {
  if (fs::exists(folder / "id") && vehicle::read_text(folder / "id") == id) return;
  claim_folder(folder, "node");
  for (const char* name : {"disks", "logs"}) fs::remove_all(folder / name);
  write_id(folder, id);
}

void write_pids(const fs::path& folder, const vehicle::Vehicle& vehicle,
                const link::ProcessCrew::Pids& pids) {
  nlohmann::ordered_json named{{"bus", ::getpid()}};
  for_each_node(vehicle.all_nodes(), [&](NodeId node) {
    if (pids[node] != 0) named[vehicle.nodes[node].name] = pids[node];
  });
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
