#include "pool/listing.hpp"

namespace kestrel::pool {

namespace fs = std::filesystem;

Page Lister::page(const std::string& listing, std::uint64_t number, const fs::path& folder,
                  const fs::path& part) {
  std::erase_if(cursors_,
                [](const auto& one) { return Clock::now() > one.second.used + 2 * kLongestElection; });
  // It stays out if listing throws, so that no later page can pass for the rest.
  auto kept = cursors_.extract(listing);
  if (!kept && number != 0) return {.files = {}, .is_forgotten = true};
  if (!kept && part != folder && fs::exists(folder) && !fs::exists(part))
    return {.files = {}, .is_last = true};
  Cursor cursor = kept ? std::move(kept.mapped()) : Cursor{fs::recursive_directory_iterator(part)};
  if (number == cursor.pages) {
    Listing& files = cursor.latest.files;
    files.clear();
    bool is_full = false;
    for (Helping helping; !is_full && cursor.next != end(cursor.next); ++cursor.next) {
      const fs::directory_entry& entry = *cursor.next;
      const std::string name = entry.path().lexically_relative(folder);
      std::error_code gone;
      const auto mode = static_cast<mode_t>(entry.status(gone).permissions() & fs::perms::all);
      // What a link leads to is fetched, but is no part of the folder's size.
      if (entry.is_regular_file(gone))
        files[name] = {entry.is_symlink(gone) ? 0 : entry.file_size(gone), mode};
      if (entry.is_directory(gone)) files[name + '/'] = {0, mode};
      is_full = helping.add(name.size());
    }
    cursor.latest.is_last = cursor.next == end(cursor.next);
    ++cursor.pages;
  }
  cursor.used = Clock::now();
  // A repeat of an earlier request, for which nobody waits any more.
  const Page page = number + 1 == cursor.pages ? cursor.latest : Page{.files = {}, .is_forgotten = true};
  if (number != 0 || !page.is_last) cursors_.emplace(listing, std::move(cursor));
  return page;
}

}  // namespace kestrel::pool
