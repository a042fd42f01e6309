#include "protocol/canely/outbox.hpp"

namespace kestrel::protocol::canely {

bool Outbox::push(const Item& item) {
  if (size_ == memory_.size()) return false;
  const auto used = memory_.first(++size_);
  const auto place = std::ranges::upper_bound(used.first(size_ - 1), item.lane, {}, &Item::lane);
  std::move_backward(place, used.end() - 1, used.end());
  *place = item;
  changed_ = true;
  return true;
}

std::optional<Outbox::Item> Outbox::confirm(const can::Frame& frame) {
  const auto found = std::ranges::find(items(), frame, &Item::frame);
  if (found == items().end()) return std::nullopt;
  const Item item = *found;
  remove(static_cast<std::size_t>(found - items().begin()));
  return item;
}

void Outbox::remove(std::size_t index) {
  const auto used = memory_.first(size_--);
  if (const std::int8_t mailbox = used[index].mailbox; mailbox != kNoMailbox) {
    occupied_ &= ~(1U << mailbox);
    for (Item& item : used) {
      if (item.displaced_from == mailbox) item.displaced_from = kNoMailbox;
    }
  }
  std::ranges::move(used.subspan(index + 1), used.subspan(index).begin());
  changed_ = true;
}

// An empty mailbox, or else that of the least urgent frame behind the one at `for_index`.
std::int8_t Outbox::free_a_mailbox(std::size_t for_index) {
  if (const int empty = std::countr_one(occupied_); empty < mailboxes_)
    return static_cast<std::int8_t>(empty);
  for (std::size_t i = size_ - 1; i > for_index; --i) {
    Item& item = memory_[i];
    if (item.mailbox == kNoMailbox) continue;
    item.displaced_from = item.mailbox;
    item.mailbox = kNoMailbox;
    return item.displaced_from;
  }
  return kNoMailbox;
}

void Outbox::load_mailboxes() {
  if (!changed_) return;
  changed_ = false;
  for (std::size_t i = 0; i < size_; ++i) {
    Item& item = memory_[i];
    const bool second_in_lane = i > 0 && memory_[i - 1].lane == item.lane;
    if (item.mailbox != kNoMailbox || item.displaced_from != kNoMailbox || second_in_lane) continue;
    item.mailbox = free_a_mailbox(i);
    if (item.mailbox == kNoMailbox) return;
    occupied_ |= 1U << item.mailbox;
    controllers_.load(kBus, item.mailbox, item.frame);
  }
}

void Outbox::reload_after(const can::Event& event) {
  const bool bus_off = event.kind == can::EventKind::state && event.state == can::ErrorState::bus_off;
  if (!bus_off && event.kind != can::EventKind::flushed) return;
  for (const Item& item : items()) {
    if (item.mailbox != kNoMailbox) controllers_.load(kBus, item.mailbox, item.frame);
  }
}

int Outbox::submits_waiting(StreamId stream) const {
  return static_cast<int>(std::ranges::count_if(
      items(), [stream](const Item& item) { return item.serial && item.stream == stream; }));
}

}  // namespace kestrel::protocol::canely
