// A recorded run in the formats of other CAN tools. Each is written as a stream, in flat memory.
#pragma once

#include <cstdio>

#include "record/reader.hpp"

namespace kestrel::trace {

// The attempts that start within these times, on these buses.
struct Window {
  Nanos from{};
  Nanos to = kNever;
  BusSet buses = kBothBuses;
  std::optional<SegmentId> segment{};  // in place of the main buses. Its one cable is bus 0.

  // A vehicle that has only the bit rates of those buses.
  [[nodiscard]] vehicle::Vehicle rates(const record::Reader& run) const;
  // What to add to the run's time for a timestamp. Only these can tell `decode` the time of a pulse line.
  [[nodiscard]] static Nanos shift(const record::Reader& run);
  [[nodiscard]] std::string_view interface(const record::Reader& run, BusId bus) const;
};

// A log as `candump -L` writes it.
void write_candump(const record::Reader& run, const Window& window, std::FILE* out);
// The same with 8 for any higher length code, which python-can cannot read. Nothing can decode it.
void write_candump8(const record::Reader& run, const Window& window, std::FILE* out);
// LINKTYPE_CAN_SOCKETCAN, one interface a bus.
void write_pcapng(const record::Reader& run, const Window& window, std::FILE* out);
// Each bus's level, bit by bit.
void write_vcd(const record::Reader& run, const Window& window, std::FILE* out);
// The vehicle's streams and signals, as write_delivered gives them.
void write_dbc(const record::Reader& run, const Window& window, std::FILE* out);

}  // namespace kestrel::trace
