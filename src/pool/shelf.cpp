#include "pool/shelf.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "pool/files.hpp"
#include "provenance/provenance.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPieceBytes = 512 << 10;
// An answer begins with one of these.
constexpr char kGranted = '+';
constexpr char kDenied = '-';
// In a folder on the shelf, of which they are no part.
constexpr const char* kManifestFile = ".shelf-manifest";
constexpr const char* kOutcomeFile = ".shelf-outcome";

using Manifest = std::map<std::string, std::string>;  // each file's SHA-256

std::string job_of(const fs::path& shelved) {
  const std::string name = shelved.filename();
  return name.substr(0, name.find('-'));
}

[[noreturn]] void throw_not_whole(const RemoteFolder& folder) {
  throw NotWhole(folder.machine + " no longer has it whole");
}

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
    answer = insist(folder.patience,
                    [&] { return connection.request(shelf_subject(folder.machine), cbor_of(request)); });
  });
  if (answer.empty()) throw Unavailable(fmt::format("{} does not answer", folder.machine));
  if (answer[0] != kGranted) throw NotWhole(fmt::format("{}: {}", folder.machine, answer.substr(1)));
  return answer.erase(0, 1);
}

}  // namespace

Seal shelve(const fs::path& folder, const fs::path& place) {
  fs::create_directories(place.parent_path());
  fs::permissions(place.parent_path(), fs::perms::owner_all);
  fs::rename(folder, place);
  std::uint64_t bytes = 0;
  Manifest manifest;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(place)) {
    if (entry.is_symlink() || entry.is_other()) continue;
    vehicle::sync_to_disk(entry);
    if (!entry.is_regular_file()) continue;
    bytes += entry.file_size();
    manifest[entry.path().lexically_relative(place)] = provenance::input("", entry).sha256;
  }
  const std::string text = cbor_of(manifest);
  vehicle::write_text(place / kManifestFile, text);
  for (const fs::path& above : {place, place.parent_path(), place.parent_path().parent_path()})
    vehicle::sync_to_disk(above);
  return {bytes, sha256_of(text)};
}

void keep_outcome(const fs::path& place, std::string_view outcome) {
  vehicle::write_text(place / kOutcomeFile, outcome);
  // It may have been offered, fetched and cleared already.
  if (const os::Fd folder(::open(place.c_str(), O_RDONLY | O_CLOEXEC)); folder) ::fsync(folder.get());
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
    const Json asked = Json::from_cbor(request->text());
    if (!is_own(asked.at("folder").get<std::string>())) return;
    text = kGranted + answer(asked);
  } catch (const std::exception& error) {
    text = kDenied + std::string(error.what());
  }
  attempt([&] { connection_.announce(request->reply_to(), text); });
}

// The second name in a path is unique in the pool.
bool ShelfKeeper::is_own(const fs::path& path) {
  fs::path top = path;
  while (std::distance(top.begin(), top.end()) > 2) top = top.parent_path();
  if (std::error_code unreadable; fs::exists(beneath(folder_, top), unreadable)) own_.insert(top);
  return own_.contains(top);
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
  if (request.contains("decline")) return on_shelf && fs::remove(folder / kOutcomeFile) ? "1" : "0";
  if (request.contains("hail")) return "";
  Listing listing;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const std::string name = entry.path().lexically_relative(folder);
    if (name == kManifestFile || name == kOutcomeFile) continue;
    std::error_code gone;
    const auto mode = static_cast<mode_t>(entry.status(gone).permissions() & fs::perms::all);
    // What a link leads to is fetched, but is no part of the folder's size.
    if (entry.is_regular_file(gone))
      listing[name] = {entry.is_symlink(gone) ? 0 : entry.file_size(gone), mode};
    if (entry.is_directory(gone)) listing[name + '/'] = {0, mode};
  }
  return cbor_of(listing);
}

void ShelfSweeper::sweep() {
  std::map<std::string, std::optional<std::set<std::string>>> notes;  // by job
  std::error_code gone;
  for (const fs::path& folder : fs::directory_iterator(shelf_, gone)) {
    const std::string path = kShelf / folder.filename();
    const std::string job = job_of(folder);
    if (!is_name(job)) continue;
    const auto [note, is_new] = notes.try_emplace(job);
    auto& wanted = note->second;
    if (is_new) wanted = parse_as<std::set<std::string>>(store_.note(job, kWantedNote).text);
    if (!wanted) continue;
    if (std::ranges::none_of(*wanted, [&](const std::string& start) { return path.starts_with(start); }))
      fs::remove_all(folder, gone);
  }
}

void ShelfSweeper::offer_outcomes(const std::vector<Posting>& postings) {
  std::map<std::string, std::vector<std::uint64_t>> stored;  // by job
  std::map<fs::path, std::uint64_t> items;
  std::error_code gone;
  for (const fs::path& folder : fs::directory_iterator(shelf_, gone)) {
    const std::string job = job_of(folder);
    const auto posting = std::ranges::find(postings, job, &Posting::id);
    if (posting == postings.end() || !posting->stopped.empty()) continue;
    if (!stored.contains(job)) std::ranges::sort(stored[job] = store_.items_with_outcomes(job));
    const auto is_stored = [&](std::uint64_t item) {
      return std::ranges::binary_search(stored[job], items[folder] = item);
    };
    if (items_.contains(folder) && is_stored(items_[folder])) continue;
    std::string text;
    std::getline(std::ifstream(folder / kOutcomeFile), text);
    if (const auto outcome = parse_as<Outcome>(text); outcome && !is_stored(outcome->item))
      store_.offer_outcome(job, *outcome);
  }
  items_ = std::move(items);
}

Inquiry::Inquiry(Connection& connection, const std::string& job, const RemoteFolder& folder,
                 Clock::duration patience) {
  static constexpr std::chrono::milliseconds kPause{200};
  std::packaged_task<bool(std::stop_token)> ask(
      [&connection, job, folder, patience](const std::stop_token& stop) {
        const std::string hail = cbor_of({{"folder", folder.path}, {"hail", true}});
        for (Clock::duration silence{}; silence < patience && !stop.stop_requested();
             std::this_thread::sleep_for(kPause)) {
          const Clock::time_point began = Clock::now();
          if (attempt([&] { connection.request(shelf_subject(folder.machine), hail); })) return true;
          silence += kPause + std::min<Clock::duration>(Clock::now() - began, kLongestAnswer);
          if (!attempt([&] { Store(connection).posting(job); })) silence = {};
        }
        return false;
      });
  answered_ = ask.get_future();
  asking_ = std::jthread(std::move(ask));
  answered_.wait_for(kPause);
}

bool Inquiry::is_answered() const {
  if (answered_.wait_for(Clock::duration{}) != std::future_status::ready)
    throw Unavailable("its machine has yet to answer");
  return answered_.get();
}

Listing list_files(Connection& connection, const RemoteFolder& from) {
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

void fetch_file(Connection& connection, const RemoteFolder& from, const std::string& file, mode_t mode,
                const fs::path& to_folder) {
  const fs::path copy = beneath(to_folder, file);
  fs::create_directories(to_folder);
  // A copy is never more open than its original.
  const bool is_folder = file.ends_with('/');
  if ((is_folder ? ::mkdir(copy.c_str(), mode | S_IRWXU)
                 : os::Fd(::open(copy.c_str(), O_CREAT | O_CLOEXEC, mode | S_IRUSR | S_IWUSR)).get()) < 0 &&
      errno != EEXIST)
    throw vehicle::InputError(fmt::format("{}: {}", copy.string(), std::strerror(errno)));
  if (is_folder) return;
  std::ofstream output(copy, std::ios::binary);
  read_file(connection, from, file, 0, [&](std::string_view piece) {
    if (!output.write(piece.data(), std::ssize(piece)).flush())
      throw vehicle::InputError(fmt::format("{}: {}", copy.string(), std::strerror(errno)));
  });
  vehicle::sync_to_disk(copy);
  for (fs::path folder = copy; folder != to_folder;) vehicle::sync_to_disk(folder = folder.parent_path());
}

void require_size(Connection& connection, const RemoteFolder& folder, const Seal& seal) {
  std::uint64_t total = 0;
  for (const auto& [file, listed] : list_files(connection, folder)) total += listed.bytes;
  if (total != seal.bytes) throw_not_whole(folder);
}

void fetch_shelved(Connection& connection, const RemoteFolder& from, const Seal& seal,
                   const fs::path& to_folder) {
  require_size(connection, from, seal);
  fs::remove_all(to_folder);
  for (const auto& [file, listed] : list_files(connection, from))
    fetch_file(connection, from, file, listed.mode, to_folder);
  if (seal.sha256.empty()) return;  // 0.6.0 shelved it
  std::string text;
  read_file(connection, from, kManifestFile, 0, [&](std::string_view piece) { text += piece; });
  if (sha256_of(text) != seal.sha256) throw_not_whole(from);
  for (const auto& [file, sha256] : Json::from_cbor(text).get<Manifest>()) {
    if (provenance::input("", beneath(to_folder, file)).sha256 != sha256) throw_not_whole(from);
  }
}

void decline_outcome(Connection& connection, const RemoteFolder& folder) {
  ask_keeper(connection, folder, {{"decline", true}});
}

std::string inspect(Connection& connection, const RemoteFolder& folder, const std::string& question) {
  return ask_keeper(connection, folder, {{"question", question}});
}

void release_shelves(Connection& connection, const std::string& job, const std::set<std::string>& wanted) {
  insist(kLongestElection, [&] { Store(connection).put_note(job, kWantedNote, text_of(wanted)); });
}

void release_from_shelves(Connection& connection, const std::string& job, const std::string& start) {
  Store store(connection);
  if (store.note(job, kWantedNote).sequence == 0) return;  // the job is yet to end, or long over
  store.amend_note(job, kWantedNote, [&](const Stored& held) {
    auto wanted = parse_as<std::set<std::string>>(held.text);
    return wanted && wanted->erase(start) != 0 ? text_of(*wanted) : held.text;
  });
}

void clear_from_shelf(Connection& connection, const RemoteFolder& folder) {
  ask_keeper(connection, folder, {{"clear", true}});
}

}  // namespace kestrel::pool
