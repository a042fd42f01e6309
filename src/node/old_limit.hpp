// Before 0.8.0 a retention limit dropped last messages too, and no disk says that it has. So below the limit
// that such a release has left, `fetch_latest` cannot tell whether it gives a stream's last message.
#pragma once

#include <optional>
#include <utility>

#include "node/stream_set.hpp"
#include "record/events.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::node {

class OldLimit {
 public:
  OldLimit(const vehicle::Vehicle& vehicle, record::Position limit) : vehicle_(vehicle), limit_(limit) {}

  void on_latest_asked() {
    if (limit_ != 0) newer_.emplace();
  }
  void on_fetched(record::Position position, StreamId stream) {
    if (newer_ && position >= limit_ && stream < vehicle_.streams.size())
      newer_->add(vehicle_.original(stream));
  }
  void on_provisional() { newer_.reset(); }
  // Whether the answer that has just ended has yet to be called provisional.
  [[nodiscard]] bool casts_doubt() {
    const std::optional<StreamSet> newer = std::exchange(newer_, std::nullopt);
    for (StreamId id = 0; newer && id < vehicle_.streams.size(); ++id) {
      const vehicle::Stream& stream = vehicle_.streams[id];
      if (stream.is_declared() && !stream.retired && !newer->has(id)) return true;
    }
    return false;
  }

 private:
  const vehicle::Vehicle& vehicle_;
  record::Position limit_;
  std::optional<StreamSet> newer_;  // those that the answer under way has from the limit on
};

}  // namespace kestrel::node
