#include "record/volumes.hpp"

#include "record/state.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::record {

namespace fs = std::filesystem;

Volumes::Volumes(fs::path directory, const std::optional<Reader>& earlier)
    : directory_(std::move(directory)) {
  if (earlier && !earlier->ends_in_record_file())
    fs::rename(volume_file(directory_.path(), earlier->extent().volume), directory_.path() / kRecordFile);
  newest_.emplace(directory_.path() / kRecordFile, earlier ? earlier->extent().bytes : 0);
  if (!earlier) return;
  outline_ = earlier->outline();
  began_ = std::max(earlier->checkpoint_before(kNever), Nanos{0});
  if (!outline_.gaps.empty()) remove_strays();
}

void Volumes::write(ChunkKind kind, Nanos from, Nanos to, const Columns& columns) {
  outline_.add(kind, to, {reinterpret_cast<const char*>(columns[0].data()), columns[0].size()});
  newest_->write(kind, from, to, columns);
}

void Volumes::begin_next(const Checkpoint& checkpoint, const Keeping& keeping) {
  const fs::path file = directory_.path() / kRecordFile;
  const fs::path draft = directory_.path() / kVolumeFolder / "next.kr";
  const Nanos at = checkpoint.at;
  shelve_newest();
  ++outline_.volume;
  began_ = at;
  const std::vector<Volume> going = choose_what_goes(at, keeping);

  ChunkWriter next(draft, 0, kLaterVolumeVersion);
  next.write(ChunkKind::outline, at, at, {save_state(outline_)});
  next.write(ChunkKind::checkpoint, at, at, {save_state(checkpoint), checkpoint.checker, checkpoint.eras});
  next.flush();
  vehicle::sync_to_disk(directory_.path() / kVolumeFolder);
  next.await_sync();
  newest_->await_sync();

  directory_.require_in_place();
  fs::rename(draft, file);
  vehicle::sync_to_disk(directory_.path());
  directory_.require_in_place();
  newest_.emplace(file, file_size(file));
  for (const Volume volume : going) fs::remove(volume_file(directory_.path(), volume));
}

// It keeps its old name too, so that the folder is never without a record.
void Volumes::shelve_newest() {
  const fs::path shelved = volume_file(directory_.path(), outline_.volume);
  if (fs::create_directory(shelved.parent_path())) vehicle::sync_to_disk(directory_.path());
  fs::remove(shelved);
  std::error_code no_links;
  fs::create_hard_link(fs::canonical(directory_.path() / kRecordFile), shelved, no_links);
  if (!no_links) return;
  fs::copy_file(directory_.path() / kRecordFile, shelved);
  vehicle::sync_to_disk(shelved);
}

std::vector<Volume> Volumes::choose_what_goes(Nanos now, const Keeping& keeping) {
  // A volume that has been damaged or deleted from outside must not stop the run. It goes with the next.
  const auto start_of = [&](Volume volume) -> std::optional<Nanos> {
    if (volume == 0 || volume == outline_.volume) return volume == 0 ? Nanos{0} : began_;
    try {
      const auto header = ChunkReader(volume_file(directory_.path(), volume)).next();
      return header ? std::optional(header->from) : std::nullopt;
    } catch (const vehicle::InputError&) {
      return std::nullopt;
    }
  };
  std::vector<Volume> going;
  if (keeping.span == kNever) return going;
  for (Volume end = outline_.examined + 1; end <= outline_.volume; ++end) {
    const std::optional<Nanos> to = start_of(end);
    if (!to) continue;
    if (*to > now - keeping.span) break;
    const Gap old{std::exchange(outline_.examined, end), end, std::exchange(outline_.examined_to, *to), *to};
    if (keeping.needs(old.from, old.to)) continue;
    outline_.drop(old);
    for (Volume volume = old.first; volume < old.end; ++volume) going.push_back(volume);
  }
  return going;
}

void Volumes::remove_strays() const {
  for (const Volume volume : volumes_in(directory_.path())) {
    const auto dropped_it = [&](const Gap& gap) {
      return !gap.uncopied && gap.first <= volume && volume < gap.end;
    };
    if (std::ranges::any_of(outline_.gaps, dropped_it)) fs::remove(volume_file(directory_.path(), volume));
  }
}

}  // namespace kestrel::record
