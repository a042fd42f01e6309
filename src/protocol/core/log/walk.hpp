// Reads a range of the log from the computers, page by page. It stays with one computer for as long as that
// has the entries and answers, and then tries the next.
#pragma once

#include "protocol/core/bus/parcel.hpp"
#include "protocol/core/log/pages.hpp"

namespace kestrel::protocol::core {

class Walk {
 public:
  Walk(Context& context, Transmitter& transmitter) : context_(context), transmitter_(transmitter) {}

  void begin(Query query, Range range, bool pressing);
  void stop();
  // Any part of any page from that computer.
  void on_part(Seat seat, Nanos at);
  [[nodiscard]] bool awaits(const Page& page) const;
  // The page that it awaited has been read.
  void on_page(Seat seat, const Page& page);
  void skip_to(Position position);
  // `seats`: those that may be asked. Returns when to call again.
  Nanos poll(SeatSet seats);

  [[nodiscard]] bool active() const { return range_.first < range_.end; }
  [[nodiscard]] bool pressing() const { return pressing_; }
  [[nodiscard]] Range range() const { return range_; }
  // If none of them holds its first position: the next that any does.
  [[nodiscard]] std::optional<Position> hole_end(SeatSet seats) const {
    return (seats & ~lacking_) == 0 ? std::optional(least_next_) : std::nullopt;
  }

 private:
  [[nodiscard]] Tag tag() const { return {Kind::ask, static_cast<int>(query_)}; }

  Context& context_;
  Transmitter& transmitter_;
  Query query_ = Query::own;
  Range range_{};
  bool pressing_ = false;
  bool asked_ = false;
  Seat server_ = 0;
  SeatSet lacking_ = 0;
  Position least_next_ = kNoPosition;
  Nanos heard_at_{};
};

// Puts together the pages that pass, from every computer and at both priorities.
class PageReaders {
 public:
  PageReaders(const Plan& plan, Arena& arena);

  std::optional<ByteSpan> on_frame(IdUse use, const can::Frame& frame);

 private:
  std::array<std::optional<ParcelReader>, 2 * kMaxComputers> readers_;
};

}  // namespace kestrel::protocol::core
