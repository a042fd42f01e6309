// Whole stacks of the core on one channel, where a test decides which frames may go and who hears them.
//
// The simulator's faults are the wire's, and reach some rules only by rare chance. The safety of the order
// assumes nothing about delays or omissions, so here any frame may be held back or hidden from any node.
// Whatever a test does, the bench fails it if a position holds two things, if an era is founded twice, or if
// a message is accepted with too few copies. Its gates answer every muster for every node, running or not.
#pragma once

#include <functional>
#include <map>

#include "../disk/bad_sectors.hpp"
#include "deploy/core_layout.hpp"
#include "deploy/deployment.hpp"
#include "disk/disk_log.hpp"
#include "protocol/core/codec/control.hpp"
#include "protocol/core/codec/decode.hpp"

namespace kestrel::protocol::core {

// Computers from node 0 on, and then a sensor. Stream 0 is the sensor's and urgent, and stream 1 its other.
vehicle::Vehicle bench_vehicle(int computers = 3);

// A frame on its way.
struct Passage {
  NodeId from = 0;
  Kind kind = Kind::foreign;
  can::Frame frame;  // without its veil
  Nanos at{};

  [[nodiscard]] bool is(Format format) const { return format_of(kind, frame) == format; }
  [[nodiscard]] bool is_founding() const { return is(Format::founding); }
  [[nodiscard]] bool is_vouch() const { return kind == Kind::vouch || kind == Kind::beat; }
};

class Bench;

// A node's controller, disk and application.
class Station final : can::Controllers, Listener {
 public:
  Station(Bench& bench, NodeId node);

  // With the bench's plan, unless it is given another.
  void start(const deploy::Deployment* deployment = nullptr);
  void crash();
  // While it is off: a disk as it was commissioned, which is the oldest that there can be, or else a blank
  // one.
  void replace_disk(bool commissioned);
  // While it is off: as if its last era had outgrown so many numbers, which takes days for each.
  void age_disk(Era numbers);
  // After a start at which `reads_fail`.
  void mend_reads() { unreadable_->bad = {}; }
  void submit(StreamId stream);
  void hear(const can::Frame& frame);
  [[nodiscard]] bool running() const { return stack_ != nullptr; }
  [[nodiscard]] Status status() const { return stack_ ? stack_->status() : Status{}; }

  bool syncs_hang = false;
  bool reads_fail = false;  // from its next start on
  disk::DiskFault disk_fault = disk::DiskFault::none;
  std::vector<Entry> messages;  // that were delivered
  int accepts = 0;
  int exclusions = 0;
  int plans_refused = 0;

 private:
  friend class Bench;
  struct Loaded {
    can::Frame frame;
    Nanos ready_at{};
  };

  void load(BusId bus, int mailbox, const can::Frame& frame) override;
  void abort(BusId /*bus*/, int mailbox) override { mailboxes_[mailbox].reset(); }
  [[nodiscard]] can::Activity activity(BusId bus) const override;
  void on_deliver(Position first, std::span<const Entry> entries) override;
  void on_accept(StreamId stream, Serial serial, Position position, bool late) override;
  void on_refuse(StreamId /*stream*/, Serial serial, Refusal /*reason*/) override;
  void on_unknown(StreamId /*stream*/, Serial /*serial*/) override {}
  void on_excluded() override { ++exclusions; }
  void on_bus_health(BusId /*bus*/, bool /*working*/) override {}
  void on_fetched(Position /*position*/, const Entry& /*entry*/) override {}
  void on_fetch_done() override {}
  void on_wrong_plan() override { ++plans_refused; }

  void take(can::EventKind kind, const can::Frame& frame, Nanos started);
  void serve_timers();
  [[nodiscard]] Nanos next_time() const;
  [[nodiscard]] bool has_synced(Position position) const;

  Bench& bench_;
  NodeId node_;
  std::uint64_t life_ = 0;
  std::vector<std::pair<Passage, can::Frame>> attempted_;  // in this life
  std::vector<std::shared_ptr<disk::Medium>> lost_disks_;
  std::shared_ptr<disk::Medium> medium_;
  std::shared_ptr<disk::BadSectors> unreadable_;
  std::unique_ptr<disk::DiskLog> disk_;
  std::shared_ptr<Stack> stack_;
  std::array<std::optional<Loaded>, can::kMaxMailboxes> mailboxes_;
  Nanos sync_ends_ = kNever;
};

class Bench {
 public:
  explicit Bench(int computers = 3, std::uint64_t seed = 1);
  explicit Bench(vehicle::Vehicle vehicle, std::uint64_t seed = 1);
  Bench(const Bench&) = delete;
  Bench& operator=(const Bench&) = delete;
  ~Bench() = default;

  Station& operator[](NodeId node) { return *stations_[node]; }
  Station& sensor() { return *stations_.back(); }
  void start_all();
  void run_for(Nanos span);
  // False if that has not come about within the limit.
  [[nodiscard]] bool run_until(const std::function<bool()>& done,
                               Nanos limit = std::chrono::milliseconds(500));
  // One of that node's last frames comes again, as from a babbler, to all who are not hidden from it.
  void repeat(NodeId node, std::size_t back);
  // Every running node is a member.
  [[nodiscard]] bool gather();
  [[nodiscard]] const Plan& plan() const { return layout_.plan(); }
  [[nodiscard]] Nanos now() const { return now_; }
  // Of the frames that have passed, from that one on.
  [[nodiscard]] std::ptrdiff_t count(const std::function<bool(const Passage&)>& which,
                                     std::size_t from = 0) const;

  // Such a frame waits in its mailbox.
  std::function<bool(const Passage&)> holds = [](const Passage&) { return false; };
  std::function<bool(const Passage&, NodeId listener)> hides = [](const Passage&, NodeId) { return false; };
  std::vector<Passage> passed;
  std::vector<Era> eras;  // as they were founded

 private:
  friend class Station;
  struct Attempt {
    Passage passage;
    can::Frame frame;
    NodeSet senders = 0;
    Nanos ends{};
  };

  void step(Nanos limit);
  void arbitrate();
  void end_attempt();

  vehicle::Vehicle vehicle_;
  deploy::CoreLayout layout_;
  std::unique_ptr<deploy::Deployment> deployment_;
  std::uint64_t seed_;
  std::vector<std::unique_ptr<Station>> stations_;
  Nanos now_ = std::chrono::seconds(1);
  Nanos idle_since_{};
  std::optional<Attempt> attempt_;
  std::map<Era, can::Frame> foundings_;
  std::map<Position, Entry> order_;
  std::map<Serial, bool> was_delivered_;  // or else refused. A message's bytes are its serial number.
  Serial next_serial_ = 0;
};

}  // namespace kestrel::protocol::core
