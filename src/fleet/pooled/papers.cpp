#include "fleet/pooled/papers.hpp"

#include <thread>

#include "pool/files.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet::pooled {
namespace {

namespace fs = std::filesystem;

fs::path charter_file(const fs::path& folder) { return papers_in(folder) / "fleet.json"; }
fs::path job_file(const fs::path& folder) { return papers_in(folder) / "job.json"; }
fs::path draft_papers_in(const fs::path& folder) { return folder / ".pool-draft"; }
fs::path deeds_file(const fs::path& folder) { return papers_in(folder) / "deeds.json"; }
fs::path logbook_file(const fs::path& folder, std::uint64_t item) {
  return papers_in(folder) / (folder_name(item) + ".json");
}

auto read_paper(const fs::path& file, const auto& convert) {
  try {
    return convert(Json::parse(vehicle::read_text(file)));
  } catch (const Json::exception&) {
    throw vehicle::InputError(file.string() + ": it is damaged, or from another release");
  }
}

void write_paper(const fs::path& file, const Json& paper) {
  vehicle::write_text(file, pool::text_of(paper) + '\n');
  vehicle::sync_to_disk(file.parent_path());
}

Json paper_of(const Submitted& submitted) {
  return {{"job", submitted.job},
          {"command", submitted.command},
          {"surroundings", submitted.job.surroundings},
          {"rehearsal", submitted.job.rehearsal}};
}

fs::path complete_draft(const fs::path& folder, const Charter& charter, const Submitted& submitted) {
  fs::path draft = draft_papers_in(folder);
  write_paper(draft / job_file(folder).filename(), paper_of(submitted));
  write_paper(draft / charter_file(folder).filename(), charter);
  return draft;
}

constexpr const char* kMirrorPrefix = ".mirror-";

void remove_unheld_mirrors(const fs::path& folder) {
  std::error_code gone;
  for (const fs::path& path : fs::directory_iterator(folder, gone)) {
    if (!path.filename().string().starts_with(kMirrorPrefix) || path.extension() != ".lock" ||
        !os::FileLock(path).try_lock(os::Sharing::alone))
      continue;
    for (const fs::path& one : {fs::path(path).replace_extension(), path}) fs::remove_all(one, gone);
  }
}

}  // namespace

bool is_on_pool(const fs::path& folder) {
  std::error_code unreadable;
  return fs::exists(charter_file(folder), unreadable);
}

bool is_unfinished(const fs::path& folder) { return is_on_pool(folder) && !exists(folder / "summary.json"); }

Charter read_charter(const fs::path& folder) {
  if (!is_on_pool(folder))
    throw vehicle::InputError(folder.string() + ": nothing of that folder is on a pool");
  return read_paper(charter_file(folder), [](const Json& paper) { return paper.get<Charter>(); });
}

std::optional<Submitted> read_submitted(const fs::path& folder) {
  if (!fs::exists(job_file(folder))) return std::nullopt;
  return read_paper(job_file(folder), [](const Json& paper) {
    Submitted submitted{paper.at("job"), paper.at("command")};
    // Up to 0.7.0 it had only the names.
    submitted.job.surroundings = paper.contains("unsent")
                                     ? pool::Surroundings{paper.at("unsent")}
                                     : paper.at("surroundings").get<pool::Surroundings>();
    submitted.job.rehearsal = paper.value("rehearsal", pool::Rehearsal{});
    return submitted;
  });
}

void write_submitted(const fs::path& folder, const Submitted& submitted) {
  write_paper(job_file(folder), paper_of(submitted));
}

void draft_papers(const fs::path& folder, const pool::Job& job) {
  // A fetch that was under way as the last fleet ended may have left its copy.
  if (std::error_code none; !is_on_pool(folder)) {
    for (const fs::path& left : std::vector<fs::path>(fs::directory_iterator(papers_in(folder), none), {})) {
      if (left.filename() == "so-far" || left.extension() == ".so-far") fs::remove_all(left);
    }
  }
  if (!is_on_pool(folder) && fs::exists(papers_in(folder)) && !fs::is_empty(papers_in(folder)))
    throw vehicle::InputError(papers_in(folder).string() + " holds other files; move it away");
  fs::remove_all(draft_papers_in(folder));
  const fs::path copies = file_copies_in(draft_papers_in(folder));
  fs::create_directories(copies);
  fs::permissions(copies, fs::perms::owner_all);  // some may be private
  for (const pool::File& file : job.files) vehicle::write_text(copies / file.sha256, pool::contents_of(file));
  vehicle::sync_to_disk(copies);
}

void write_papers(const fs::path& folder, const Charter& charter, const Submitted& submitted) {
  fs::rename(complete_draft(folder, charter, submitted), papers_in(folder));
  vehicle::sync_to_disk(folder);
}

// The charter goes last, so the same command does it all again if this is cut short.
void replace_papers(const fs::path& folder, const Charter& charter, const Submitted& submitted) {
  const fs::path draft = complete_draft(folder, charter, submitted);
  const fs::path copies = file_copies_in(papers_in(folder));
  for (const fs::path& spent : {deeds_file(folder), copies}) fs::remove_all(spent);
  for (const fs::path& paper : {copies, job_file(folder), charter_file(folder)})
    fs::rename(draft / paper.filename(), paper);
  vehicle::sync_to_disk(papers_in(folder));
  fs::remove(draft);
}

std::pair<fs::path, os::FileLock> claim_mirror_folder(const fs::path& folder) {
  remove_unheld_mirrors(folder);
  const fs::path mirror = folder / (kMirrorPrefix + pool::unique_name());
  os::FileLock lock(mirror.string() + ".lock");
  if (!lock.try_lock(os::Sharing::alone)) return claim_mirror_folder(folder);
  fs::create_directory(mirror);
  fs::permissions(mirror, fs::perms::owner_all);
  return {mirror, std::move(lock)};
}

// In one step, since other commands may be reading them.
void remove_papers(const fs::path& folder) {
  remove_unheld_mirrors(folder);
  const fs::path spent = folder / (".pool-" + pool::unique_name());
  std::error_code gone;
  fs::rename(papers_in(folder), spent, gone);
  fs::remove_all(spent, gone);
}

Deeds read_deeds(const fs::path& folder) {
  if (!fs::exists(deeds_file(folder))) return {};
  return read_paper(deeds_file(folder), [](const Json& paper) { return paper.get<Deeds>(); });
}

void write_deeds(const fs::path& folder, const Deeds& deeds) { write_paper(deeds_file(folder), deeds); }

Logbook read_logbook(const fs::path& folder, std::uint64_t item) {
  if (!fs::exists(logbook_file(folder, item))) return {};
  return read_paper(logbook_file(folder, item), [](const Json& paper) {
    const auto landing = [&](const char* key) {
      return paper.contains(key) ? std::optional(paper[key].get<Landing>()) : std::nullopt;
    };
    return Logbook{paper.at("journal").get<Journal>(), landing("landing"), paper.value("failure", ""),
                   landing("stranded")};
  });
}

OpenLogbook::OpenLogbook(const fs::path& folder, std::uint64_t item)
    : folder_(folder), file_(logbook_file(folder, item)), lock_(fs::path(file_).replace_extension("lock")) {
  while (!lock_.try_lock(os::Sharing::alone)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  Logbook::operator=(read_logbook(folder, item));
}

void OpenLogbook::save() const {
  folder_.require_in_place();
  Json paper{{"journal", journal}, {"failure", failure}};
  if (landing) paper["landing"] = *landing;
  if (stranded) paper["stranded"] = *stranded;
  write_paper(file_, paper);
}

}  // namespace kestrel::fleet::pooled
