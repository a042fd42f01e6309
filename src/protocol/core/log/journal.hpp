// Group commit, off the deadline path, and the announcement of what it has made safe.
//
// A disk may fail at any moment, so no entry waits for more than two syncs' time for its own to begin. That
// costs the bus nothing: only about one sync in a period is *announced*. A sender needs f+1 announcements, so
// they come more often as disks run short.
#pragma once

#include "protocol/core/log/census.hpp"
#include "protocol/core/policy/thrift.hpp"

namespace kestrel::protocol::core {

class Journal {
 public:
  Journal(Context& context, const Tip& tip, const Thrift& thrift, Transmitter& transmitter,
          const Census& census)
      : context_(context),
        tip_(tip),
        thrift_(thrift),
        transmitter_(transmitter),
        census_(census),
        awaited_(awaited_positions(context.plan)) {}

  void start();
  void record_era(Era era);
  // Such a sync is announced.
  void sync_now();
  void sync_soon();
  void on_timer();
  void on_synced(bool ok);
  void schedule();

  [[nodiscard]] Era synced_era() const { return synced_era_; }
  [[nodiscard]] bool failing() const { return failures_ > 0; }

 private:
  // What it has announced of the era before `era`.
  struct LastWords {
    Era era = 0;
    Nanos until = kLongAgo;
    Position end = 0;
    int times = 0;
  };

  [[nodiscard]] bool hurried() const { return context_.now < hurried_until_; }
  [[nodiscard]] Nanos pace() const;
  [[nodiscard]] Nanos next_sync() const;
  void begin_sync();
  void announce();
  void announce_ended_era(bool soon);

  Context& context_;
  const Tip& tip_;
  const Thrift& thrift_;
  Transmitter& transmitter_;
  const Census& census_;
  Position awaited_;
  Nanos last_sync_ = kLongAgo;
  Nanos last_announced_ = kLongAgo;  // when that sync began
  Nanos next_announced_ = kNever;
  Nanos hurried_until_ = kLongAgo;
  LastWords last_words_;
  Era written_era_ = 0;
  Era syncing_era_ = 0;
  Era synced_era_ = 0;
  int failures_ = 0;                            // in a row
  BusId last_bus_ = context_.seat % kBusCount;  // of an announcement in a thrift
  bool syncing_ = false;
};

}  // namespace kestrel::protocol::core
