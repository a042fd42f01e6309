// What a computer sends from its disk on one bus. It has two parcels under way at most:
//
//   ahead of slow data   a member's gap, its inventory, and entries whose senders are waiting for a copy
//   behind all data      other fetches, and then the refill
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
  void send_inventory(Position limit) { inventory_below_ = limit; }
  // Begins whatever is due.
  void serve();

  [[nodiscard]] bool sending() const { return ahead_.busy() || behind_.busy(); }
  [[nodiscard]] bool idle() const { return !sending() && waiting_.empty() && !inventory_below_; }

 private:
  struct Waiting {
    Request request;
    bool prompt = false;
  };

  bool answer(bool prompt);
  void send_next_inventory();
  void copy(const Stretch& stretch);

  Context& context_;
  const Lines& lines_;
  Census& census_;
  Reader& reader_;
  ParcelSender ahead_;
  ParcelSender behind_;
  List<Waiting> waiting_;  // one for each client
  std::optional<Position> inventory_below_;
  BusId bus_;
};

}  // namespace kestrel::protocol::core
