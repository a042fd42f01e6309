#include "flatsat/node.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>

#include <charconv>
#include <cstring>
#include <random>
#include <sstream>

#include "deploy/core_layout.hpp"
#include "deploy/deployment.hpp"
#include "disk/disk_log.hpp"
#include "flatsat/linux_board.hpp"
#include "flatsat/recording_runner.hpp"
#include "node/gateways.hpp"
#include "node/log_options.hpp"
#include "node/state/hosted.hpp"
#include "os/inheritance.hpp"
#include "protocol/core/crosslink/linked_computer.hpp"
#include "protocol/core/on_stock_adapter.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/revision.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::flatsat {
namespace {

namespace core = protocol::core;
using vehicle::InputError;

// vcan hands a frame to each socket on the processor that wrote it, so writers on two give two orders.
void keep_to_first_processor() {
  cpu_set_t allowed;
  os::checked(::sched_getaffinity(0, sizeof allowed, &allowed), "sched_getaffinity");
  for (int processor = CPU_SETSIZE - 1; CPU_COUNT(&allowed) > 1; --processor) CPU_CLR(processor, &allowed);
  os::checked(::sched_setaffinity(0, sizeof allowed, &allowed), "sched_setaffinity");
}

// It is never commissioned, since an empty folder may as well be one whose log was lost.
Disk open_disk(OwnDisk& own, const vehicle::Vehicle& vehicle, NodeId self, LifeRecord& record) {
  if (!vehicle.nodes[self].is_computer()) return {own, nullptr, nullptr};
  const auto medium = own.medium();
  if (record.life() > 1 && disk::is_empty(*medium)) record.note_empty_disk(socketcan::steady_now());
  disk::LogOptions options = node::log_options(vehicle, {});
  options.puts_off_syncs = false;
  options.overlaps_syncs = false;
  return {own, medium, std::make_unique<disk::DiskLog>(medium, options)};
}

void require_segments(const Placement& placement, const socketcan::Interface& cable,
                      const vehicle::Vehicle& vehicle, NodeId self) {
  const socketcan::SegmentInterfaces interfaces =
      socketcan::find_segment_interfaces(vehicle, placement.segments);
  for (SegmentId id = 0; const vehicle::Segment& segment : vehicle.segments) {
    const auto given = interfaces.find(id++);
    const bool serves = segment.station_of(self).has_value();
    if (serves && given == interfaces.end())
      throw InputError(fmt::format("{0} is a gateway of {1}, so give --segment {1}=INTERFACE", placement.node,
                                   segment.name));
    if (given == interfaces.end()) continue;
    if (!serves) throw InputError(fmt::format("{} is no gateway of {}", placement.node, segment.name));
    if (given->second.index == cable.index) throw InputError("a segment needs an interface of its own");
    if (const auto flaw = unfitness(given->second, segment.bitrate)) throw InputError(*flaw);
  }
}

std::optional<LinkSocket> link_of(const Placement& placement, const vehicle::Vehicle& vehicle, NodeId self,
                                  const socketcan::Interface& interface) {
  const bool is_given = !placement.cross_link.empty();
  if (is_given && !vehicle.hardware.has_cross_link())
    throw InputError(fmt::format("--cross-link: {} has no cross_link_mbit_s in [hardware]", vehicle.name));
  if (!vehicle.hardware.has_cross_link() || !vehicle.nodes[self].is_computer()) return std::nullopt;
  return LinkSocket(is_given ? placement.cross_link : LinkSocket::default_address(interface.index),
                    placement.link_key);
}

std::optional<can::Frame> await_frame(socketcan::Socket& socket, Nanos patience, auto is_wanted) {
  for (const Nanos until = socketcan::steady_now() + patience; socketcan::steady_now() < until;) {
    pollfd file{socket.fd(), POLLIN, 0};
    ::poll(&file, 1, 1);
    const std::optional<can::Event> event = socket.read();
    if (event && event->kind == can::EventKind::received && is_wanted(event->frame)) return event->frame;
  }
  return std::nullopt;
}

bool hears_a_group(const socketcan::Interface& interface, const core::Plan& plan) {
  constexpr int kBeats = 4;
  socketcan::Socket socket(interface);
  const auto is_beat = [&](const can::Frame& frame) { return plan.use_of(frame).kind == core::Kind::beat; };
  return await_frame(socket, kBeats * plan.timing.beat, is_beat).has_value();
}

// It waits for computers that were started together with this node, and asks again at their first beat.
bool hears_own_run(const socketcan::Interface& interface, const core::Plan& plan, RunName own) {
  constexpr Nanos kPatience = std::chrono::seconds(1);
  socketcan::Socket socket(interface);
  if (own == kNoRun || !socket.write(RunRoll::question(plan))) return false;
  bool asked_again = false;
  const auto answer = await_frame(socket, kPatience, [&](const can::Frame& frame) {
    if (!asked_again && plan.use_of(frame).kind == core::Kind::beat)
      asked_again = socket.write(RunRoll::question(plan));
    return RunRoll::is_call(plan, frame) && RunRoll::run_in(frame) != kNoRun;
  });
  return answer && may_be_one_run(RunRoll::run_in(*answer), own);
}

// A clock that starts ahead of the group's stands still. So the saved time must be this run's,
// and a guess serves only to found a group.
std::optional<Nanos> battery_offset(const LifeRecord& record, const Disk& disk,
                                    const socketcan::Interface& interface, const core::Plan& plan) {
  if (!disk.log) {
    const bool holds = record.battery_offset() && hears_own_run(interface, plan, record.run());
    return holds ? record.battery_offset() : std::nullopt;
  }
  if (record.battery_offset() && !disk::is_empty(*disk.medium)) return record.battery_offset();
  const std::optional<Nanos> guess =
      record.battery_offset() ? record.battery_offset() : record.guessed_offset();
  return !guess || hears_a_group(interface, plan) ? std::nullopt : guess;
}

// A script may stand between the command and this process, and then nothing else ends it with the command.
void die_with_command(const os::FileLock& lock, const std::stop_token& stop) {
  const char* command = std::getenv("KESTREL_COMMAND");
  int byte = 0;
  if (command != nullptr) std::from_chars(command, command + std::strlen(command), byte);
  for (; byte != 0 && !stop.stop_requested(); std::this_thread::sleep_for(NodeState::kPublishEvery)) {
    if (!lock.holder_of_byte(byte)) ::kill(::getpid(), SIGKILL);
  }
}

template <class Stack>
void fly(const core::Plan& plan, const vehicle::Vehicle& vehicle, const firmware::Boot& boot,
         LinuxBoard& board, node::Application& application, LifeRecord& record, const Disk& disk) {
  struct Whole final : core::OnStockAdapter<Stack> {
    using core::OnStockAdapter<Stack>::OnStockAdapter;
  };
  // The first round only finds out how much memory it takes.
  for (std::vector<std::byte> memory;;) {
    core::Arena arena(memory);
    RecordingRunner runner(boot, vehicle, application, arena, record);
    Whole stack(plan, boot.self,
                {board.controllers(), runner, disk.log.get(), nullptr, boot.entropy, boot.battery_offset,
                 boot.battery_set_at},
                arena);
    record.status = [&] {
      protocol::Status status = stack.status();
      if (board.disk_has_untold_loss()) status.shortfall = at_least_one(status.shortfall);
      if (status.member && disk.own.overheard() != kNoRun) record.note_run(disk.own.overheard());
      return status;
    };
    if (arena.fits()) return runner.run(board, stack, plan);
    memory.resize(arena.used());
  }
}

}  // namespace

void Placement::put_in_environment() const {
  ::setenv("KESTREL_CAN", interface.c_str(), 1);
  ::setenv("KESTREL_DIR", absolute(folder).c_str(), 1);
  ::setenv("KESTREL_NODE", node.c_str(), 1);
  ::setenv("KESTREL_SEGMENTS", fmt::to_string(fmt::join(segments, " ")).c_str(), 1);
  ::setenv("KESTREL_CROSS_LINK", cross_link.c_str(), 1);
  ::setenv("KESTREL_CROSS_LINK_KEY", link_key.c_str(), 1);
  ::setenv("KESTREL_COMMAND", std::to_string(::getpid()).c_str(), 1);
  ::unsetenv("KESTREL_BUS");
}

std::optional<Placement> Placement::from_environment() {
  const char* interface = std::getenv("KESTREL_CAN");
  const char* folder = std::getenv("KESTREL_DIR");
  const char* node = std::getenv("KESTREL_NODE");
  if (interface == nullptr || folder == nullptr || node == nullptr || std::getenv("KESTREL_BUS") != nullptr)
    return std::nullopt;
  Placement placement{interface, folder, node};
  const char* segments = std::getenv("KESTREL_SEGMENTS");
  std::istringstream words(segments != nullptr ? segments : "");
  for (std::string word; words >> word;) placement.segments.push_back(word);
  if (const char* link = std::getenv("KESTREL_CROSS_LINK")) placement.cross_link = link;
  if (const char* key = std::getenv("KESTREL_CROSS_LINK_KEY")) placement.link_key = key;
  return placement;
}

void prepare(Placement& placement, const vehicle::Vehicle& vehicle) {
  const std::optional<NodeId> self = vehicle.find_node(placement.node);
  if (!self || vehicle.nodes[*self].retired)
    throw InputError(fmt::format("{} has no node {:?}", vehicle.name, placement.node));
  if (!vehicle.hardware.is_stock()) {
    throw InputError(fmt::format(
        "{} is planned for gates, which a SocketCAN adapter lacks; set adapter = \"stock\" in [hardware]",
        vehicle.name));
  }
  if (vehicle.hardware.time_source == vehicle::TimeSource::pulse)
    throw InputError("a node on SocketCAN has no pulse line; set time_source = \"bus\" in [hardware]");
  deploy::require_room(vehicle, deploy::kDefaultProtocol);
  const socketcan::Interface interface = socketcan::find_interface(placement.interface);
  if (const auto flaw = unfitness(interface, vehicle.bitrate)) throw InputError(*flaw);
  socketcan::Socket trial(interface);
  require_segments(placement, interface, vehicle, *self);
  const bool is_linked = link_of(placement, vehicle, *self, interface).has_value();
  if (is_linked && placement.cross_link.empty() && !interface.is_virtual())
    std::fputs("kestrel: without --cross-link, the cross-link reaches only this machine\n", stderr);
  const NodeFolder folder(placement.folder, placement.node);
  folder.prepare(vehicle);
  if (is_linked) placement.link_key = LinkSocket::key_from(folder.token());
  const deploy::CoreLayout layout(vehicle::without_retired_load(vehicle));
  IdentityGuard(layout.plan(), vehicle, *self, Identity::Stage::starting).ask_around(trial);
  if (vehicle.nodes[*self].is_computer()) OwnDisk(layout.plan(), *self, placement.folder).ask_around(trial);
}

void run(const Placement& placement, node::Application& application) {
  os::fill_standard_descriptors();
  const NodeFolder folder(placement.folder, placement.node);
  const vehicle::Vehicle vehicle = vehicle::load_vehicle(folder.vehicle_file());
  const NodeId self = vehicle.find_node(placement.node).value();
  const deploy::CoreLayout layout(vehicle::without_retired_load(vehicle));
  const core::Plan& plan = layout.plan();
  const socketcan::Interface interface = socketcan::find_interface(placement.interface);
  if (interface.is_virtual()) keep_to_first_processor();
  ::prctl(PR_SET_TIMERSLACK, 1);

  const os::FileLock lock = folder.lock();
  const std::jthread watcher([&](const std::stop_token& stop) { die_with_command(lock, stop); });
  OwnDisk own(plan, self, placement.folder);
  LifeRecord record(folder, vehicle, self);
  const Disk disk = open_disk(own, vehicle, self, record);
  const StopSignal stop_signal;
  const std::optional<Nanos> offset = battery_offset(record, disk, interface, plan);
  // Last, so that no frames pile up in the socket while the disk is read.
  SegmentSockets segments(socketcan::find_segment_interfaces(vehicle, placement.segments), vehicle, self,
                          record);
  std::optional<LinkSocket> link = link_of(placement, vehicle, self, interface);
  IdentityGuard identity(plan, vehicle, self, Identity::Stage::running);
  LinuxBoard board(interface, vehicle.hardware, plan.timing.beat, disk, identity, segments, record,
                   stop_signal, link ? &*link : nullptr);
  const node::Gateways gateways(vehicle, self, segments, application);
  const auto replicas = vehicle.states.empty()
                            ? nullptr
                            : node::host_replicas(vehicle, self, disk.log.get(), gateways.front(), {});
  std::random_device source;
  const firmware::Boot boot{.now = socketcan::steady_now(),
                            .entropy = std::uniform_int_distribution<std::uint64_t>()(source),
                            .battery_offset = offset,
                            .battery_set_at = offset ? record.last_known_time() - *offset : kNever,
                            .store = disk.log.get(),
                            .life = record.life(),
                            .self = self};
  try {
    const auto fly_it = link ? fly<core::LinkedComputer> : disk.log ? fly<core::Computer> : fly<core::Node>;
    fly_it(plan, vehicle, boot, board, replicas ? *replicas : gateways.front(), record, disk);
  } catch (const InputError&) {
    if (own.is_refused() || identity.is_refused()) record.note_refusal();
    throw;
  }
  record.note_orderly_end();
}

}  // namespace kestrel::flatsat
