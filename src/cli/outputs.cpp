#include "cli/outputs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "provenance/provenance.hpp"
#include "record/chunk_file.hpp"
#include "shard/ledger.hpp"
#include "store/run_folder.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

namespace fs = std::filesystem;

bool is_our_folder(const fs::path& folder) {
  return store::is_folder_of(folder, "run") || store::is_folder_of(folder, "node") ||
         shard::is_claimed(folder);
}

// What it is, if Kestrel keeps data in it or would.
std::string_view stored_data_in(const fs::path& file) {
  // A backup or a hard link may have any name.
  std::array<char, 16> bytes{};
  if (std::error_code absent; is_regular_file(file, absent))
    std::ifstream(file).read(bytes.data(), bytes.size());
  const std::string_view start(bytes.data(), bytes.size());
  const std::string name = file.filename();
  const fs::path folder = file.parent_path();
  if (name == record::kRecordFile || start.starts_with("KESTREL-RUN\n")) return "a run's own record";
  if (name.ends_with(".klog") || start.starts_with("KLOG")) return "part of a disk";
  for (fs::path above = file; above.has_relative_path(); above = above.parent_path()) {
    if (above.filename() == "disks" && is_our_folder(above.parent_path())) return "part of a disk";
  }
  if (name.starts_with("shard-") && name.ends_with(".jsonl")) return "a shard's ledger";
  const bool kept = name == "id" || name == store::kJournalFile || name == "token" ||
                    name == "summary.json" || name == "pids.json" || name.starts_with(".kestrel-");
  return kept && is_our_folder(folder) ? "one of a run's own files" : "";
}

}  // namespace

void require_harmless(std::string_view option, const fs::path& file, std::span<const record::Input> inputs) {
  std::error_code absent;
  if (file.empty() || is_other(file, absent)) return;
  for (const record::Input& input : inputs) {
    if (!equivalent(file, input.file, absent)) continue;
    throw vehicle::InputError(
        fmt::format("{}: {} must not be the {} file", file.string(), option, input.role));
  }
  const std::string_view what = stored_data_in(weakly_canonical(absolute(file), absent));
  if (!what.empty())
    throw vehicle::InputError(fmt::format("{}: {} must not be {}", file.string(), option, what));
}

void require_harmless_later(std::string_view option, const fs::path& file,
                            std::span<const record::Input> inputs) {
  require_harmless(option, file, inputs);
  std::error_code absent;
  if (!is_regular_file(file, absent) || fs::is_empty(file, absent)) return;
  const std::string sha256 = provenance::input("", file).sha256;
  const auto same = std::ranges::find(inputs, sha256, &record::Input::sha256);
  if (!sha256.empty() && same != inputs.end())
    throw vehicle::InputError(
        fmt::format("{}: {} must not be the {} file", file.string(), option, same->role));
  // It may have been edited since.
  if (weakly_canonical(file, absent).extension() == ".toml")
    throw vehicle::InputError(
        fmt::format("{}: {} must not be a vehicle or scenario file", file.string(), option));
}

std::vector<record::Input> inputs_in(const nlohmann::json& summary) {
  std::vector<record::Input> inputs;
  if (!summary.contains("inputs")) return inputs;
  for (const nlohmann::json& input : summary["inputs"])
    inputs.push_back({input.at("role"), input.at("file"), input.value("sha256", "")});
  return inputs;
}

}  // namespace kestrel::cli
