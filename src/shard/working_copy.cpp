#include "shard/working_copy.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "link/launcher.hpp"
#include "os/file_copy.hpp"
#include "provenance/provenance.hpp"
#include "record/copied_paths.hpp"
#include "shard/copy_list.hpp"
#include "store/moving.hpp"

namespace kestrel::shard {
namespace {

namespace fs = std::filesystem;

// In the root, on their way to their folder.
constexpr const char* kKept = "kept";
constexpr const char* kBait = "bait";
// Among the changes of a flight that lacked a file. No later flight may build on what that did.
constexpr const char* kSpoilt = ".kestrel-spoilt";

auto or_copy_error(const char* doing, const auto& step) try {
  return step();
} catch (const std::system_error& error) {
  throw CopyError(fmt::format("cannot {}: {}", doing, error.what()));
}

std::string words_for_stand_in(const std::string& name) {
  return fmt::format(
      "a program uses {}, which is not in its copy of the working directory, since it is too large or too "
      "far "
      "away; give it to --send",
      name);
}

bool is_script(const fs::path& program) {
  std::string start(2, '\0');
  std::ifstream(program).read(start.data(), std::ssize(start));
  return program.extension() == ".py" || start == "#!";
}

// Each with its canonical path. They run as copies, since a script may well write beside itself. A compiled
// program stays with its libraries, and an installed command among the others on the PATH.
std::map<std::string, fs::path> own_scripts(const vehicle::Programs& programs) {
  std::map<std::string, fs::path> scripts;
  for (const std::vector<std::string>& words : programs) {
    std::error_code missing;
    const fs::path file = words[0];
    if (!file.is_absolute() || !is_regular_file(file, missing) || scripts.contains(file)) continue;
    const fs::path real = canonical(file.parent_path()) / file.filename();
    const bool is_inside =
        lies_in(real, fs::current_path()) || lies_in(file.lexically_normal(), fs::current_path());
    const bool is_installed =
        !is_inside && fs::equivalent(provenance::on_path(file.filename()), real, missing);
    if (!is_installed && !copy_settings().decoys.contains(real) && is_script(real)) scripts[file] = real;
  }
  return scripts;
}

Wishes wishes_of(const vehicle::Programs& programs, const std::map<std::string, fs::path>& scripts) {
  Wishes wishes{{copy_settings().sent.begin(), copy_settings().sent.end()}, {fs::current_path()}};
  const auto add_file = [&](const fs::path& file) {
    wishes.whole.push_back(file);
    if (file.extension() == ".py" || file.is_absolute()) wishes.near.push_back(canonical(file).parent_path());
  };
  for (const auto& [written, script] : scripts) add_file(script);
  for (const std::vector<std::string>& words : programs) {
    for (const fs::path word : std::span(words).subspan(1)) {
      std::error_code missing;
      if (word.is_relative() && is_regular_file(word, missing)) add_file(word);
      if (word.is_relative() && is_directory(word, missing)) wishes.near.push_back(word);
    }
  }
  return wishes;
}

void replace_folder(const fs::path& folder, const fs::path& kept) {
  fs::remove_all(folder);
  if (!exists(kept)) return;
  create_directories(folder.parent_path());
  std::error_code elsewhere;  // on another volume
  rename(kept, folder, elsewhere);
  if (elsewhere) store::copy_whole(kept, folder);
}

// Until the list has gone, the copy has all the changes, and from then on `kKept` has.
void commit(const fs::path& root, Gathered gathered, const fs::path& folder) {
  if (!gathered.moved_stand_in.empty() || StandIns::were_used(root / kBait)) {
    create_directories(root / kKept);
    if (!std::ofstream(root / kKept / kSpoilt)) os::checked(-1, root.c_str());
    gathered.made.push_back(root / kKept);
  }
  gathered.made.insert(gathered.made.begin(), root);
  os::sync_all(gathered.made);
  fs::remove_all(folder);
  os::sync_all({folder.parent_path()});
  remove_copy_list(root);
  replace_folder(folder, root / kKept);
  os::sync_all({folder.parent_path()});
  // In one step, since half of a folder that has been copied must not replace the whole.
  if (exists(root / kKept)) rename(root / kKept, root / "spent");
  os::sync_all({root});
}

}  // namespace

CopySettings& copy_settings() {
  static CopySettings settings;
  return settings;
}

WorkingCopy::WorkingCopy(const fs::path& root, const vehicle::Programs& programs, const Options& options)
    : options_(options) {
  or_copy_error("copy the working directory", [&] {
    create_directories(root);
    root_ = canonical(root);
    permissions(root_, fs::perms::owner_all);
    given_.tree = root_ / kCopiedTree;
    given_.top = copy_of(fs::current_path());
    stand_ins_.emplace(options.outside_branches.empty() ? root_ : options.outside_branches, root_ / kBait);
    std::map<std::string, fs::path> scripts = own_scripts(programs);
    Wishes wishes = wishes_of(programs, scripts);
    const bool resumes = is_directory(options.earlier);
    if (resumes && exists(options.earlier / kSpoilt)) {
      throw CopyError(fmt::format(
          "in its last flight a program used a file that had not been copied, so what it did then cannot be "
          "trusted; start a new fleet with --send. To resume all the same, delete {}",
          (options.earlier / kSpoilt).string()));
    }
    if (resumes) std::ranges::copy(folders_of_changes(options.earlier), std::back_inserter(wishes.near));
    const CopyPlan plan = plan_copy(wishes, root_);
    for (const auto& [real, planned] : plan) make(real, planned);
    // Only now, since a file's stamp changes as it gets a second name.
    for (const auto& [real, planned] : plan) {
      if (struct stat status{}; real != "/" && ::lstat(copy_of(real).c_str(), &status) == 0)
        given_.stamps.emplace_hint(given_.stamps.end(), real.substr(1), os::stamp_of(copy_of(real), status));
    }
    if (resumes) restore_changes(options.earlier, given_);
    if (options.is_durable) make_durable();
    if (decoys_) decoys_->watch();
    for (auto& [written, script] : scripts) script = copy_of(script);
    link::start_programs_in(given_.top, scripts);
    record::copied_root = given_.tree;
  });
}

WorkingCopy::~WorkingCopy() {
  // Python has a folder there for each from which it has imported.
  std::error_code left;
  const char* cache = std::getenv("PYTHONPYCACHEPREFIX");
  if (cache == nullptr || *cache == '\0') return;
  fs::path folder = cache / root_.relative_path();
  remove_all(folder, left);
  while ((folder = folder.parent_path()) != cache && ::rmdir(folder.c_str()) == 0) continue;
}

fs::path WorkingCopy::copy_of(const fs::path& real) const {
  return real.has_relative_path() ? given_.tree / real.relative_path() : given_.tree;
}

void WorkingCopy::make(const fs::path& real, const Planned& planned) {
  const fs::path copy = copy_of(real);
  if (planned.as == Planned::As::nothing) return;
  if (planned.as == Planned::As::itself) return create_symlink(real, copy);
  if (planned.as == Planned::As::stand_in) return stand_ins_.value().make(copy);
  if (S_ISDIR(planned.status.st_mode)) return os::copy_folder(planned.status, copy);
  if (S_ISREG(planned.status.st_mode)) return make_file(real, planned.status);
  std::error_code gone;
  const fs::path target = read_symlink(real, gone);
  if (gone) return;
  // No link may lead out of the tree, as an absolute one would, or one that climbs past "/".
  const bool stays = lies_in((copy.parent_path() / target).lexically_normal(), given_.tree);
  const fs::path inside = copy_of((real.parent_path() / target).lexically_normal());
  create_symlink(stays ? target : inside.lexically_relative(copy.parent_path()), copy);
}

void WorkingCopy::make_file(const fs::path& real, const struct stat& status) {
  const fs::path copy = copy_of(real);
  if (copy_settings().decoys.contains(real)) {
    // A branch's copies could not be watched, so a run that uses one is flown afresh.
    if (!options_.outside_branches.empty()) return stand_ins_.value().make(copy);
    return (decoys_ ? *decoys_ : decoys_.emplace()).add(real, status, copy);
  }
  if (const auto first = linked_.find({status.st_dev, status.st_ino}); first != linked_.end())
    return create_hard_link(first->second, copy);
  const os::Fd file(::open(real.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file && errno == ENOENT) return;
  if (!file && errno == EACCES) return stand_ins_.value().make(copy);
  os::checked(file.get(), real.c_str());
  os::copy_file(file, status, copy);
  if (status.st_nlink > 1) linked_[{status.st_dev, status.st_ino}] = copy;
}

// What has been restored must last. A mere copy that a power loss empties keeps its stamp on a journalling
// file system, and so does not pass for a program's work. Those are synced too only if they are few, since it
// takes seconds for thousands.
void WorkingCopy::make_durable() const {
  constexpr std::size_t kFewCopies = 64;
  std::vector<fs::path> made{root_, root_.parent_path(), given_.tree};
  std::vector<fs::path> copies;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(given_.tree)) {
    if (entry.is_symlink() || entry.is_other()) continue;
    const auto given = given_.stamps.find(entry.path().lexically_relative(given_.tree));
    const bool is_copy =
        given != given_.stamps.end() && given->second == os::stamp_of(entry, os::status_of(entry));
    (is_copy ? copies : made).push_back(entry);
  }
  if (copies.size() <= kFewCopies) made.insert(made.end(), copies.begin(), copies.end());
  os::sync_all(made);
  write_copy_list(root_, given_);
}

void WorkingCopy::pass_on_reads_of_decoys() const {
  if (decoys_) decoys_->flush();
}

void WorkingCopy::require_sufficient() const {
  pass_on_reads_of_decoys();
  if (const std::string words = lack(); !words.empty()) throw CopyError(words);
}

std::string WorkingCopy::lack() const {
  if (!stand_ins_.value().were_used()) return "";
  std::vector<std::string> used;
  for (const auto& [name, stamp] : given_.stamps) {
    const fs::path link = given_.tree / name;
    if (stand_ins_.value().seems_used(link)) used.push_back(link.lexically_relative(given_.top));
  }
  constexpr std::size_t kMostNamed = 5;
  used.resize(std::min(used.size(), kMostNamed));
  return words_for_stand_in(used.empty() ? "a file or folder" : fmt::format("{}", fmt::join(used, " and ")));
}

void WorkingCopy::keep_changes(const fs::path& folder, const OriginalStamp& original) {
  decoys_.reset();  // a stamp may read them
  const fs::path moved = or_copy_error("keep what the programs wrote", [&] {
    const Gathered gathered = gather_changes(given_, root_ / kKept, original);
    options_.is_durable ? commit(root_, gathered, folder) : replace_folder(folder, root_ / kKept);
    return gathered.moved_stand_in;
  });
  if (!moved.empty()) throw CopyError(words_for_stand_in("what it has renamed to " + moved.string()));
}

void WorkingCopy::recover_changes(const fs::path& root, const fs::path& folder) {
  or_copy_error("keep what the programs wrote", [&] {
    if (const std::optional<Given> given = read_copy_list(root)) {
      commit(root, gather_changes(*given, root / kKept), folder);
    } else if (exists(root / kKept)) {
      commit(root, {}, folder);
    }
  });
}

}  // namespace kestrel::shard
