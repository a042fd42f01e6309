#include <fmt/format.h>

#include <thread>

#include "cli/bus_address.hpp"
#include "cli/node_on_can.hpp"
#include "link/acceptor.hpp"
#include "link/launcher.hpp"
#include "os/output.hpp"
#include "store/disk_guard.hpp"
#include "store/launcher_folder.hpp"
#include "vehicle/input_error.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

class NodeCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    Argument bus = bus_argument(address_);
    bus.help += ". With --can, the vehicle file";
    return {
        bus,
        {"NAME", &names_, "The nodes to run here, each in a process of its own; without any, all"},
        {"--can", &interface_, "Run one node in real time on this SocketCAN interface"},
        {"--segment", &segments_, "SEGMENT=INTERFACE,...: with --can, the segments of a gateway"},
        {"--cross-link", &cross_link_, "HOST:PORT: with --can, the broadcast address of the cross-link"},
        {"--dir", &dir_, "Over TCP or with --can, the folder for the disks and logs of this machine's nodes"},
        {"--wait", &wait_s_, "Seconds to keep trying while the bus is not there or cannot be reached"}};
  }

  int run() override {
    os::outlive_output();
    if (interface_) {
      if (names_.size() != 1 || dir_.empty())
        throw vehicle::InputError("use: kestrel node --can INTERFACE VEHICLE NODE --dir DIR");
      return run_on_can({*interface_, dir_, names_[0], segments_, cross_link_},
                        vehicle::load_vehicle(address_));
    }
    if (!segments_.empty()) throw vehicle::InputError("--segment needs --can");
    if (!cross_link_.empty()) throw vehicle::InputError("--cross-link needs --can");
    const bool remote = address_.starts_with(link::kTcpScheme);
    if (!remote && !dir_.empty())
      throw vehicle::InputError("--dir is for TCP: here the disks are in the run's folder");
    link::Attachment attachment{remote ? address_ : std::filesystem::absolute(address_).string(),
                                bus_token()};
    if (!remote) attachment.dir = attachment.bus;
    if (!dir_.empty()) attachment.dir = std::filesystem::absolute(dir_);
    for (bool returning = false;; returning = true) {
      auto [channel, welcome] = reach(attachment, returning);
      const node::Setup& setup = welcome.setup.value();
      const NodeSet computers = computers_of(setup.vehicle);
      const bool keeps_files = computers != 0 || !dir_.empty();
      const record::Lineage lineage = keeps_files ? store::parse_lineage(welcome.text) : record::Lineage();
      const os::FileLock lock = keeps_files ? take_disks(attachment.dir, computers, lineage) : os::FileLock();
      const auto deployment = deploy::deploy(setup.vehicle, setup.protocol);
      store::DiskGuard guard(attachment.dir, lineage);
      link::Launcher launcher(std::move(channel), attachment.for_nodes(welcome.node_key), setup, *deployment,
                              names_);
      launcher.may_start = std::bind_front(&store::DiskGuard::admits, &guard);
      launcher.on_ended = [&](NodeId computer) { guard.vouch_for(computer, true); };
      for_each_node(computers, [&](NodeId computer) { guard.vouch_for(computer, false); });
      if (launcher.serve()) {
        if (!dir_.empty()) store::spare_left_disks(dir_, launcher.elsewhere(), lineage);
        return kExitOk;
      }
      fmt::print(stderr, "kestrel: lost the bus at {}\n", address_);
    }
  }

 private:
  [[nodiscard]] std::pair<link::Channel, link::Welcome> reach(const link::Attachment& attachment,
                                                              bool returning) const {
    const auto deadline = link::WallClock::now() + std::chrono::seconds(wait_s_);
    const std::string stock = store::stock_of(attachment.dir);
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
      try {
        auto [channel, welcome] = link::greet_bus(attachment.bus,
                                                  {.role = link::Role::launcher,
                                                   .token = attachment.token,
                                                   .names = names_,
                                                   .text = stock,
                                                   .wants_setup = true,
                                                   .returning = returning},
                                                  link::kNetworkPatience);
        for (; !welcome.question.empty(); welcome = link::await_welcome(channel))
          channel.send(store::answer_about(attachment.dir, welcome.question));
        return {std::move(channel), std::move(welcome)};
      } catch (const link::LinkError& error) {
        // A token that has worked before is hardly what spoilt the handshake.
        const bool refused =
            typeid(error) == typeid(link::LinkError) || (link::is<link::BadHandshake>(error) && !returning);
        if (refused || link::WallClock::now() >= deadline) {
          throw vehicle::InputError(fmt::format("{}: {}", address_, error.what()));
        }
      }
    }
  }

  [[nodiscard]] os::FileLock take_disks(const std::filesystem::path& folder, NodeSet computers,
                                        const record::Lineage& lineage) const {
    if (folder.empty())
      throw vehicle::InputError("a computer that attaches over TCP needs --dir for its disk");
    os::FileLock lock = dir_.empty() ? os::FileLock() : store::claim_disks(dir_, lineage);
    store::adopt_disks(folder, computers, lineage);
    return lock;
  }

  [[nodiscard]] NodeSet computers_of(const vehicle::Vehicle& vehicle) const {
    NodeSet nodes = names_.empty() ? vehicle.all_nodes() : 0;
    for (const std::string& name : names_) nodes |= only(vehicle.find_node(name).value());
    return nodes & vehicle.computers();
  }

  std::string address_;
  std::optional<std::string> interface_;
  std::vector<std::string> names_;
  std::vector<std::string> segments_;
  std::string cross_link_;
  std::filesystem::path dir_;
  int wait_s_ = 30;
};

const bool kNodeListed =
    list<NodeCommand>("node", "Attach nodes to a running bus, or run one on a real CAN interface",
                      "kestrel node runs/bench imu-a imu-b");

}  // namespace
}  // namespace kestrel::cli
