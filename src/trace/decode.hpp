// Turns a capture of the buses into the history that a listening node would have had, with the core's own
// code.
#pragma once

#include <filesystem>

#include "trace/bad_lines.hpp"
#include "vehicle/vehicle.hpp"

namespace kestrel::trace {

class DecodeSink {
 public:
  virtual ~DecodeSink() = default;

  // JSON Lines. They may come up to 140,000 bit times after the calls below.
  virtual void on_lines(std::string_view lines) = 0;
  // Of a gap or a doubt. This tells standard error.
  virtual void on_remark(const std::string& text);
  // The wire showed a sign of faults that may excuse a deadline.
  virtual void on_disturbance(Nanos /*from*/, Nanos /*to*/) {}
  // The capture has messages before the first line or after the last, which could not be decoded.
  virtual void on_undecoded() {}
  // At the end. `share_read`: of its data frames, those that passed while the listener was following a log.
  virtual void on_end(Nanos /*length*/, double /*share_read*/) {}
  // A view has left out a node, so long after its last frame.
  virtual void on_removal(Nanos /*since_heard*/) {}
};

// As the lines give it. No node of the vehicle has this name.
std::string listener_name(const vehicle::Vehicle& vehicle);

// Throws vehicle::InputError, also if nothing could be decoded.
void decode_capture(const vehicle::Vehicle& vehicle, const std::filesystem::path& capture,
                    const std::vector<std::string>& interfaces, DecodeSink& sink);

}  // namespace kestrel::trace
