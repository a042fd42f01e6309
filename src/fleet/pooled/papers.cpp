#include "fleet/pooled/papers.hpp"

#include <thread>

#include "vehicle/input_error.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet::pooled {
namespace {

namespace fs = std::filesystem;

fs::path charter_file(const fs::path& folder) { return papers_in(folder) / "fleet.json"; }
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

void write_charter(const fs::path& folder, const Charter& charter) {
  if (!fs::create_directory(papers_in(folder)) && !fs::is_empty(papers_in(folder)))
    throw vehicle::InputError(papers_in(folder).string() + " holds other files; move it away");
  write_paper(charter_file(folder), charter);
  vehicle::sync_to_disk(folder);
}

// In one step, since other commands may be reading them, or writing a Mirror among them.
void remove_papers(const fs::path& folder) {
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
    return Logbook{paper.at("journal").get<Journal>(),
                   paper.contains("landing") ? std::optional(paper["landing"].get<Landing>()) : std::nullopt,
                   paper.value("failure", "")};
  });
}

OpenLogbook::OpenLogbook(const fs::path& folder, std::uint64_t item)
    : file_(logbook_file(folder, item)), lock_(fs::path(file_).replace_extension("lock")) {
  while (!lock_.try_lock(os::Sharing::alone)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  Logbook::operator=(read_logbook(folder, item));
}

void OpenLogbook::save() const {
  Json paper{{"journal", journal}, {"failure", failure}};
  if (landing) paper["landing"] = *landing;
  write_paper(file_, paper);
}

}  // namespace kestrel::fleet::pooled
