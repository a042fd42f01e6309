// What Linux says of a CAN interface, and whether a node can work on it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace kestrel::socketcan {

struct Interface {
  std::string name{};  // as it was asked for, which may be an alternative one
  int index = 0;
  std::string kind{};      // as `ip -details link` shows it: can, vcan or vxcan
  std::string driver{};    // empty unless it is on a device
  bool echoes = false;     // its driver reports each frame as sent, and the kernel does not do so at `write`
  bool is_running = true;  // it has a carrier, which a bus-off takes away
  // Only a real controller has these.
  std::optional<std::uint32_t> bitrate{};
  std::optional<std::uint32_t> restart_ms{};
  std::uint32_t modes = 0;  // CAN_CTRLMODE_*

  [[nodiscard]] bool is_virtual() const { return kind == "vcan"; }
};

// Throws vehicle::InputError unless there is a CAN interface of that name, and it is up.
Interface find_interface(const std::string& name);

// Why no node of a vehicle with that bit rate can work on it, and what to do about that.
std::optional<std::string> unfitness(const Interface& interface, int bitrate);

}  // namespace kestrel::socketcan
