// A computer's part in the log: it writes and syncs its disk, serves fetches, and refills the others' disks.
#pragma once

#include "protocol/core/log/escrow.hpp"
#include "protocol/core/log/journal.hpp"
#include "protocol/core/log/log.hpp"
#include "protocol/core/log/probation.hpp"
#include "protocol/core/log/server.hpp"

namespace kestrel::protocol::core {

class Keeper {
 public:
  Keeper(Context& context, const Tip& tip, const Lines& lines, const Thrift& thrift, Transmitter& transmitter,
         Log& log, Arena& arena);

  void start();
  // These are as in Log, and go to both.
  void on_ordered(Position first, std::span<const Entry> entries);
  void on_skipped();
  void on_frame(const Header& header, const can::Event& event);
  void on_timer(Timer timer);

  void on_vote(const Learner& learner, const Pool& pool) { escrow_.on_vote(learner, pool); }
  void on_synced(bool ok) { journal_.on_synced(ok); }
  // Writes it if it is the highest yet, and syncs at once.
  void record_era(Era era) { journal_.record_era(era); }

  [[nodiscard]] Era synced_era() const { return journal_.synced_era(); }
  [[nodiscard]] bool failing() const { return journal_.failing(); }
  // When a bus last carried word of this disk.
  [[nodiscard]] Nanos announced() const { return census_.last_heard(context_.seat); }
  // The disk was found with nothing on it, and no era has been recorded since.
  [[nodiscard]] bool blank() const { return context_.ports.store->blank(); }
  // It is sending a refill that is long, or that goes at under half the pace of the streams.
  [[nodiscard]] bool wants_room() const;
  // That refill is long, and has entries left that more than f disks lack.
  [[nodiscard]] bool rescues() const;
  [[nodiscard]] bool on_probation() const { return !probation_.over(); }
  [[nodiscard]] Shortfall shortfall() const { return census_.shortfall(); }

 private:
  // Since no disk lacked anything of this one.
  struct Refill {
    Nanos began{};
    std::uint64_t copied = 0;
    bool is_long = false;  // which it stays to its end
  };

  void on_request(const Header& header, const can::Event& event);
  void on_parcel_frame(const Header& header, const can::Event& event);
  void on_inventory(Seat seat, BusId bus, const Inventory& inventory);
  void on_page(Kind kind, BusId bus, const Page& page);
  void send_inventory_soon();
  [[nodiscard]] Nanos inventory_period() const;
  [[nodiscard]] Nanos next_inventory() const;
  void take_stock();
  void serve();

  Context& context_;
  const Tip& tip_;
  Census census_;
  Journal journal_;
  Probation probation_;
  Escrow escrow_;
  Reader reader_;
  std::array<Server, kBusCount> servers_;
  std::span<ParcelReceiver> receivers_;  // by seat, bus and lane
  Position gap_capacity_;
  std::array<Nanos, kMaxSeats> asked_by_{};  // for its inventory
  NodeSet view_ = 0;
  std::uint64_t declared_missing_ = 0;
  Nanos last_inventory_ = kLongAgo;
  Nanos last_ask_ = kLongAgo;   // that a bus carried for the inventories that it lacks
  Nanos last_page_ = kLongAgo;  // that it lacked
  Refill refill_;
  bool declared_many_ = false;  // more holes than a sender keeps in mind
  bool inventory_wanted_ = false;
  bool repeats_ = false;  // news of a loss goes twice
};

}  // namespace kestrel::protocol::core
