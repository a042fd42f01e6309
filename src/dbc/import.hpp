// Makes a vehicle from a DBC message set. docs/files.md states the rules.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dbc/statement.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::dbc {

// What DBC cannot say.
struct ImportOptions {
  std::string name = "imported";
  std::optional<int> bitrate;
  std::optional<int> data_bitrate;      // 0 for classic CAN
  std::optional<Nanos> default_period;  // for messages without a cycle time
  std::string default_sender = "unassigned";
  std::vector<vehicle::MessageClass> classes;  // empty: a ladder of round deadlines
  std::vector<std::string> computers;          // empty: three are added
  // With a name, the file describes a segment of plain devices.
  std::optional<std::string> segment;
  std::vector<std::string> plain;     // its devices; empty: every node that is no computer or gateway
  std::vector<std::string> gateways;  // empty: the first two computers
  std::optional<int> segment_bitrate;
};

struct Import {
  vehicle::Vehicle vehicle;
  std::size_t messages = 0;     // each is a stream or has a left_out remark
  std::vector<Remark> remarks;  // in the order of their lines
};

// Throws InputError, as "SOURCE:LINE: cause" if the text is at fault. A vehicle that overloads its bus gets a
// remark.
Import import_vehicle(std::string_view text, std::string_view source, const ImportOptions& options);

}  // namespace kestrel::dbc
