// The frames that outside clients have for one bus. Each client's keep their order, and clients take turns,
// so one that floods delays only itself.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "can/any_frame.hpp"
#include "can/units.hpp"

namespace kestrel::bridge {

using ClientId = std::uint64_t;

struct Parcel {
  can::AnyFrame frame;
  ClientId client = 0;
  Nanos queued_at{};
  std::string_view dropped_because{};
};

class SendQueue {
 public:
  void push(const Parcel& parcel);
  std::optional<Parcel> pop();
  // Moves those queued before `time` to `expired`.
  void expire(Nanos time, std::vector<Parcel>& expired);

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool has_room(ClientId client) const;

 private:
  std::map<ClientId, std::deque<Parcel>> by_client_;  // none is empty
  ClientId last_served_ = 0;
  std::size_t size_ = 0;
};

}  // namespace kestrel::bridge
