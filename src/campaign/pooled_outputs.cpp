#include "campaign/pooled_outputs.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "os/file_copy.hpp"
#include "os/file_stamp.hpp"
#include "pool/credentials.hpp"
#include "pool/files.hpp"
#include "shard/copy_plan.hpp"

namespace kestrel::campaign {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMostOutputBytes = 256 << 20;

// A folder has its entries by name, a link its target, and a file its bytes. Null for a pipe or a socket.
Json pack(const fs::path& path, std::int64_t& bytes_left) {
  const struct stat status = os::status_of(path);
  Json packed{{"mode", status.st_mode & ACCESSPERMS}, {"written", os::nanoseconds_in(status.st_mtim)}};
  if (S_ISLNK(status.st_mode)) {
    packed["target"] = read_symlink(path).string();
  } else if (S_ISDIR(status.st_mode)) {
    packed["entries"] = Json::object();
    for (const fs::path& entry : fs::directory_iterator(path))
      packed["entries"][entry.filename().string()] = pack(entry, bytes_left);
  } else if (!S_ISREG(status.st_mode)) {
    return nullptr;
  } else if ((bytes_left -= status.st_size) >= 0) {
    std::vector<std::uint8_t> bytes(status.st_size);
    ::chmod(path.c_str(), status.st_mode | S_IRUSR);
    if (!std::ifstream(path).read(reinterpret_cast<char*>(bytes.data()), status.st_size))
      os::checked(-1, path.c_str());
    packed["bytes"] = Json::binary(std::move(bytes));
  }
  return packed;
}

// Each name is new, so nothing is written through a link.
void unpack(const Json& packed, const fs::path& path) {
  if (packed.is_null()) return;
  if (packed.contains("target")) return fs::create_symlink(packed["target"].get<std::string>(), path);
  const mode_t mode = packed.at("mode").get<mode_t>() & ACCESSPERMS;
  if (packed.contains("entries")) {
    os::checked(::mkdir(path.c_str(), mode | S_IRWXU), path.c_str());
    for (const auto& [name, entry] : packed["entries"].items()) {
      if (name.find_first_of(std::string("/\0", 2)) == std::string::npos) unpack(entry, path / name);
    }
    return;
  }
  const os::Fd file(
      os::checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode), path.c_str()));
  for (std::span<const std::uint8_t> left = packed.at("bytes").get_binary(); !left.empty();) {
    left = left.subspan(
        os::checked(static_cast<int>(::write(file.get(), left.data(), left.size())), path.c_str()));
  }
  const std::chrono::nanoseconds written(packed.at("written").get<std::int64_t>());
  last_write_time(
      path, std::chrono::file_clock::from_sys(std::chrono::sys_time<std::chrono::nanoseconds>(written)));
}

}  // namespace

Json OutputSender::send(const Suite& suite, std::uint64_t batch) {
  Json runs;
  std::int64_t bytes_left = kMostOutputBytes;
  for (auto [run, end] = suite.runs_of(batch); run < end; ++run) {
    const fs::path folder = outputs_of(place_.scratch, suite.name_of(run));
    if (exists(folder)) runs[suite.name_of(run)] = pack(folder, bytes_left);
    remove_all(folder);
  }
  if (runs.is_null()) return nullptr;
  if (bytes_left < 0) {
    throw shard::CopyError(
        fmt::format("the programs wrote over {} MiB in their working directory in {}, which is too much to "
                    "bring back from a pool",
                    kMostOutputBytes >> 20, suite.name_of_batch(batch)));
  }
  std::string bytes;
  Json::to_cbor(runs, bytes);
  const pool::File file{"", pool::sha256_of(bytes), bytes.size()};
  if (!connection_)
    connection_.emplace(place_.settings, pool::make_credentials(place_.settings),
                        pool::Clock::duration::max());
  while (!pool::attempt([&] { pool::Store(*connection_).put_file(place_.job, file, bytes); }))
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  return file;
}

bool fetch_outputs(pool::Connection& connection, const std::string& job, const Json& sent, const Suite& suite,
                   std::uint64_t batch, const fs::path& campaign) {
  Json runs = Json::object();
  if (!sent.is_null()) {
    const std::optional<std::string> bytes = pool::Store(connection).find_file(job, sent, [] {});
    if (!bytes) return false;
    runs = Json::from_cbor(*bytes);
  }
  for (auto [run, end] = suite.runs_of(batch); run < end; ++run) {
    const fs::path folder = outputs_of(campaign, suite.name_of(run));
    remove_all(folder);
    if (!runs.contains(suite.name_of(run))) continue;
    create_directories(folder.parent_path());
    unpack(runs[suite.name_of(run)], folder);
  }
  return true;
}

}  // namespace kestrel::campaign
