#include "pool/shelf.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "pool/files.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPieceBytes = 512 << 10;
// An answer begins with one of these.
constexpr char kGranted = '+';
constexpr char kDenied = '-';
constexpr const char* kWantedNote = "shelf.wanted";

std::string shelf_subject(const std::string& machine) { return "shelf." + sha256_of(machine); }

fs::path beneath(const fs::path& folder, const fs::path& path) {
  if (path.empty() || path.is_absolute() || std::count(path.begin(), path.end(), "..") != 0)
    throw Unavailable(fmt::format("{:?} leads out of its folder", path.string()));
  return folder / path.lexically_normal();
}

// Unlike JSON, it carries file names that are not UTF-8.
std::string cbor_of(const Json& value) {
  std::string bytes;
  Json::to_cbor(value, bytes);
  return bytes;
}

std::string ask_keeper(Connection& connection, const RemoteFolder& folder, Json request) {
  request["folder"] = folder.path;
  std::string answer;
  attempt([&] {
    answer = insist(kLongestElection,
                    [&] { return connection.request(shelf_subject(folder.machine), cbor_of(request)); });
  });
  if (answer.empty()) throw Unavailable(fmt::format("{} does not answer", folder.machine));
  if (answer[0] != kGranted) throw Unavailable(fmt::format("{}: {}", folder.machine, answer.substr(1)));
  return answer.erase(0, 1);
}

}  // namespace

std::uint64_t shelve(const fs::path& folder, const fs::path& place) {
  fs::create_directories(place.parent_path());
  fs::rename(folder, place);
  std::uint64_t bytes = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(place)) {
    if (entry.is_regular_file()) bytes += entry.file_size();
    if (!entry.is_symlink() && !entry.is_other()) vehicle::sync_to_disk(entry);
  }
  for (const fs::path& above : {place, place.parent_path(), place.parent_path().parent_path()})
    vehicle::sync_to_disk(above);
  return bytes;
}

ShelfKeeper::ShelfKeeper(Connection& connection, const std::string& machine, fs::path folder,
                         std::set<std::string> open, Inspect inspect)
    : connection_(connection),
      requests_(connection.listen(shelf_subject(machine))),
      folder_(std::move(folder)),
      open_(std::move(open)),
      inspect_(std::move(inspect)) {}

void ShelfKeeper::answer_one(std::chrono::milliseconds patience) {
  const std::optional<Message> request = requests_.next(patience);
  if (!request) return;
  std::string text;
  try {
    text = kGranted + answer(Json::from_cbor(request->text()));
  } catch (const std::exception& error) {
    text = kDenied + std::string(error.what());
  }
  attempt([&] { connection_.announce(request->reply_to(), text); });
}

std::string ShelfKeeper::answer(const Json& request) const {
  const fs::path path = request.at("folder").get<std::string>();
  const fs::path folder = beneath(folder_, path);
  const bool on_shelf = *path.begin() == kShelf;
  if (!open_.contains(*path.begin())) throw std::runtime_error("that folder holds no results");
  if (request.contains("file")) {
    const fs::path file = beneath(folder, request["file"].get<std::string>());
    std::ifstream input(file, std::ios::binary);
    std::string piece(std::min(kPieceBytes, request.value("bytes", kPieceBytes)), '\0');
    piece.resize(input.seekg(request.at("offset").get<std::streamoff>())
                     .read(piece.data(), std::ssize(piece))
                     .gcount());
    if (!input && !input.eof()) throw std::system_error(errno, std::generic_category(), file);
    return piece;
  }
  if (request.contains("question")) return inspect_(folder, request["question"]);
  if (request.contains("clear")) return std::to_string(on_shelf ? fs::remove_all(folder) : 0);
  Json sizes = Json::object();
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const std::string name = entry.path().lexically_relative(folder);
    std::error_code gone;
    if (entry.is_regular_file(gone)) sizes[name] = entry.file_size(gone);
    if (entry.is_directory(gone) && fs::is_empty(entry, gone)) sizes[name + '/'] = 0;
  }
  return cbor_of(sizes);
}

void ShelfSweeper::sweep() {
  std::map<std::string, std::optional<std::set<std::string>>> notes;  // by job
  std::error_code gone;
  for (const fs::path& folder : fs::directory_iterator(shelf_, gone)) {
    const std::string name = folder.filename();
    const std::string path = fs::path(kShelf) / name;
    const std::string job = name.substr(0, name.find('-'));
    if (!is_name(job) || wanted_.contains(path)) continue;
    const auto [note, is_new] = notes.try_emplace(job);
    auto& wanted = note->second;
    if (is_new) wanted = parse_as<std::set<std::string>>(store_.note(job, kWantedNote).text);
    if (!wanted) continue;
    wanted_.merge(*wanted);
    if (!wanted_.contains(path)) fs::remove_all(folder, gone);
  }
}

std::map<std::string, std::uint64_t> list_files(Connection& connection, const RemoteFolder& from) {
  return Json::from_cbor(ask_keeper(connection, from, {}));
}

void read_file(Connection& connection, const RemoteFolder& from, const std::string& file,
               std::uint64_t offset, const std::function<void(std::string_view)>& take) {
  for (;; offset += kPieceBytes) {
    const std::string piece = ask_keeper(connection, from, {{"file", file}, {"offset", offset}});
    take(piece);
    if (piece.size() < kPieceBytes) return;
  }
}

std::string read_head(Connection& connection, const RemoteFolder& from, const std::string& file,
                      std::size_t bytes) {
  return ask_keeper(connection, from, {{"file", file}, {"offset", 0}, {"bytes", bytes}});
}

void fetch_file(Connection& connection, const RemoteFolder& from, const std::string& file,
                const fs::path& to_folder) {
  const fs::path copy = beneath(to_folder, file);
  fs::create_directories(copy.parent_path());
  if (file.ends_with('/')) return;
  std::ofstream output(copy, std::ios::binary);
  read_file(connection, from, file, 0, [&](std::string_view piece) {
    if (!output.write(piece.data(), std::ssize(piece)).flush())
      throw vehicle::InputError(fmt::format("{}: {}", copy.string(), std::strerror(errno)));
  });
  vehicle::sync_to_disk(copy);
  for (fs::path folder = copy; folder != to_folder;) vehicle::sync_to_disk(folder = folder.parent_path());
}

std::string inspect(Connection& connection, const RemoteFolder& folder, const std::string& question) {
  return ask_keeper(connection, folder, {{"question", question}});
}

void release_shelves(Connection& connection, const std::string& job, const std::set<std::string>& wanted) {
  insist(kLongestElection, [&] { Store(connection).put_note(job, kWantedNote, text_of(wanted)); });
}

void clear_from_shelf(Connection& connection, const RemoteFolder& folder) {
  ask_keeper(connection, folder, {{"clear", true}});
}

}  // namespace kestrel::pool
