#include "fleet/pooled/mirror.hpp"

#include <cstring>

#include "vehicle/input_error.hpp"

namespace kestrel::fleet::pooled {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kPollPeriod{250};
// They have the checksum of the first chunk, which has the lineage and the volume's number.
constexpr std::size_t kHeadBytes = 128;

std::uintmax_t size_of(const fs::path& file) { return exists(file) ? file_size(file) : 0; }

}  // namespace

std::unique_ptr<Mirror> Mirror::of(const fs::path& run) {
  const fs::path whole = (fs::absolute(run) / "").lexically_normal().parent_path();
  const fs::path fleet = whole.parent_path();
  const std::optional<std::uint64_t> item = item_named(whole.filename().string());
  if (!item || whole.filename() != folder_name(*item) || !is_on_pool(fleet) ||
      exists(run / record::kRecordFile) || *item >= read_charter(fleet).vehicles)
    return nullptr;
  return std::make_unique<Mirror>(fleet, *item);
}

Mirror::Mirror(fs::path fleet, std::uint64_t item) : fleet_(std::move(fleet)), item_(item), control_(fleet_) {
  // It takes over the folder of any that was killed.
  for (int number = 1; !lock_ || !lock_.try_lock(os::Sharing::alone); ++number) {
    folder_ = papers_in(fleet_) / fmt::format("mirror-{}", number);
    lock_ = os::FileLock(folder_.string() + ".lock");
  }
}

Mirror::~Mirror() {
  std::error_code left;  // until the papers go
  fs::remove_all(folder_, left);
}

std::unique_ptr<record::Reader> Mirror::await_more() {
  for (;; std::this_thread::sleep_for(kPollPeriod)) {
    const auto is_off_pool = [&] { return !is_on_pool(fleet_) || control_.is_home(item_); };
    if (is_off_pool()) return std::make_unique<record::Reader>(fleet_ / folder_name(item_));
    try {
      if (std::unique_ptr<record::Reader> reader = look()) return reader;
    } catch (const pool::Unavailable&) {
      continue;
    } catch (const std::runtime_error&) {
      if (!is_off_pool()) throw;
    }
  }
}

// The owner flies ahead of its checkpoint, and a replay may undo what befalls it there.
std::unique_ptr<record::Reader> Mirror::look() {
  const std::optional<Control::Settled> settled = control_.settled_part(item_);
  if (!settled) return nullptr;
  if (settled->folder.path != source_) unsettled_.clear();
  if (copy_news(settled->folder) && record::has_begun(folder_ / record::kRecordFile)) {
    auto latest = std::make_unique<record::Reader>(folder_);
    const Nanos known = unsettled_.empty() ? given_.to : unsettled_.back()->extent().to;
    const bool is_news = latest->extent().finished ? settled->to == kNever : latest->extent().to > known;
    if (is_news) unsettled_.push_back(std::move(latest));
    // Each holds a file open, and an owner flies on while there is no quorum.
    if (constexpr std::size_t kMost = 32; unsettled_.size() > kMost) unsettled_.erase(unsettled_.end() - 2);
  }
  std::unique_ptr<record::Reader> newest;
  for (; !unsettled_.empty() && unsettled_.front()->extent().to <= settled->to; unsettled_.pop_front())
    newest = std::move(unsettled_.front());
  if (newest) given_ = newest->extent();
  return newest;
}

bool Mirror::copy_news(const pool::RemoteFolder& from) {
  const std::string newest(record::kRecordFile);
  const auto read_head = [&] { return pool::read_head(control_.connection(), from, newest, kHeadBytes); };
  const std::string head = read_head();
  if (head.size() < kHeadBytes) return false;
  const bool has_moved = std::exchange(source_, from.path) != from.path;
  const bool is_new =
      std::exchange(head_, "") != head || has_moved;  // copies of a resumed vehicle begin alike
  if (is_new) {
    fs::remove_all(has_moved ? folder_ : folder_ / newest);
    // One at a time, so as not to make the papers' folder again once it has gone.
    for (const fs::path& folder : {folder_, folder_ / record::kVolumeFolder}) fs::create_directory(folder);
    fs::permissions(folder_, fs::perms::owner_all);
  }
  append(from, newest);
  if (is_new) {
    const pool::Listing files = pool::list_files(control_.connection(), from);
    for (const auto& [file, listed] : files) {
      if (listed.bytes != 0 && file.starts_with(record::kVolumeFolder) &&
          size_of(folder_ / file) < listed.bytes)
        append(from, file);
    }
    // Those that --keep has dropped.
    for (const record::Volume volume : record::volumes_in(folder_)) {
      if (volume < given_.volume && !files.contains(record::volume_file({}, volume)))
        fs::remove(record::volume_file(folder_, volume));
    }
  }
  if (read_head() != head) return false;
  head_ = head;
  return true;
}

void Mirror::append(const pool::RemoteFolder& from, const std::string& file) const {
  const fs::path copy = folder_ / file;
  std::ofstream output(copy, std::ios::binary | std::ios::app);
  pool::read_file(control_.connection(), from, file, size_of(copy), [&](std::string_view piece) {
    if (!output.write(piece.data(), std::ssize(piece)).flush())
      throw vehicle::InputError(fmt::format("{}: {}", copy.string(), std::strerror(errno)));
  });
}

}  // namespace kestrel::fleet::pooled
