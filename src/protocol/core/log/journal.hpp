// Group commit, off the deadline path, and the announcement of what each sync made safe.
//
// A sender needs f+1 announcements. While more computers than that are announcing, one that goes missing
// costs nothing. Otherwise each syncs twice as often, so that there is time for its next.
#pragma once

#include "protocol/core/log/census.hpp"

namespace kestrel::protocol::core {

class Journal {
 public:
  Journal(Context& context, const Tip& tip, Transmitter& transmitter, const Census& census)
      : context_(context),
        tip_(tip),
        transmitter_(transmitter),
        census_(census),
        awaited_(awaited_positions(context.plan)) {}

  void start();
  void record_era(Era era);
  void sync_soon();
  void on_timer();
  void on_synced(bool ok);
  void announce();
  void schedule();

  [[nodiscard]] Era synced_era() const { return synced_era_; }
  [[nodiscard]] bool failing() const { return failing_; }

 private:
  // What it has announced of the era before `era`.
  struct LastWords {
    Era era = 0;
    Nanos until = kLongAgo;
    Position end = 0;
    int times = 0;
  };

  [[nodiscard]] bool hurried() const { return context_.now < hurried_until_; }
  void hurry();
  void begin_sync();
  void announce_ended_era(bool soon);

  Context& context_;
  const Tip& tip_;
  Transmitter& transmitter_;
  const Census& census_;
  Position awaited_;
  Nanos next_sync_ = kNever;
  Nanos last_sync_ = kLongAgo;
  Nanos sync_before_last_ = kLongAgo;
  Nanos hurried_until_ = kLongAgo;
  LastWords last_words_;
  Era written_era_ = 0;
  Era syncing_era_ = 0;
  Era synced_era_ = 0;
  bool syncing_ = false;
  bool failing_ = false;
};

}  // namespace kestrel::protocol::core
