// Reads a run's record while it is being written, for `kestrel history --follow`.
#pragma once

#include <set>

#include "fleet/pooled/mirror.hpp"
#include "record/reader.hpp"

namespace kestrel::watch {

class Follower {
 public:
  // Waits for a run that is just starting, here or on a pool. Throws vehicle::InputError if there is none.
  explicit Follower(std::filesystem::path folder);

  // Of the record as it was last seen. It changes with await_more().
  [[nodiscard]] const record::Reader& reader() const { return *reader_; }
  // Passes on the history that is new since the last call. A `scarce` line comes when its stretch has ended.
  void read(record::Observer& observer, record::Selection selection);
  // False once the run has ended or died, and all has been read. Throws vehicle::InputError if another run
  // takes its place.
  bool await_more();
  // Passes on the line of a scarce stretch that has not ended.
  void finish(record::Observer& observer);

 private:
  std::filesystem::path folder_;
  std::unique_ptr<fleet::pooled::Mirror> mirror_;  // if it is on a pool
  std::unique_ptr<record::Reader> reader_;
  record::Extent read_;
  Nanos moved_at_ = kLongAgo;       // the lines before it came from a record on another machine
  std::set<Nanos> open_stretches_;  // by their starts
  std::pair<Nanos, Nanos> last_stretch_{kLongAgo, kLongAgo};  // that was passed on
};

}  // namespace kestrel::watch
