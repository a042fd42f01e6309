// What a computer sends from its disk on one bus. It has two parcels under way at most:
//
//   ahead of slow data   a member's gap, its newest holes, and entries whose senders are waiting for a copy
//   behind all data      other fetches, its older holes, and then the refill
#pragma once

#include "protocol/core/log/reader.hpp"

namespace kestrel::protocol::core {

class Server {
 public:
  Server(Context& context, const Lines& lines, Transmitter& transmitter, Census& census, Reader& reader,
         Arena& arena, BusId bus);

  void on_request(const Request& request, bool prompt);
  // Returns whether that ended a parcel.
  bool on_sent(const Header& header, const can::Frame& frame);
  // Only a `pressing` one goes ahead of slow data.
  void send_inventory(Position limit, bool pressing) { (pressing ? newest_below_ : older_below_) = limit; }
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
  void copy(const Stretch& stretch);

  Context& context_;
  const Lines& lines_;
  Census& census_;
  Reader& reader_;
  ParcelSender ahead_;
  ParcelSender behind_;
  List<Waiting> waiting_;  // one for each client
  // Where each part of an inventory that is still to be sent ends.
  std::optional<Position> newest_below_;
  std::optional<Position> older_below_;
  std::optional<Position> older_start_;  // once the rest is over
  Nanos older_rests_until_ = kLongAgo;
  BusId bus_;
};

}  // namespace kestrel::protocol::core
