#include "store/run_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "disk/medium.hpp"
#include "link/address.hpp"
#include "link/disk_lock.hpp"
#include "link/token.hpp"
#include "record/chunk_file.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kWordBytes = 16;

// As a new volume is.
bool is_unused(const fs::path& folder, const fs::path& apart_from = {}) {
  return std::all_of(fs::directory_iterator(folder), {}, [&](const fs::path& inside) {
    return inside.filename() == "lost+found" || inside == apart_from;
  });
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

bool is_locked(const fs::path& mark) try {
  return !os::FileLock(mark).try_lock(Sharing::alone);
} catch (const std::system_error&) {
  return false;  // then nobody else has a lock either
}

bool has_token(const fs::path& folder) {
  return fs::exists(folder / "token") && !fs::is_empty(folder / "token");
}

}  // namespace

fs::path mark_of(const fs::path& folder, std::string_view kind) {
  return folder / fmt::format(".kestrel-{}", kind);
}

void mark_folder(const fs::path& folder, std::string_view kind) {
  if (!std::ofstream(mark_of(folder, kind)))
    throw vehicle::InputError(fmt::format("{}: {}", folder.string(), std::strerror(errno)));
}

void remove_if_vacant(const fs::path& folder, std::string_view kind) {
  if (!fs::exists(mark_of(folder, kind)) || std::distance(fs::directory_iterator(folder), {}) != 1) return;
  fs::remove(mark_of(folder, kind));
  ::rmdir(folder.c_str());  // unless it is a link or a volume
}

bool is_folder_of(const fs::path& folder, std::string_view kind) {
  std::error_code unreadable;
  if (exists(mark_of(folder, kind), unreadable)) return true;
  const fs::path record = folder / record::kRecordFile;
  if (is_regular_file(record, unreadable)) return kind == "run" && record::has_begun(record);
  return kind == "node" && read_id(folder).size() == 2 * kWordBytes &&
         !exists(mark_of(folder, "run"), unreadable);
}

os::FileLock try_lock(const fs::path& folder, std::string_view kind, Sharing sharing) {
  os::FileLock lock(mark_of(folder, kind));
  return lock.try_lock(sharing) ? std::move(lock) : os::FileLock();
}

void refuse_busy(const fs::path& folder) {
  throw vehicle::InputError(fmt::format("{}: another run is using this folder", folder.string()));
}

os::FileLock lock_folder(const fs::path& folder, std::string_view kind, Sharing sharing) {
  os::FileLock lock = try_lock(folder, kind, sharing);
  if (!lock) refuse_busy(folder);
  return lock;
}

// It delegates so that the destructor tidies up if this throws.
Claim::Claim(const fs::path& folder, std::string_view kind) : Claim() {
  std::error_code error;
  for (fs::path above = absolute(folder); !exists(symlink_status(above, error)); above = above.parent_path())
    made_folders_.push_back(above);
  fs::create_directories(folder, error);
  if (error) throw vehicle::InputError(fmt::format("{}: {}", folder.string(), error.message()));
  // In this order, because another launcher may be claiming it right now.
  if (!is_unused(folder) && !is_folder_of(folder, kind)) {
    throw vehicle::InputError(
        fmt::format("{}: this folder is not empty and was not made by `kestrel {}`; choose another --out",
                    folder.string(), kind));
  }
  if (!exists(mark_of(folder, kind))) made_mark_ = mark_of(folder, kind);
  mark_folder(folder, kind);
  sync_names(folder);
}

Claim::~Claim() {
  try {
    if (!made_mark_.empty() && is_unused(made_mark_.parent_path(), made_mark_) && !is_locked(made_mark_))
      fs::remove(made_mark_);
  } catch (const std::exception&) {
    return;  // somebody has taken the folder away
  }
  for (const fs::path& folder : made_folders_) ::rmdir(folder.c_str());
}

void claim_folder(const fs::path& folder, std::string_view kind) { Claim(folder, kind).keep(); }

void require_fit_for_disks(const fs::path& folder, NodeSet computers) {
  for_each_node(computers, [&](NodeId node) {
    const fs::path disk = disk::disk_folder(folder, node);
    for (const fs::path& path : {disk.parent_path(), disk}) {
      try {
        vehicle::sync_to_disk(path);
      } catch (const vehicle::CannotSync&) {
        throw;
      } catch (const vehicle::InputError&) {
        continue;  // a disk that is missing or failing is a fault, with which the vehicle flies on
      }
    }
  });
  if (computers != 0) link::require_disk_locks(folder);
}

void require_room(const fs::path& folder) {
  constexpr std::uintmax_t kLeastBytes = 64 << 10;
  if (const fs::space_info space = fs::space(folder); space.capacity == 0 || space.available >= kLeastBytes)
    return;
  throw vehicle::InputError("its file system is full");
}

std::string random_word() {
  std::array<std::uint8_t, kWordBytes> bytes{};
  link::checked(::getentropy(bytes.data(), bytes.size()), "getentropy");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string read_id(const fs::path& folder) {
  std::string id;
  std::ifstream(folder / "id") >> id;
  return std::ranges::all_of(id, [](unsigned char letter) { return std::isxdigit(letter); }) ? id : "";
}

void write_id(const fs::path& folder, const std::string& id) {
  if (read_id(folder) == id) return;
  vehicle::write_text(folder / "id", id);
  vehicle::sync_to_disk(folder);
}

void write_pids(const fs::path& folder, const vehicle::Vehicle& vehicle, const link::Supervisor::Pids& pids,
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

std::string token_for(const fs::path& folder, bool resume) {
  if (!link::given_token().empty()) return link::given_token();
  return resume && has_token(folder) ? vehicle::read_text(folder / "token") : random_word();
}

void keep_token(const fs::path& folder, const std::string& token) {
  if (!link::given_token().empty() || has_token(folder)) return;
  const fs::path file = folder / "token";
  const link::Fd output(
      link::checked(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), file.c_str()));
  link::checked(static_cast<int>(::write(output.get(), token.data(), token.size())), file.c_str());
  vehicle::sync_to_disk(file);
}

}  // namespace kestrel::store
