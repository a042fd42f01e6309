#include "pool/shelf.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <fstream>

#include "os/file_copy.hpp"
#include "pool/files.hpp"
#include "provenance/provenance.hpp"
#include "store/moving.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;

// On the shelf: a folder that is being deleted.
constexpr std::string_view kCleared = ".cleared-";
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

std::string read_piece(const fs::path& file, std::streamoff offset, std::size_t most) {
  std::ifstream input(file, std::ios::binary);
  std::string piece;
  input.seekg(offset);
  for (std::array<char, 8192> block{}; input && piece.size() < most;) {
    input.read(block.data(), static_cast<std::streamsize>(std::min(block.size(), most - piece.size())));
    piece.append(block.data(), input.gcount());
  }
  if (!input && !input.eof()) throw std::system_error(errno, std::generic_category(), file);
  return piece;
}

// The first piece of each, for as many as one answer takes.
std::string read_first_pieces(const fs::path& folder, const Json& files) {
  Json pieces = Json::array();
  Helping helping;
  for (const std::string file : files) {
    std::string piece = read_piece(beneath(folder, file), 0, kPieceBytes);
    const bool is_full = helping.add(piece.size());
    pieces.push_back(std::move(piece));
    if (is_full) break;
  }
  return cbor_of(pieces);
}

[[noreturn]] void throw_unwritten(const fs::path& copy) {
  throw vehicle::InputError(fmt::format("{}: {}", copy.string(), std::strerror(errno)));
}

// Empty if it is a file. A copy is never more open than its original.
void make_copy(const fs::path& copy, mode_t mode) {
  const int made = copy.has_filename()
                       ? os::Fd(::open(copy.c_str(), O_CREAT | O_CLOEXEC, mode | S_IRUSR | S_IWUSR)).get()
                       : ::mkdir(copy.c_str(), mode | S_IRWXU);
  if (made < 0 && errno != EEXIST) throw_unwritten(copy);
}

void require_size(const Listing& files, const RemoteFolder& folder, const Seal& seal) {
  std::uint64_t total = 0;
  for (const auto& [file, listed] : files) total += listed.bytes;
  if (total != seal.bytes) throw_not_whole(folder);
}

}  // namespace

Seal shelve(const fs::path& folder, const fs::path& place) {
  fs::create_directories(place.parent_path());
  fs::permissions(place.parent_path(), fs::perms::owner_all);
  store::move_with_links(folder, place);
  std::uint64_t bytes = 0;
  Manifest manifest;
  std::vector<fs::path> contents;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(place)) {
    if (entry.is_symlink() || entry.is_other()) continue;
    contents.push_back(entry);
    if (!entry.is_regular_file()) continue;
    bytes += entry.file_size();
    manifest[entry.path().lexically_relative(place)] = provenance::input("", entry).sha256;
  }
  const std::string text = cbor_of(manifest);
  vehicle::write_text(place / kManifestFile, text);
  contents.insert(contents.begin(), place);
  os::sync_all(contents);
  for (const fs::path& above : {place.parent_path(), place.parent_path().parent_path()})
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
      inspect_(std::move(inspect)) {
  std::error_code none;
  for (const fs::path& left : fs::directory_iterator(folder_ / kShelf, none)) {
    if (left.filename().string().starts_with(kCleared)) clear(left);
  }
}

void ShelfKeeper::answer_one(std::chrono::milliseconds patience) {
  const std::optional<Message> request = requests_.next(patience);
  if (!request) return;
  std::string text;
  try {
    const Json asked = Json::from_cbor(request->text());
    if (!is_own(asked.at("folder").get<std::string>())) return;
    text = kGranted + answer(asked);
    if (text.size() > kLongestMessage) throw std::length_error("its answer is too long for the pool");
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

std::string ShelfKeeper::answer(const Json& request) {
  const fs::path path = request.at("folder").get<std::string>();
  const fs::path folder = beneath(folder_, path);
  const bool on_shelf = *path.begin() == kShelf;
  if (!open_.contains(*path.begin())) throw std::runtime_error("that folder holds no results");
  if (request.contains("file")) {
    return read_piece(beneath(folder, request["file"].get<std::string>()), request.at("offset"),
                      std::min(kPieceBytes, request.value("bytes", kPieceBytes)));
  }
  if (request.contains("files")) return read_first_pieces(folder, request["files"]);
  if (request.contains("question")) return inspect_(folder, request["question"]);
  if (request.contains("decline")) return on_shelf && fs::remove(folder / kOutcomeFile) ? "1" : "0";
  if (request.contains("page")) {
    const std::string within = request.at("within");
    return cbor_of(lister_.page(request.at("listing"), request["page"], folder,
                                within.empty() ? folder : beneath(folder, within)));
  }
  if (request.contains("clear") && on_shelf && fs::exists(folder)) clear(folder);
  return "";
}

// It has gone at once, though its files may take minutes.
void ShelfKeeper::clear(const fs::path& folder) {
  const fs::path aside = folder_ / kShelf / (std::string(kCleared) + unique_name());
  fs::rename(folder, aside);
  clearings_.remove_if(
      [](const auto& one) { return one.wait_for(Clock::duration{}) == std::future_status::ready; });
  clearings_.push_back(std::async(std::launch::async, [aside] {
    std::error_code left;  // until the worker's next start
    fs::remove_all(aside, left);
  }));
  clearings_.back().wait_for(Helping::kLongest);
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

Listing list_files(Connection& connection, const RemoteFolder& from, const std::string& within) {
  const std::string name = unique_name();
  Listing listing;
  for (std::uint64_t number = 0;; ++number) {
    Page page = Json::from_cbor(
        ask_keeper(connection, from, {{"listing", name}, {"page", number}, {"within", within}}));
    if (page.is_forgotten) throw Unavailable(from.machine + " was restarted while it listed the files");
    listing.merge(page.files);
    if (page.is_last) break;
  }
  for (const char* own : {kManifestFile, kOutcomeFile}) listing.erase(own);
  return listing;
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

void fetch_files(Connection& connection, const RemoteFolder& from, const Listing& files,
                 const fs::path& to_folder, const std::atomic<bool>& wanted) {
  fs::create_directories(to_folder);
  std::vector<fs::path> copies;
  std::deque<const Listing::value_type*> unread;
  for (const auto& entry : files) {
    if (!wanted) return;
    const fs::path& copy = copies.emplace_back(beneath(to_folder, entry.first));
    make_copy(copy, entry.second.mode);
    if (copy.has_filename()) unread.push_back(&entry);
  }
  while (wanted && !unread.empty()) {
    Json names = Json::array();
    for (Helping helping; const auto* entry : unread) {
      names.push_back(entry->first);
      if (helping.add(entry->first.size() + entry->second.bytes)) break;
    }
    for (const std::string first : Json::from_cbor(ask_keeper(connection, from, {{"files", names}}))) {
      const std::string& file = unread.at(0)->first;
      unread.pop_front();
      std::ofstream output(to_folder / file, std::ios::binary);
      const auto write = [&](std::string_view piece) {
        if (!output.write(piece.data(), std::ssize(piece)).flush()) throw_unwritten(to_folder / file);
      };
      write(first);
      if (first.size() == kPieceBytes) read_file(connection, from, file, kPieceBytes, write);
    }
  }
  copies.insert(copies.begin(), to_folder);
  os::sync_all(copies);
}

void require_size(Connection& connection, const RemoteFolder& folder, const Seal& seal) {
  require_size(list_files(connection, folder), folder, seal);
}

void fetch_shelved(Connection& connection, const RemoteFolder& from, const Seal& seal,
                   const fs::path& to_folder) {
  const Listing files = list_files(connection, from);
  require_size(files, from, seal);
  fs::remove_all(to_folder);
  fetch_files(connection, from, files, to_folder);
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
