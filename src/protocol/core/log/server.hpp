// What a computer sends from its disk on one bus. It has one parcel under way in each lane:
//
//   ahead of slow data   a member's gap, its newest holes, and entries whose senders are waiting for a copy
//   behind all data      other fetches, and its older holes
//   last                 the refill, which another computer's may keep waiting for long
#pragma once

#include "protocol/core/log/reader.hpp"

namespace kestrel::protocol::core {

inline constexpr std::size_t kLanes = 3;
constexpr std::size_t lane_of(Kind kind) { return kind == Kind::recent ? 0 : kind == Kind::fetched ? 1 : 2; }

class Server {
 public:
  Server(Context& context, const Lines& lines, Transmitter& transmitter, Census& census, Reader& reader,
         Arena& arena, BusId bus);

  void on_request(const Request& request, bool prompt);
  // Returns whether that ended a parcel.
  bool on_sent(const Header& header, const can::Frame& frame);
  // Only a `pressing` one goes ahead of slow data.
  void send_inventory(Position limit, bool pressing, const Inventory::Digests& digests) {
    (pressing ? newest_below_ : older_below_) = limit;
    digests_ = digests;
  }
  // Begins whatever is due.
  void serve();

 private:
  struct Waiting {
    Request request;
    bool prompt = false;
  };

  bool answer(bool prompt);
  void send_newest_holes();
  void send_older_holes();
  void review_refill();
  void copy(const Stretch& stretch);
  [[nodiscard]] ParcelSender& sender_of(Kind kind) { return senders_[lane_of(kind)]; }

  Context& context_;
  const Lines& lines_;
  Census& census_;
  Reader& reader_;
  std::array<ParcelSender, kLanes> senders_;
  List<Waiting> waiting_;  // one for each client
  // Where each part of an inventory that is still to be sent ends.
  std::optional<Position> newest_below_;
  std::optional<Position> older_below_;
  std::optional<Position> older_start_;        // once the rest is over
  std::optional<Inventory::Digests> digests_;  // until the first part has gone
  Nanos older_rests_until_ = kLongAgo;
  BusId bus_;
  bool mends_ = false;  // the page under way has awaited entries
};

}  // namespace kestrel::protocol::core
