// Picks each position once from the deliveries of all nodes.
#pragma once

#include <algorithm>

#include "record/observer.hpp"

namespace kestrel::report {

class FirstDeliveries {
 public:
  // The entries that no earlier delivery had.
  std::span<const record::HistoryEntry> in(const record::Delivery& delivery) {
    const record::Position end = delivery.first + delivery.entries.size();
    const record::Position first = std::clamp(next_, delivery.first, end);
    next_ = std::max(next_, end);
    return delivery.entries.subspan(first - delivery.first);
  }

 private:
  record::Position next_ = 0;
};

}  // namespace kestrel::report
