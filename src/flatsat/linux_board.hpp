// A Linux process as a node's board: a CAN socket for its stock adapter, a folder for its disk, and a signal
// to switch it off. It also records the faults that it can see for itself.
#pragma once

#include <poll.h>

#include "disk/disk_log.hpp"
#include "firmware/linked_board.hpp"
#include "flatsat/identity.hpp"
#include "flatsat/lasting_fault.hpp"
#include "flatsat/life_record.hpp"
#include "flatsat/link_socket.hpp"
#include "flatsat/own_disk.hpp"
#include "flatsat/segment_sockets.hpp"
#include "flatsat/stop_signal.hpp"
#include "socketcan/socket.hpp"

namespace kestrel::flatsat {

struct Disk {
  OwnDisk& own;
  std::shared_ptr<disk::Medium> medium;
  std::unique_ptr<disk::DiskLog> log;  // null unless the node is a computer
};

class LinuxBoard final : public firmware::LinkedBoard, can::Controllers {
 public:
  // To be kept from running for `pause` or more counts as one. `link` is null unless it has a cross-link.
  LinuxBoard(const socketcan::Interface& interface, const vehicle::Hardware& hardware, Nanos pause,
             const Disk& disk, IdentityGuard& identity, SegmentSockets& segments, LifeRecord& record,
             const StopSignal& stop, LinkSocket* link);

  [[nodiscard]] can::Controllers& controllers() override { return *this; }
  firmware::Input wait(Nanos until) override;
  void broadcast(ByteSpan datagram) override { link_->broadcast(disk_.own.run(), datagram); }
  ByteSpan receive() override { return link_->take(); }
  // Looks at the disk. The stack hears of a loss only with its next sync.
  bool disk_has_untold_loss();

 private:
  void load(BusId bus, int mailbox, const can::Frame& frame) override;
  void abort(BusId /*bus*/, int /*mailbox*/) override {}
  // A socket shows only frames that have ended.
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return {last_event_, false}; }

  Nanos read_clock(Nanos heard_at);
  bool link_has_turn(Nanos now, Nanos until);
  void write();
  std::optional<can::Event> read();
  void note(const std::optional<record::Fault>& fault);
  void note_trouble(const can::Event& event, Nanos now);
  // Returns whether the node has been asked to stop.
  bool sleep(Nanos now, Nanos until);

  socketcan::Socket socket_;
  const StopSignal& stop_;
  Nanos jitter_;
  Nanos reaction_;
  Nanos pause_;
  const Disk& disk_;
  IdentityGuard& identity_;
  SegmentSockets& segments_;
  LifeRecord& record_;
  LinkSocket* link_;
  std::vector<pollfd> files_;
  can::Frame handed_;       // last
  bool unwritten_ = false;  // the kernel has yet to take that
  bool busy_ = false;       // it has not slept, and so not looked for a signal
  std::optional<can::Event> next_;
  bool link_had_turn_ = false;  // before that
  LastingFault off_the_bus_;    // until the next event
  LastingFault disk_fails_;
  std::uint32_t told_losses_ = 0;
  Nanos last_event_ = kLongAgo;
  Nanos clock_read_at_ = kNever;
  Nanos due_ = kNever;  // by when it should next read the clock
};

}  // namespace kestrel::flatsat
