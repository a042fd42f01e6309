#include "shard/ledger.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <fstream>
#include <optional>
#include <sstream>

#include "vehicle/input_error.hpp"

namespace kestrel::shard {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Resumes, least, most)

namespace {

namespace fs = std::filesystem;
using vehicle::InputError;

constexpr int kVersion = 1;
constexpr int kMaxShards = 100'000;
constexpr const char* kMarker = ".kestrel-shards";

struct Header {
  Job job;
  Shard shard;
  Resumes resumes{};
};

struct Contents {
  std::optional<Header> header;
  std::map<std::uint64_t, Json> results;
  std::set<std::uint64_t> finished;  // of those
  bool time_up = false;
  std::vector<std::string> damaged;
  std::uintmax_t ended_bytes = 0;  // up to the last newline
};

bool is_ledger(const fs::path& path) {
  return path.filename().string().starts_with("shard-") && path.extension() == ".jsonl";
}

Header header_of(const Json& line, const fs::path& path) {
  if (line.at("version") != kVersion)
    throw InputError(fmt::format("{}: this program reads only version {}", path.string(), kVersion));
  return {{line.at("kind"), line.at("items"), line.at("plan"), line.at("program")},
          parse_shard(line.at("shard").get<std::string>()),
          line.value("resumes", Resumes{})};
}

// A line's last field is a checksum of what comes before, since a wrong digit leaves it good JSON.
constexpr std::string_view kSumKey = R"(,"sum":")";

std::string sealed(std::string_view open_line) {
  return fmt::format(R"({}{}{:08x}"}})", open_line, kSumKey, XXH32(open_line.data(), open_line.size(), 0));
}

// Up to 0.8.0, lines had none.
bool has_wrong_sum(std::string_view text) {
  const std::size_t sum = text.rfind(kSumKey);
  return sum != std::string_view::npos && !text.starts_with(sealed(text.substr(0, sum)));
}

// Each line stands by itself, so a damaged one costs only its own item.
Contents read_ledger(const fs::path& path, bool header_only = false) {
  Contents contents;
  std::ifstream input(path);
  std::size_t number = 0;
  try {
    for (std::string text; !(header_only && contents.header) && std::getline(input, text);) {
      ++number;
      if (!input.eof()) contents.ended_bytes += text.size() + 1;
      Json line = Json::parse(text, nullptr, false);
      if (line.is_discarded() || has_wrong_sum(text)) {
        // The last line may still be being written.
        if (!input.eof() && text.find_first_not_of(" \t\r") != std::string::npos)
          contents.damaged.push_back(fmt::format("{}:{}", path.string(), number));
      } else if (contents.header) {
        contents.time_up = line.contains("time_up");
        if (contents.time_up) continue;
        contents.results[line.at("item")] = std::move(line.at("result"));
        if (!line.contains("cut_short")) contents.finished.insert(line.at("item").get<std::uint64_t>());
      } else {
        contents.header = header_of(line, path);
      }
    }
  } catch (const Json::exception& error) {
    throw InputError(
        fmt::format("{}:{}: damaged, or not a shard's ledger: {}", path.string(), number, error.what()));
  }
  return contents;
}

void expect_same(const Header& found, const Header& wanted, const fs::path& path) {
  if (found.job.program != wanted.job.program) {
    throw InputError(fmt::format("{} was written by another build of kestrel; give each build its own folder",
                                 path.string()));
  }
  if (found.job == wanted.job && found.shard.count == wanted.shard.count) return;
  throw InputError(
      fmt::format("{} is from another {}, with different inputs, options or shard count; give each "
                  "its own folder",
                  path.string(), found.job.kind));
}

bool is_of_another_job(const fs::path& ledger, const Job& job) try {
  const std::optional<Header> header = read_ledger(ledger).header;
  return header && header->job != job;
} catch (const InputError&) {
  return true;
}

bool is_finished(const Job& job, Shard shard, const std::set<std::uint64_t>& finished) {
  std::uint64_t item = shard.index - 1;
  while (item < job.items && finished.contains(item)) item += shard.count;
  return item >= job.items;
}

Resumes resumes_after(const fs::path& ledger, Resumes otherwise) {
  const Contents earlier = read_ledger(ledger);
  if (!earlier.header) return otherwise;
  const auto& [job, shard, resumes] = *earlier.header;
  return {resumes.least + (is_finished(job, shard, earlier.finished) ? 1 : 0), resumes.most + 1};
}

// Only the time that it took depends on the host.
bool is_same(const Json& one, const Json& other) {
  return std::ranges::all_of(Json::diff(one, other), [](const Json& change) {
    return change.at("path").get<std::string>().ends_with("/wall_s");
  });
}

Json without_paths(Json plan) {
  if (!plan.contains("program_sha256")) return plan;
  std::vector<std::pair<std::string, std::string>> hashes;
  for (const auto& [file, sha256] : plan["program_sha256"].items())
    hashes.emplace_back(fs::path(file).filename(), sha256);
  std::ranges::sort(hashes);
  plan["program_sha256"] = hashes;
  plan.erase("vehicle_dir");
  return plan;
}

}  // namespace

bool Job::operator==(const Job& other) const {
  return kind == other.kind && items == other.items && program == other.program &&
         without_paths(plan) == without_paths(other.plan);
}

std::string this_program() {
  static const std::string kHash = [] {
    std::ostringstream bytes;
    bytes << std::ifstream("/proc/self/exe").rdbuf();
    return fmt::format("{:016x}", std::hash<std::string_view>{}(bytes.view()));
  }();
  return kHash;
}

Shard parse_shard(std::string_view text) {
  Shard shard{-1, 0};
  const char* end = text.data() + text.size();
  const char* slash = std::from_chars(text.data(), end, shard.index).ptr;
  if (slash == end || *slash != '/' || std::from_chars(slash + 1, end, shard.count).ptr != end ||
      shard.count < 1 || shard.count > kMaxShards || shard.index < 0 || shard.index > shard.count) {
    throw InputError(
        fmt::format("--shard takes I/N, with I from 1 to N and N up to {}, not \"{}\"", kMaxShards, text));
  }
  if (shard.index == 0) shard.index = shard.count;
  return shard;
}

void claim_folder(const fs::path& folder) {
  fs::create_directories(folder);
  // In this order, because another shard may be claiming it right now.
  const auto is_volumes_own = [](const fs::path& inside) { return inside.filename() == "lost+found"; };
  if (!std::all_of(fs::directory_iterator(folder), {}, is_volumes_own) && !is_claimed(folder)) {
    throw InputError(fmt::format("{} holds other files; choose a new or empty folder", folder.string()));
  }
  if (!std::ofstream(folder / kMarker))
    throw InputError(fmt::format("{}: {}", folder.string(), std::strerror(errno)));
}

bool is_claimed(const fs::path& folder) {
  std::error_code unreadable;
  // Many ways of copying leave hidden files out.
  return exists(folder / kMarker, unreadable) || exists(folder / "vehicle-001/record.kr", unreadable) ||
         std::any_of(fs::directory_iterator(folder, unreadable), {}, is_ledger);
}

std::set<fs::path> ledgers_in(const fs::path& folder) {
  if (!fs::is_directory(folder)) throw InputError(fmt::format("{}: no such folder", folder.string()));
  std::set<fs::path> found;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (is_ledger(path)) found.insert(path);
  }
  return found;
}

fs::path ledger_of(const fs::path& folder, Shard shard) {
  return folder / fmt::format("shard-{}-of-{}.jsonl", shard.index, shard.count);
}

Ledger::Ledger(const fs::path& folder, const Job& job, Shard shard, Earlier earlier, Resumes unlisted)
    : path_(ledger_of(folder, shard)) {
  claim_folder(folder);
  for (const fs::path& other : ledgers_in(folder)) {
    if (earlier != Earlier::resume && other == path_) continue;
    const std::optional<Header> header = read_ledger(other, true).header;
    // The other shards have yet to start again, and one has to go first. merge() refuses a mix.
    const bool next_in_turn = header && earlier != Earlier::resume && header->job.kind == job.kind &&
                              header->shard.count == shard.count;
    if (header && !next_in_turn) expect_same(*header, {job, shard}, other);
  }
  file_.reset(std::fopen(path_.c_str(), "ae"));
  if (!file_) throw InputError(fmt::format("{}: {}", path_.string(), std::strerror(errno)));
  lock_ = os::FileLock(path_);
  if (!lock_.try_lock(os::Sharing::alone)) {
    throw InputError(fmt::format("shard {} is already running in {}", shard.name(), folder.string()));
  }
  if (earlier == Earlier::discard && is_of_another_job(path_, job)) ran_before_ = false;
  if (earlier == Earlier::discard && ran_before_) discarded_ = read_ledger(path_).results;
  const Resumes resumes = earlier == Earlier::supersede ? resumes_after(path_, unlisted) : Resumes{};
  // New lines must not run on from a torn one.
  fs::resize_file(path_, earlier == Earlier::resume ? read_ledger(path_).ended_bytes : 0);
  Contents contents = read_ledger(path_);
  results_ = std::move(contents.results);
  damaged_ = std::move(contents.damaged);
  if (!contents.header) {
    append({{"version", kVersion},
            {"kind", job.kind},
            {"items", job.items},
            {"shard", shard.name()},
            {"resumes", resumes},
            {"plan", job.plan},
            {"program", job.program}});
  }
  for (std::uint64_t item = shard.index - 1; item < job.items; item += shard.count) {
    if (!results_.contains(item)) pending_.push_back(item);
  }
}

void Ledger::record(std::uint64_t item, const Json& result) {
  append({{"item", item}, {"result", result}});
  results_[item] = result;
}

void Ledger::record_cut_short(std::uint64_t item, const Json& result) {
  append({{"item", item}, {"result", result}, {"cut_short", true}});
  results_[item] = result;
}

// No sync: a result lost with the machine is only computed again.
void Ledger::append(const Json& line) {
  std::string text = line.dump(-1, ' ', false, Json::error_handler_t::replace);
  text.pop_back();
  text = sealed(text) + '\n';
  if (std::fputs(text.c_str(), file_.get()) < 0 || std::fflush(file_.get()) != 0) {
    throw InputError(fmt::format("{}: {}", path_.string(), std::strerror(errno)));
  }
}

Merged merge(std::span<const fs::path> folders) {
  std::optional<Header> first;
  std::vector<std::pair<Shard, Resumes>> resumed;
  std::set<std::uint64_t> finished;
  std::set<int> out_of_time;
  Merged merged;
  for (const fs::path& folder : folders) {
    for (const fs::path& path : ledgers_in(folder)) {
      Contents contents = read_ledger(path);
      // It cannot be known whether a damaged line was one of those that there was no time for.
      const bool is_excused = contents.time_up && contents.damaged.empty();
      std::ranges::move(contents.damaged, std::back_inserter(merged.damaged));
      if (!contents.header) continue;
      if (!first) first = contents.header;
      expect_same(*contents.header, *first, path);
      if (std::cmp_less_equal(contents.header->shard.index, first->job.items))  // or it has no items
        resumed.emplace_back(contents.header->shard, contents.header->resumes);
      if (is_excused) out_of_time.insert(contents.header->shard.index);
      finished.merge(contents.finished);
      merged.results.merge(contents.results);
      for (const auto& [item, result] : contents.results) {
        if (is_same(result, merged.results.at(item))) continue;
        throw InputError(
            fmt::format("{} and an earlier ledger of shard {} have different results; give only the "
                        "one that counts",
                        path.string(), contents.header->shard.name()));
      }
    }
  }
  if (!first)
    throw InputError("no shard-I-of-N.jsonl file in the folders given, or only empty or damaged ones");
  merged.job = first->job;
  for (Shard shard{1, first->shard.count}; shard.index <= shard.count; ++shard.index) {
    if (!is_finished(merged.job, shard, finished) && !out_of_time.contains(shard.index))
      merged.missing.push_back(shard.name());
  }
  for (const auto& [shard, resumes] : resumed) {
    const auto ahead = [most = resumes.most](const auto& other) { return other.second.least > most; };
    if (std::ranges::none_of(resumed, ahead)) continue;
    throw InputError(
        fmt::format("shard {} has been resumed less often than another; resume it too", shard.name()));
  }
  return merged;
}

}  // namespace kestrel::shard
