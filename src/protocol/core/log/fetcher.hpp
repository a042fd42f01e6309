// What any node reads from the disks: the fate of the messages that were open when it gave up its log, and
// whatever its application asks for.
#pragma once

#include "protocol/core/log/receipts.hpp"
#include "protocol/core/log/walk.hpp"

namespace kestrel::protocol::core {

class Fetcher {
 public:
  Fetcher(Context& context, Transmitter& transmitter, Receipts& receipts)
      : context_(context),
        receipts_(receipts),
        inquiry_(context, transmitter),
        replay_(context, transmitter) {}

  bool fetch(Query query, Range range);
  void on_part(Seat seat, Nanos at);
  void on_page(Seat seat, Page page);
  // `end`: of the confirmed entries. Returns when to call again.
  Nanos poll(SeatSet seats, Position end, bool may_inquire);

  [[nodiscard]] bool fetching() const { return fetching_; }
  [[nodiscard]] bool idle() const {
    return !fetching_ && !inquiry_.active() && receipts_.first_search() == Receipts::kLive;
  }

 private:
  void read_own(Seat seat, Page& page);
  Nanos inquire(SeatSet seats, Position end);

  Context& context_;
  Receipts& receipts_;
  Walk inquiry_;
  Walk replay_;
  Nanos inquire_at_ = kLongAgo;
  bool fetching_ = false;
};

}  // namespace kestrel::protocol::core
