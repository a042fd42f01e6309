#include "fleet/pooled/homecoming.hpp"

#include "fleet/pooled/resume.hpp"
#include "os/held_folder.hpp"
#include "record/chunk_file.hpp"
#include "store/earlier_runs.hpp"
#include "store/moving.hpp"
#include "store/run_folder.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::fleet::pooled {
namespace {

namespace fs = std::filesystem;

fs::path whole_copy_of(const fs::path& fleet, std::uint64_t item) {
  return papers_in(fleet) / (folder_name(item) + ".whole");
}

fs::path salvage_of(const fs::path& fleet, std::uint64_t item) {
  return papers_in(fleet) / "salvaged" / folder_name(item);
}

fs::path arrival_of(const fs::path& fleet, std::uint64_t item) {
  return papers_in(fleet) / (folder_name(item) + ".home");
}

// A record in its place may be any other that the user has put there.
bool has_arrived(const fs::path& fleet, std::uint64_t item) {
  if (fs::exists(arrival_of(fleet, item))) return true;
  const std::optional<Landing> landing = read_logbook(fleet, item).landing;
  const bool is_of_0_6 = landing && landing->lost.empty() && landing->sha256.empty();
  return is_of_0_6 || !is_on_pool(fleet);
}

}  // namespace

bool is_home(const fs::path& fleet, std::uint64_t item) {
  const fs::path whole = whole_copy_of(fleet, item);
  return fs::exists(fleet / folder_name(item) / record::kRecordFile) &&
         !fs::exists(fs::path(whole).replace_extension("part")) && !fs::exists(whole) &&
         has_arrived(fleet, item);
}

void download(pool::Connection& connection, const fs::path& fleet, std::uint64_t item,
              const Landing& landing) {
  const fs::path whole = whole_copy_of(fleet, item);
  const fs::path draft = fs::path(whole).replace_extension("part");
  const os::HeldFolder held(fleet);
  pool::fetch_shelved(connection, landing.folder, landing.seal(), draft);
  const fs::path home = held.path() / folder_name(item);
  store::set_aside(home, "run");
  store::claim_folder(home, "run");
  const Charter charter = read_charter(fleet);
  if (const fs::path earlier = fleet / charter.earlier / folder_name(item);
      charter.resumed.contains(item) && fs::exists(earlier)) {
    restore_permissions(earlier, draft);
    fs::permissions(home, fs::status(earlier).permissions() | fs::perms::owner_all);
  }
  fs::remove_all(whole);
  fs::rename(draft, whole);
  vehicle::sync_to_disk(papers_in(fleet));
}

void keep_download_as_salvage(const fs::path& fleet, std::uint64_t item) {
  const fs::path copy = salvage_of(fleet, item);
  if (fs::exists(copy) || !fs::exists(whole_copy_of(fleet, item))) return;
  fs::create_directories(copy.parent_path());
  fs::rename(whole_copy_of(fleet, item), copy);
}

void move_in(const fs::path& fleet, std::uint64_t item) {
  const fs::path whole = whole_copy_of(fleet, item);
  const fs::path home = fleet / folder_name(item);
  if (!fs::exists(whole)) return;
  store::move_rest_of_run(whole, home);
  // What its programs have written there.
  for (const fs::path& rest : std::vector<fs::path>(fs::directory_iterator(whole), {})) {
    fs::path place = home / rest.filename();
    if (place == store::mark_of(home, "run") && fs::exists(place)) {
      fs::remove(rest);
      continue;
    }
    while (fs::exists(place)) place += ".new";
    store::move_with_links(rest, place);
  }
  vehicle::sync_to_disk(home);
  vehicle::sync_to_disk(fleet);
  vehicle::write_text(arrival_of(fleet, item), "");
  vehicle::sync_to_disk(papers_in(fleet));
  fs::remove(whole);
}

fs::path salvage(pool::Connection& connection, const fs::path& fleet, std::uint64_t item,
                 const Landing& landing) {
  fs::path copy = salvage_of(fleet, item);
  if (!fs::exists(copy)) {
    const fs::path draft = fs::path(copy).replace_extension("part");
    pool::fetch_shelved(connection, landing.folder, landing.seal(), draft);
    fs::rename(draft, copy);
  }
  for (const fs::path& above : {copy.parent_path(), papers_in(fleet)}) vehicle::sync_to_disk(above);
  pool::attempt([&] { pool::clear_from_shelf(connection, landing.folder); });
  return copy;
}

}  // namespace kestrel::fleet::pooled
