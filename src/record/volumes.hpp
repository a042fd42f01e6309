// The files of a record that is being written. One rename begins a volume and drops old ones, so that a kill
// or a power loss leaves the record either as it was before or as it is after.
#pragma once

#include "os/held_folder.hpp"
#include "record/reader.hpp"
#include "record/writer.hpp"

namespace kestrel::record {

class Volumes {
 public:
  // Goes on after `earlier`, less a torn tail, or else starts afresh.
  Volumes(std::filesystem::path directory, const std::optional<Reader>& earlier);

  // As for a ChunkWriter.
  void write(ChunkKind kind, Nanos from, Nanos to, const Columns& columns);
  void flush() { newest_->flush(); }
  void await_sync() { newest_->await_sync(); }

  // Of the newest, but not before time 0.
  [[nodiscard]] Nanos began() const { return began_; }
  [[nodiscard]] const std::vector<Gap>& gaps() const { return outline_.gaps; }
  // Call after flush().
  void begin_next(const Checkpoint& checkpoint, const Keeping& keeping);

 private:
  void shelve_newest();
  std::vector<Volume> choose_what_goes(Nanos now, const Keeping& keeping);
  // Those that a kill has left behind.
  void remove_strays() const;

  os::HeldFolder directory_;
  Outline outline_;
  std::optional<ChunkWriter> newest_;
  Nanos began_{};
};

}  // namespace kestrel::record
