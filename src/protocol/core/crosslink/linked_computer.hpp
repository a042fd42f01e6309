// The stack of a computer that has a cross-link. It copies entries that are on a disk already, and so have
// been agreed. That needs no group and no bus, and nothing else waits for it.
//
// Each computer broadcasts maps of its disk, wants what it lacks, and keeps whatever chunks pass. The refill
// on the buses goes on as ever, but is told what the maps show. It leaves a disk alone only while that disk's
// own maps keep saying that the link serves it. So it takes over by itself if the link fails or is too slow.
#pragma once

#include "protocol/core/computer.hpp"
#include "protocol/core/crosslink/courier.hpp"
#include "protocol/core/crosslink/puller.hpp"
#include "protocol/core/crosslink/supplier.hpp"

namespace kestrel::protocol::core {

class LinkedComputer : public Computer, public LinkEnd, ComputerDuties::Link {
 public:
  LinkedComputer(const Plan& plan, NodeId self, Ports ports, Arena& arena)
      : Computer(plan, self, ports, arena),
        port_(plan, arena),
        atlas_(plan, arena),
        courier_(context_, timing_, port_, follower_.transmitter, member_.fetcher, arena) {
    duties_.attach(*this);
  }

  void connect(CrossLink& link, std::int64_t bits_a_second) final;
  void on_datagram(Nanos now, ByteSpan datagram) final;
  void on_link_timer(Nanos now) final;
  void on_synced(Nanos now, bool ok) override;
  Sleep act(Nanos now, bool callbacks) override;

 protected:
  ~LinkedComputer() = default;

 private:
  // Its last map, or this computer's own.
  struct Peer {
    Nanos mapped_at = kLongAgo;
    Nanos served_until = kLongAgo;
    SeatSet hears = 0;
    bool eager = false;
  };

  void before_duties() final;
  void take_asks() final;
  void poll_link();
  void on_map(const DatagramHead& head, ByteSpan map);
  void on_chunk(const DatagramHead& head, ByteSpan chunk);
  // Each returns when to call again.
  Nanos poll_maps();
  Nanos relieve_buses();
  Nanos flush_chunks();
  void send_map(const Puller::Want& want);

  [[nodiscard]] SeatSet heard() const;
  [[nodiscard]] Range backlog() const;
  [[nodiscard]] bool is_eager() const {
    return !archivist_.journal.failing() && (!follower_.is_member() || puller_.lacks());
  }

  Context& context_ = follower_.context;
  Archivist& archivist_ = duties_.archivist();
  LinkTiming timing_;
  DatagramPort port_;
  Atlas atlas_;
  Puller puller_{context_, timing_, atlas_};
  Supplier supplier_{context_, timing_, port_};
  Courier courier_;
  std::array<Peer, kMaxComputers> peers_{};  // by seat
  Nanos first_map_at_ = kNever;
  Nanos flushed_at_ = kLongAgo;
  Position unflushed_end_ = 0;  // of the chunks since then
  bool owes_map_ = true;
  bool was_trusted_ = false;
  bool was_member_ = false;
};

}  // namespace kestrel::protocol::core
