// The cross-link's times. They follow from the plan and the link's rate, so the plan itself has no part of
// it.
#pragma once

#include "protocol/core/plan.hpp"
#include "protocol/cross_link.hpp"

namespace kestrel::protocol::core {

struct LinkTiming {
  LinkTiming() = default;
  LinkTiming(const Plan& plan, std::int64_t bits_a_second) : rate(bits_a_second) {
    constexpr std::size_t kUsualMapBytes = 64;
    const Nanos maps = plan.seats() * datagram_time(kUsualMapBytes, rate);
    chunk = datagram_time(kMaxDatagramBytes, rate);
    answer = 2 * (plan.timing.reaction + kLinkDelay) + maps;
    batch = std::max<std::int64_t>(8 * answer / chunk, 4);  // the link then rests for a ninth of the time
    eager_gap = std::max<Nanos>({plan.timing.policy.eager_maps, 2 * answer, 20 * maps});
    idle_gap = std::max(plan.timing.policy.idle_maps, eager_gap);
    lease = 3 * eager_gap;
    bus_byte = 8 * plan.timing.bit / std::max<int>(plan.framing.ratio, 1);
    if (chunk < std::int64_t{kMaxDatagramBytes} * bus_byte) credit = 2 * answer + (batch + 1) * chunk;
  }

  std::int64_t rate = 1;   // bits a second
  std::int64_t batch = 1;  // chunks that one want is answered with
  Nanos chunk{};           // the longest, on the wire
  Nanos answer{};          // from a map until the answers to it have begun to come
  Nanos eager_gap{};       // from one of a computer's maps to the next, while some computer is eager
  Nanos idle_gap{};        // and otherwise
  Nanos lease{};           // the longest for which a map's word holds
  Nanos bus_byte{};        // no bus carries one in less
  Nanos credit{};          // until a first batch has come and been told of, or 0 if a bus may be quicker
};

}  // namespace kestrel::protocol::core
