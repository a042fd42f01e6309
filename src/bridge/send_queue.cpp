#include "bridge/send_queue.hpp"

namespace kestrel::bridge {
namespace {

constexpr std::size_t kMostOfOneClient = 4096;
// Clients that have gone leave their frames behind.
constexpr std::size_t kMostOfAll = 16 * kMostOfOneClient;

}  // namespace

void SendQueue::push(const Parcel& parcel) {
  by_client_[parcel.client].push_back(parcel);
  ++size_;
}

std::optional<Parcel> SendQueue::pop() {
  if (by_client_.empty()) return std::nullopt;
  auto next = by_client_.upper_bound(last_served_);
  if (next == by_client_.end()) next = by_client_.begin();
  const Parcel parcel = next->second.front();
  next->second.pop_front();
  if (next->second.empty()) by_client_.erase(next);
  last_served_ = parcel.client;
  --size_;
  return parcel;
}

void SendQueue::expire(Nanos time, std::vector<Parcel>& expired) {
  for (auto& [client, parcels] : by_client_) {
    for (; !parcels.empty() && parcels.front().queued_at < time; parcels.pop_front(), --size_)
      expired.push_back(parcels.front());
  }
  std::erase_if(by_client_, [](const auto& entry) { return entry.second.empty(); });
}

bool SendQueue::has_room(ClientId client) const {
  const auto own = by_client_.find(client);
  return size_ < kMostOfAll && (own == by_client_.end() || own->second.size() < kMostOfOneClient);
}

}  // namespace kestrel::bridge
