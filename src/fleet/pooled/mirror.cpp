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
  std::tie(top_, lock_) = claim_mirror_folder(fleet_);
}

Mirror::~Mirror() {
  std::error_code left;  // until the papers go
  for (const char* suffix : {"", ".lock"}) fs::remove_all(top_.string() + suffix, left);
}

std::unique_ptr<record::Reader> Mirror::await_more() {
  const auto is_off_pool = [&] { return !is_on_pool(fleet_) || control_.is_home(item_); };
  while (settled_.empty()) {
    if (is_off_pool()) {
      auto whole = std::make_unique<record::Reader>(fleet_ / folder_name(item_));
      if (unsettled_.empty() || unsettled_.back().reader->info().lineage != whole->info().lineage)
        return whole;
      settle(kNever);
      break;
    }
    try {
      pool::attempt([&] { look(); });
    } catch (const std::runtime_error&) {
      if (!is_off_pool()) throw;
    }
    if (settled_.empty()) std::this_thread::sleep_for(kPollPeriod);
  }
  return next_settled();
}

// One after the other, since a later one has a gap where --keep has dropped what an earlier one has.
std::unique_ptr<record::Reader> Mirror::next_settled() {
  Snapshot next = std::move(settled_.front());
  settled_.pop_front();
  for (; folders_.front() != next.folder; folders_.pop_front()) fs::remove_all(folders_.front());
  given_ = next.reader->extent();
  return std::move(next.reader);
}

void Mirror::settle(Nanos to) {
  for (; !unsettled_.empty() && unsettled_.front().reader->extent().to <= to; unsettled_.pop_front())
    settled_.push_back(std::move(unsettled_.front()));
}

// The owner flies ahead of its checkpoint, and a replay may undo what befalls it there.
void Mirror::look() {
  settle(control_.settled_time(item_, source_));
  std::optional<Control::Settled> settled = control_.settled_part(item_);
  if (!settled) return;
  settled->folder.patience = {};  // the next look may find another owner
  if (!copy_news(settled->folder) || !record::has_begun(folders_.back() / record::kRecordFile)) return;
  auto latest = std::make_unique<record::Reader>(folders_.back());
  if (!unsettled_.empty() && unsettled_.back().reader->info().lineage != latest->info().lineage)
    unsettled_.clear();
  const std::deque<Snapshot>& newest = unsettled_.empty() ? settled_ : unsettled_;
  const Nanos known = newest.empty() ? given_.to : newest.back().reader->extent().to;
  const bool is_news = latest->extent().finished ? settled->to == kNever : latest->extent().to > known;
  if (is_news) unsettled_.push_back({std::move(latest), folders_.back()});
  // Each holds a file open, and an owner flies on while there is no quorum.
  if (constexpr std::size_t kMost = 32; unsettled_.size() > kMost) unsettled_.erase(unsettled_.end() - 2);
  settle(settled->to);
}

bool Mirror::copy_news(const pool::RemoteFolder& from) {
  const std::string newest(record::kRecordFile);
  const auto read_head = [&] { return pool::read_head(control_.connection(), from, newest, kHeadBytes); };
  const std::string head = read_head();
  if (head.size() < kHeadBytes) return false;
  const bool has_moved = std::exchange(source_, from.path) != from.path;
  const bool is_new =
      std::exchange(head_, "") != head || has_moved;  // copies of a resumed vehicle begin alike
  if (has_moved) folders_.push_back(top_ / pool::unique_name());
  const fs::path& folder = folders_.back();
  fs::create_directories(folder / record::kVolumeFolder);
  if (is_new) fs::remove(folder / newest);
  append(from, newest);
  if (is_new) {
    const pool::Listing files =
        pool::list_files(control_.connection(), from, std::string(record::kVolumeFolder));
    for (const auto& [file, listed] : files) {
      if (listed.bytes != 0 && size_of(folder / file) < listed.bytes) append(from, file);
    }
    // Those that --keep has dropped.
    for (const record::Volume volume : record::volumes_in(folder)) {
      if (volume < given_.volume && !files.contains(record::volume_file({}, volume)))
        fs::remove(record::volume_file(folder, volume));
    }
  }
  if (read_head() != head) return false;
  head_ = head;
  return true;
}

void Mirror::append(const pool::RemoteFolder& from, const std::string& file) const {
  const fs::path copy = folders_.back() / file;
  std::ofstream output(copy, std::ios::binary | std::ios::app);
  pool::read_file(control_.connection(), from, file, size_of(copy), [&](std::string_view piece) {
    if (!output.write(piece.data(), std::ssize(piece)).flush())
      throw vehicle::InputError(fmt::format("{}: {}", copy.string(), std::strerror(errno)));
  });
}

}  // namespace kestrel::fleet::pooled
