// A vehicle whose nodes all run firmware::fly, with the real stacks, on the simulated wire.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "deploy/core_layout.hpp"
#include "disk/disk_log.hpp"
#include "firmware/linked_board.hpp"
#include "node/application.hpp"
#include "wire/wire.hpp"

namespace kestrel::firmware {

class Hangar;

// One life of a node. `fly` does not return between inputs, so it has a thread, which takes turns with the
// test's.
class HostBoard final : LinkedBoard, can::Controllers {
 public:
  HostBoard(Hangar& hangar, NodeId node, std::uint32_t life, node::Application& application);
  HostBoard(const HostBoard&) = delete;
  HostBoard& operator=(const HostBoard&) = delete;
  ~HostBoard();

  void switch_off() { inputs_.push_back({.kind = Input::Kind::switch_off}); }
  void stall_for(Nanos span);
  void deafen_link() { link_is_deaf_ = true; }
  [[nodiscard]] bool has_returned() const { return returned_; }

 private:
  friend class Hangar;
  enum class Side : std::uint8_t { test, board };
  struct PowerLoss {};
  struct Command {
    Nanos at{};
    int mailbox = 0;
    std::optional<can::AnyFrame> frame;
  };

  can::Controllers& controllers() override { return *this; }
  Input wait(Nanos until) override;
  // The link takes no time.
  void broadcast(ByteSpan datagram) override;
  ByteSpan receive() override;
  void load(BusId /*bus*/, int mailbox, const can::Frame& frame) override {
    command(mailbox, can::AnyFrame(frame));
  }
  void load_fd(BusId /*bus*/, int mailbox, can::FrameView frame) override {
    command(mailbox, can::AnyFrame(frame));
  }
  void abort(BusId /*bus*/, int mailbox) override { command(mailbox, std::nullopt); }
  void set_present(bool present) override;
  [[nodiscard]] can::Activity activity(BusId /*bus*/) const override { return line_; }

  void live(std::uint32_t life, node::Application& application);
  void command(int mailbox, const std::optional<can::AnyFrame>& frame);
  void hear(const wire::Report& report);
  // Does what is due, and returns when more will be.
  Nanos serve();
  void pass_to(Side side);
  void await(Side side);
  void take_turn();

  Hangar& hangar_;
  NodeId node_;
  std::optional<disk::DiskLog> disk_;
  std::deque<Input> inputs_;
  std::deque<can::AnyFrame> fd_frames_;  // the inputs point into these
  std::deque<Command> commands_;
  std::deque<disk::Buffer> datagrams_;
  disk::Buffer received_;
  can::Activity line_;
  Nanos until_{};
  Nanos stalled_until_{};
  Nanos sync_ends_ = kNever;
  bool link_is_deaf_ = false;
  bool powered_ = true;
  bool returned_ = false;
  Side turn_ = Side::test;
  std::mutex mutex_;
  std::condition_variable turn_changed_;
  std::jthread thread_;
};

class Hangar {
 public:
  Hangar(vehicle::Vehicle vehicle, std::uint64_t seed);

  // Cuts the power of its last life, if that is still on.
  void start(NodeId node, node::Application& application);
  void cut_power(NodeId node) { boards_[node].reset(); }
  // Of a computer that is off.
  void replace_disk(NodeId node) { media_[node] = disk::memory_medium(); }
  [[nodiscard]] std::shared_ptr<disk::Medium> disk_of(NodeId node) const { return media_[node]; }
  void run_for(Nanos span);
  HostBoard& operator[](NodeId node) { return *boards_[node]; }
  wire::Wire& wire() { return wire_; }

 private:
  friend class HostBoard;

  vehicle::Vehicle vehicle_;
  deploy::CoreLayout layout_;
  std::uint64_t seed_;
  wire::Wire wire_;
  std::vector<std::shared_ptr<disk::Medium>> media_;
  std::vector<std::uint32_t> lives_;
  std::vector<std::unique_ptr<HostBoard>> boards_;
};

}  // namespace kestrel::firmware
