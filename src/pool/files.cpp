#include "pool/files.hpp"

#include <fmt/format.h>
#include <gnutls/crypto.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <sstream>

#include "pool/decoys.hpp"
#include "provenance/provenance.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::pool {
namespace {

namespace fs = std::filesystem;
using vehicle::InputError;
using Paths = std::set<fs::path>;

constexpr std::uint64_t kMostBytes = 1 << 30;
constexpr std::size_t kMostFiles = 10'000;

bool is_file(const fs::path& path) {
  std::error_code unreadable;
  return fs::is_regular_file(path, unreadable);
}

std::string read_bytes(const fs::path& path) {
  const std::ifstream input(path, std::ios::binary);
  if (!input) throw InputError(fmt::format("{}: {}", path.string(), std::strerror(errno)));
  std::ostringstream bytes;
  bytes << input.rdbuf();
  return std::move(bytes).str();
}

bool belongs_to_system(const fs::path& program) {
  const std::string real = fs::canonical(program);
  return real.starts_with("/bin/") || (real.starts_with("/usr/") && !real.starts_with("/usr/local/"));
}

bool is_own_output(const fs::path& path) {
  std::error_code no_file;
  return fs::equivalent(path, "/dev/stdout", no_file) || fs::equivalent(path, "/dev/stderr", no_file);
}

constexpr const char* kLatin1 = "ISO-8859-1";

std::vector<std::string> recoded(std::vector<std::string> names, const char* from, const char* to) {
  for (std::string& name : names) name = vehicle::convert(name, from, to).text;
  return names;
}

// A job's description is JSON.
bool can_travel(const std::string& name) { return Json::parse(text_of(name)) == name; }

// Adds its folders too, which may be empty. It follows links, but not in a circle.
void add_folder(Paths& paths, const fs::path& folder, Paths above = {}) {
  if (paths.size() > kMostFiles || !above.insert(fs::canonical(folder)).second) return;
  paths.insert(folder);
  for (const fs::path& path : fs::directory_iterator(folder)) {
    const std::string name = path.filename();
    // These change while the job runs, and would make the same command another job.
    if (name.starts_with('.') || name == "__pycache__" || shard::is_claimed(path) || is_own_output(path))
      continue;
    if (!can_travel(name)) continue;  // it gets a decoy
    if (is_file(path)) paths.insert(path);
    if (std::error_code unreadable; fs::is_directory(path, unreadable)) add_folder(paths, path, above);
  }
}

// Python imports from the folder of its script.
void add_modules(Paths& paths, const fs::path& script) {
  for (const fs::path& path : fs::directory_iterator(fs::absolute(script).parent_path())) {
    if (path.extension() == ".py" && is_file(path)) paths.insert(path);
    if (is_file(path / "__init__.py")) add_folder(paths, path);
  }
}

const File* find_file(const Job& job, const fs::path& path) {
  const auto found = std::ranges::find(job.files, path.lexically_normal().string(), &File::path);
  return found == job.files.end() ? nullptr : &*found;
}

// This machine's own is better, if it is the same, since an interpreter finds its library from its place.
void put_on_path(const Workplace& place, const Job& job, const std::string& name) {
  const auto sent = job.on_path.find(name);
  if (sent == job.on_path.end()) return;
  const File* file = find_file(job, sent->second);
  if (file == nullptr || provenance::input("", provenance::on_path(name)).sha256 == file->sha256) return;
  const char* path = std::getenv("PATH");
  const std::string folder = place.copy_of(fs::path(file->path).parent_path());
  ::setenv("PATH", (path == nullptr ? folder : folder + ":" + path).c_str(), 1);
}

void note_written(Job& job, fs::file_time_type began, bool also_code) {
  for (const File& file : job.files) {
    std::error_code gone;
    const bool is_code = file.executable || file.path.ends_with(".py");
    if ((also_code || !is_code) && fs::last_write_time(file.path, gone) >= began && !gone)
      job.rehearsal.outputs.insert(file.path);
  }
}

}  // namespace

void to_json(Json& json, const Surroundings& surroundings) {
  json = {{"unsent", recoded(surroundings.unsent, kLatin1, "UTF-8")},
          {"written", surroundings.written},
          {"sent", surroundings.sent}};
}

void from_json(const Json& json, Surroundings& surroundings) {
  surroundings = {recoded(json.at("unsent"), "UTF-8", kLatin1), json.at("written"),
                  json.value("sent", Json::array())};
}

std::string sha256_of(std::string_view bytes) {
  std::array<std::uint8_t, 32> digest{};
  ::gnutls_hash_fast(GNUTLS_DIG_SHA256, bytes.data(), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string contents_of(const File& file, const fs::path& copies) {
  std::string bytes = read_bytes(copies.empty() ? fs::path(file.path) : copies / file.sha256);
  if (sha256_of(bytes) != file.sha256)
    throw InputError(fmt::format("{} changed before the pool had it; run the command again", file.path));
  return bytes;
}

void add_files(Job& job, const vehicle::Programs& programs, std::span<const std::string> more,
               const std::function<void()>& fly_first) {
  const auto name_of = [](const fs::path& path) { return fs::absolute(path).lexically_normal().string(); };
  Paths paths;
  for (const std::vector<std::string>& words : programs) {
    if (const std::string program = provenance::on_path(words[0]);
        is_file(program) && !belongs_to_system(program)) {
      paths.insert(program);
      if (program != words[0]) job.on_path[words[0]] = name_of(program);
    }
    std::ranges::copy_if(std::span(words).subspan(1), std::inserter(paths, paths.end()), is_file);
  }
  // A program that is reached by a link looks for its modules beside the link's target.
  std::map<std::string, std::string> links;
  for (const fs::path& path : Paths(paths)) {
    if (fs::is_symlink(path)) paths.insert(links[name_of(path)] = fs::canonical(path));
  }
  for (const fs::path& path : Paths(paths)) {
    if (path.extension() == ".py") add_modules(paths, path);
  }
  for (const std::string& path : more) {
    job.surroundings.sent.push_back(name_of(path));
    if (is_file(path)) {
      paths.insert(path);
    } else if (fs::is_directory(path)) {
      add_folder(paths, path);
    } else {
      throw InputError(fmt::format("--send {}: no such file or folder", path));
    }
  }
  std::map<std::string, fs::path> by_name;
  std::uint64_t total = 0;
  job.folders = {fs::current_path()};
  for (const fs::path& path : paths) {
    if (!can_travel(path))
      throw InputError(fmt::format("{:?} cannot go to the pool, since its name is not UTF-8", path.string()));
    if (fs::is_directory(path)) {
      job.folders.push_back(name_of(path));
    } else if (by_name.emplace(name_of(path), path).second) {
      total += fs::file_size(path);
    }
  }
  if (total > kMostBytes || paths.size() > kMostFiles)
    throw InputError(fmt::format(
        "a job can take {} files and 1 GiB to the pool; install the rest on its machines", kMostFiles));
  for (const auto& [name, path] : by_name)
    job.files.push_back({name, "", 0, ::access(path.c_str(), X_OK) == 0, links[name]});
  // A path may lead through a folder that has none of the files, and back.
  for (const fs::path& path : paths) {
    for (fs::path so_far; const fs::path& step : fs::absolute(path)) {
      if (step == "..") job.folders.push_back(name_of(so_far));
      so_far /= step;
    }
  }
  job.surroundings.unsent = unsent_files(job);
  const fs::file_time_type began = fs::file_time_type::clock::now();
  fly_first();
  std::erase_if(job.files, [&](const File& file) { return !is_file(by_name.at(file.path)); });
  for (File& file : job.files) {
    const std::string bytes = read_bytes(by_name.at(file.path));
    file.sha256 = sha256_of(bytes);
    file.bytes = bytes.size();
    job.surroundings.written.push_back(fs::last_write_time(by_name.at(file.path)).time_since_epoch().count());
  }
  // These flights are short, so even a module that has changed in them is the programs' own work.
  note_written(job, began, true);
}

void note_outputs(Job& job, fs::file_time_type began) { note_written(job, began, false); }

std::string file_left_behind(const Job& job, std::string failure) {
  // After an arrow, Python names the target of a rename or a link, which need not have existed.
  failure.resize(std::min(failure.size(), failure.find(" -> ")));
  if (failure.find(std::strerror(ENOENT)) == std::string::npos &&
      failure.find("FileNotFoundError") == std::string::npos)
    return {};
  // Python quotes the name, and perror() ends it with a colon.
  for (const char* separators : {"'\"", "'\" :[]"}) {
    for (std::size_t from = 0, to = 0; to != std::string::npos; from = to + 1) {
      to = failure.find_first_of(separators, from);
      const fs::path named = failure.substr(from, to - from);
      if (!is_file(named) || find_file(job, fs::absolute(named)) != nullptr) continue;
      return fmt::format(
          "a program did not find {} on the pool, although this machine has it; give it to --send",
          named.string());
    }
  }
  return {};
}

vehicle::Programs programs_at(const Workplace& place, const Job& job, vehicle::Programs programs) {
  for (std::vector<std::string>& words : programs) {
    put_on_path(place, job, words[0]);
    // A relative path leads to the copy as it is.
    for (std::string& word : words) {
      if (find_file(job, word) != nullptr) word = place.copy_of(word);
    }
  }
  return programs;
}

}  // namespace kestrel::pool
