// A fault that a node sees for itself. It is recorded in pieces, since the node may not live to see its end.
#pragma once

#include <optional>
#include <utility>

#include "record/events.hpp"

namespace kestrel::flatsat {

class LastingFault {
 public:
  void begin(const record::Fault& fault) {
    if (!open_) open_ = fault;
  }
  // Each of these gives the next piece to record.
  std::optional<record::Fault> go_on(Nanos now) {
    if (!open_ || now < open_->at + kPiece) return std::nullopt;
    open_->until = now;
    const record::Fault piece = *open_;
    open_->at = now;
    return piece;
  }
  std::optional<record::Fault> end(Nanos now) {
    if (open_) open_->until = now;
    return std::exchange(open_, std::nullopt);
  }

 private:
  static constexpr Nanos kPiece = std::chrono::milliseconds(100);

  std::optional<record::Fault> open_;
};

}  // namespace kestrel::flatsat
