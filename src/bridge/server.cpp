#include "bridge/server.hpp"

#include <fmt/format.h>
#include <linux/can/error.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <list>

#include "bridge/connection.hpp"
#include "bridge/foreign_node.hpp"
#include "link/address.hpp"
#include "os/socket_users.hpp"
#include "trace/sighting.hpp"
#include "wire/notation.hpp"

namespace kestrel::bridge {
namespace {

// Further connections wait in the kernel's queue.
constexpr std::size_t kMostClients = 256;
// Of each kind of loss.
constexpr std::uint64_t kMostShown = 20;

struct Client {
  Connection connection;
  ClientId id = 0;
  std::optional<BusId> bus{};
  std::optional<SegmentId> segment{};
  bool raw = false;
  bool overflowed = false;
  std::uint64_t frames = 0;  // that it has sent

  [[nodiscard]] bool has_opened() const { return bus || segment; }
};

template <class... Values>
void tell_user(fmt::format_string<Values...> format, Values&&... values) {
  fmt::print(stderr, "kestrel: socketcand: {}\n", fmt::format(format, std::forward<Values>(values)...));
}

class Server {
 public:
  Server(const sim::Job& job, const Options& options)
      : options_(options),
        vehicle_(job.vehicle),
        deployment_(deploy::deploy(job.vehicle, job.protocol)),
        node_(job.vehicle, *deployment_),
        listener_(link::listen_tcp(fmt::format("127.0.0.1:{}", options.port))) {
    tell_user("listening on {}", link::bound_address(listener_));
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  void visit(sim::Simulation& simulation) {
    simulation_ = &simulation;
    now_ = simulation.vehicle_time();
    admit_clients();
    for (Client& client : clients_) {
      // TCP holds back the frames of one that is not read.
      if (has_room(client)) read_requests(client);
      client.connection.flush();
      if (client.connection.ended() && client.connection.cut_short() && client.frames > 0)
        report_reset(client);
    }
    clients_.remove_if([](const Client& client) { return client.connection.ended(); });
    for (const Parcel& parcel : node_.feed(simulation.engine().wire(), now_)) report_expiry(parcel);
  }

  void show(const record::Attempt& attempt) {
    const std::optional<ClientId> origin = node_.witness(attempt);
    if (clients_.empty()) return;
    // socketcand has no form for a remote frame that python-can reads, and does not echo to the sender.
    if (const auto seen = trace::frame_of(attempt, vehicle_); seen && !seen->frame.remote) {
      broadcast(attempt.bus, {}, frame_message(seen->frame, seen->at), origin);
    }
    if (const auto error = trace::error_of(attempt, vehicle_); error && options_.forward_errors) {
      broadcast(attempt.bus, {}, error_message(error->frame.error_class, error->at), {});
    }
  }

  void show_segment(const record::SegmentLine& line, segment::Outsider from) {
    if (line.kind == record::SegmentLine::Kind::frame && !line.frame.remote)
      broadcast({}, line.segment, frame_message(line.frame, line.at), from);
    if (line.kind == record::SegmentLine::Kind::error && options_.forward_errors)
      broadcast({}, line.segment, error_message(CAN_ERR_PROT | CAN_ERR_BUSERROR, line.at), {});
  }

  void finish() {
    for (Client& client : clients_) client.connection.flush();
    if (refusals_ > kMostShown) tell_user("{} requests were refused in all", refusals_);
    if (expiries_ > kMostShown) tell_user("{} frames were dropped in all", expiries_);
    if (resets_ > kMostShown) tell_user("{} clients may have lost frames by closing", resets_);
    for (SegmentId id = 0; simulation_ != nullptr && id < vehicle_.segments.size(); ++id) {
      if (const std::uint64_t count = simulation_->segment(id).displaced(); count != 0)
        tell_user("{} frames for {} were dropped, since their devices could not send", count,
                  vehicle_.segments[id].name);
    }
    if (node_.unsent() > 0) tell_user("the run ended with at least {} frames unsent", node_.unsent());
  }

 private:
  [[nodiscard]] bool has_room(const Client& client) const {
    if (client.segment) return simulation_->segment(*client.segment).has_room(simulation_->engine().now());
    return !client.bus || node_.has_room(*client.bus, client.id);
  }

  void admit_clients() {
    while (clients_.size() < kMostClients) {
      link::Fd socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!socket) return;
      if (const std::optional<uid_t> user = os::user_of_peer(socket.get());
          user != ::geteuid() && user != uid_t{0}) {
        if (++refusals_ <= kMostShown)
          tell_user("refused a client: {}",
                    user ? "it is another user's" : "it closed before it was greeted");
        Connection(std::move(socket)).reply("< error the run is another user's >");
        continue;
      }
      clients_.push_back({Connection(std::move(socket)), ++clients_seen_});
      clients_.back().connection.reply("< hi >");
    }
  }

  void read_requests(Client& client) {
    for (const Request& request : client.connection.receive()) {
      if (client.connection.ended()) return;
      std::visit([&](const auto& content) { answer(client, content); }, request);
    }
  }

  void answer(Client& client, const Open& open) {
    if (client.has_opened()) {
      refuse(client, "a request", "a bus is open already");
      return;
    }
    client.bus = open.bus;
    client.segment = vehicle_.find_segment(open.other);
    client.connection.reply(client.has_opened() ? "< ok >" : "< error could not open bus >");
    if (!client.has_opened()) client.connection.close();
  }

  void answer(Client& client, Bare request) {
    if (request == Bare::echo) {
      client.connection.reply(client.raw ? " < echo >" : "< echo >");
    } else if (!client.has_opened()) {
      refuse(client, "a request", "no bus is open");
    } else {
      client.connection.reply("< ok >");
      if (request == Bare::rawmode && !client.raw) client.connection.fence();
      client.raw = request == Bare::rawmode;
    }
  }

  void answer(Client& client, const Send& send) {
    const can::FrameView frame = send.fd.with(send.frame);
    auto objection = client.bus ? node_.objection(frame) : "no bus is open";
    if (client.segment) objection = simulation_->segment(*client.segment).objection(send.frame);
    if (client.segment && frame.fd()) objection = "a segment carries only classic frames";
    if (!objection && send.may_be_remote && !options_.send_empty)
      objection =
          "python-can writes a remote frame and an empty one alike; --socketcand-empty sends both as data";
    ++client.frames;
    if (objection) {
      refuse(client, wire::format_frame(frame), *objection);
    } else if (client.segment) {
      simulation_->send_on_segment(*client.segment, send.frame, client.id);
    } else {
      node_.queue(*client.bus, frame, client.id);
    }
  }

  void answer(Client& client, const Malformed& malformed) { refuse(client, "a request", malformed.cause); }

  void refuse(Client& client, std::string_view what, std::string_view cause) {
    if (++refusals_ <= kMostShown) tell_user("refused {}: {}", what, cause);
    post_failure(client, cause);
  }

  void report_expiry(const Parcel& parcel) {
    if (++expiries_ <= kMostShown)
      tell_user("dropped {}: {}", wire::format_frame(parcel.frame), parcel.dropped_because);
    const auto client = std::ranges::find(clients_, parcel.client, &Client::id);
    if (client != clients_.end()) post_failure(*client, parcel.dropped_because);
  }

  void report_reset(const Client& client) {
    if (++resets_ > kMostShown) return;
    tell_user(
        "client {} closed while sending: {} frames arrived, and any later ones are lost; wait 0.1 s before "
        "closing",
        client.id, client.frames);
  }

  // In raw mode, python-can from 4.6 raises on an error in words.
  void post_failure(Client& client, std::string_view cause) const {
    client.connection.post(client.raw ? error_message(CAN_ERR_TX_TIMEOUT, now_)
                                      : fmt::format("< error {} >", cause));
  }

  void broadcast(std::optional<BusId> bus, std::optional<SegmentId> segment, std::string_view message,
                 std::optional<ClientId> except) {
    for (Client& client : clients_) {
      if (!client.raw || client.bus != bus || client.segment != segment || client.id == except) continue;
      if (client.connection.post(message) || std::exchange(client.overflowed, true)) continue;
      tell_user("client {} is not reading, and is missing frames", client.id);
    }
  }

  Options options_;
  vehicle::Vehicle vehicle_;
  sim::Simulation* simulation_ = nullptr;
  std::unique_ptr<deploy::Deployment> deployment_;
  ForeignNode node_;
  link::Fd listener_;
  std::list<Client> clients_;
  ClientId clients_seen_ = 0;
  std::uint64_t refusals_ = 0;
  std::uint64_t expiries_ = 0;
  std::uint64_t resets_ = 0;
  Nanos now_{};
};

}  // namespace

sim::Attendant serve(const sim::Job& job, const Options& options) {
  const auto server = std::make_shared<Server>(job, options);
  return {.visit = std::bind_front(&Server::visit, server),
          .tap = std::bind_front(&Server::show, server),
          .finish = std::bind_front(&Server::finish, server),
          .segment_tap = std::bind_front(&Server::show_segment, server)};
}

}  // namespace kestrel::bridge
