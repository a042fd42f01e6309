#include "shard/copy_list.hpp"

#include <fstream>

#include "os/file_copy.hpp"
#include "shard/copy_plan.hpp"
#include "shard/ledger.hpp"

namespace kestrel::shard {
namespace {

namespace fs = std::filesystem;

// It is CBOR, since a file's name need not be UTF-8.
constexpr const char* kCopyList = "copies";

// The list of 0.8.0 has the names in the working directory, and when each copied file was written. Its links
// lead to the user's files. Without a list, every file counts as changed, so that none is lost.
void infer_stamps(Given& given, const Json& list) {
  const Json copies = list.value("copies", Json::object());
  for (const std::string name : list.value("names", Json::array()))
    given.stamps[(given.top / name).lexically_relative(given.tree)] = {};
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(given.tree)) {
    const fs::path name = entry.path().lexically_relative(given.tree);
    const auto copy = copies.find(entry.path().lexically_relative(given.top).string());
    const bool is_given =
        entry.is_symlink() ? read_symlink(entry).is_absolute()
        : entry.is_directory()
            ? given.stamps.contains(name) || lies_in(given.top, entry)
            : copy != copies.end() && *copy == entry.last_write_time().time_since_epoch().count();
    if (is_given) given.stamps[name] = os::stamp_of(entry, os::status_of(entry));
  }
}

}  // namespace

void write_copy_list(const fs::path& root, const Given& given) {
  const fs::path draft = root / "draft";
  std::ofstream file(draft);
  Json::to_cbor({{"top", given.top.lexically_relative(root).string()}, {"stamps", given.stamps}}, file);
  if (!file.flush()) os::checked(-1, draft.c_str());
  os::sync_all({draft});
  rename(draft, root / kCopyList);
  os::sync_all({root});
}

void remove_copy_list(const fs::path& root) {
  if (remove(root / kCopyList)) os::sync_all({root});
}

std::optional<Given> read_copy_list(const fs::path& root) {
  if (!exists(root / kCopyList)) return std::nullopt;
  std::ifstream file(root / kCopyList);
  if (!file) os::checked(-1, root.c_str());
  Json list = Json::from_cbor(file, true, false);
  if (!list.is_object()) list = Json::object();
  Given given{root / kCopiedTree, {}, list.value("stamps", decltype(Given::stamps){})};
  given.top = root / list.value("top", (kCopiedTree / fs::current_path().relative_path()).string());
  if (!is_directory(given.top)) {
    throw CopyError(root.string() +
                    " has the files of a vehicle that was killed in another working directory; " +
                    "run the command there");
  }
  if (!list.contains("stamps")) infer_stamps(given, list);
  return given;
}

}  // namespace kestrel::shard
