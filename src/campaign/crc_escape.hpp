// Corruption that passes CRC-15. Random flips almost never find it, so it is searched for and aimed.
#pragma once

#include "protocol/core/plan.hpp"
#include "sim/simulation.hpp"
#include "vehicle/random.hpp"
#include "wire/escapes.hpp"

namespace kestrel::campaign {

// Adds the flips to the attempt of that bus and time. They come last, so that the draws of the other
// faults stay as they were when the attempt was seen.
void add_flips(vehicle::Scenario& scenario, vehicle::BusChoice bus, Nanos start, std::span<const int> flips,
               NodeSet seen_by);

using Misreading = std::vector<int>;
// The flips that turn one frame into another, if that is as long on the wire.
std::optional<Misreading> flips_between(can::FrameView frame, can::FrameView got);
// Flips that change only the payload, and leave the frame's end where it is.
std::optional<Misreading> three_flips(const can::Frame& frame);
// As many as it takes to pass the check in a data frame's count too. Against a wide frame, three.
std::optional<Misreading> misreading(const protocol::core::Plan& plan, const can::Frame& frame);
// Those that change one bit in that byte of an FD frame, and its CRC to match.
std::optional<Misreading> fd_misreading(can::FrameView frame, int byte);

// An attempt of a rehearsal, and the flips to aim at it.
struct Flipping {
  Nanos start;
  vehicle::BusChoice bus;
  NodeSet senders;
  Misreading flips;
};
// Rehearses the job, and finds the first message in that time that flips can garble. None of `spared` sends
// it.
std::optional<Flipping> find_misreading(const sim::Job& job, Nanos from, Nanos until, NodeSet spared);

// Rehearses the job, and adds two flips that corrupt one of its frames unnoticed at some receivers.
// If none of its frames allows that it tries the next few seeds, and failing those leaves the job alone.
void aim_crc_escape(sim::Job& job, vehicle::Random& random);
// Likewise three or more flips, which garble a message for a minority of the computers while the others get
// it whole.
void aim_misread(sim::Job& job, vehicle::Random& random);

}  // namespace kestrel::campaign
