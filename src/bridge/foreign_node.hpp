// The one extra node through which all outside clients send, and its guardian. Like the vehicle's nodes, it
// has a controller on each bus or, where the protocol joins them, one that drives both.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "bridge/send_queue.hpp"
#include "deploy/deployment.hpp"
#include "record/events.hpp"
#include "wire/wire.hpp"

namespace kestrel::bridge {

// Identifiers from here on lose to every frame of the default protocol.
inline constexpr std::uint32_t kFirstBackgroundId = 0x7E0;

class ForeignNode {
 public:
  ForeignNode(const vehicle::Vehicle& vehicle, const deploy::Deployment& deployment);

  // Why this frame must not be sent, if so.
  [[nodiscard]] std::optional<std::string_view> objection(can::FrameView frame) const;
  void queue(BusId bus, can::FrameView frame, ClientId client);
  // Returns the frames that it has given up on, because their bus held them up or no node got them.
  std::vector<Parcel> feed(wire::Wire& wire, Nanos now);
  // Call for every attempt. Returns the client whose frame it was.
  std::optional<ClientId> witness(const record::Attempt& attempt);

  [[nodiscard]] bool has_room(BusId bus, ClientId client) const {
    return lanes_.at(lane_of(bus)).queue.has_room(client);
  }
  [[nodiscard]] std::size_t unsent() const;

 private:
  struct Lane {
    SendQueue queue;
    std::optional<Parcel> loaded;  // in the mailbox, or on the wire
    bool aborted = false;
    bool witnessed = false;  // the attempt that emptied the mailbox is over
    bool lost = false;       // it has left the mailbox, and no node has it
    // Waiting for a client's earlier frames ages no frame: it chose that rate.
    Nanos worked_at{};  // the end of the last stretch in which a bus of this lane worked
    Nanos served_at{};  // when one of its frames last got through
  };
  // A bus's attempts in the current stretch.
  struct Tally {
    int through = 0;
    int failed = 0;
    bool own_through = false;
    bool own_failed = false;

    // Noise lets the odd frame through, and a cut may leave only this node unheard.
    [[nodiscard]] bool works() const { return through > failed && (own_through || !own_failed); }
  };

  [[nodiscard]] BusId lane_of(BusId bus) const { return deployment_.joins_buses() ? 0 : bus; }
  void feed(wire::Wire& wire, BusId bus, std::vector<Parcel>& expired);
  void switch_on(wire::Wire& wire) const;

  const deploy::Deployment& deployment_;
  NodeId node_;
  Nanos bit_time_;
  can::Framing framing_;
  Nanos now_{};
  Nanos stretch_from_{};
  std::array<Tally, kBusCount> tallies_;
  std::array<Lane, kBusCount> lanes_;
};

}  // namespace kestrel::bridge
