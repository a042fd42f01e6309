// Reads a candump log of one vehicle's buses as the one sequence of frames that its nodes kept.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "can/any_frame.hpp"
#include "can/units.hpp"
#include "trace/bad_lines.hpp"

namespace kestrel::trace {

struct Captured {
  Nanos at{};  // by the capture's clock
  can::AnyFrame frame;
  std::size_t line = 0;
  bool before_error = false;  // an error frame came next
  int errors_before = 0;      // since that interface's last frame
  bool other_clock = false;   // the last frame was the other interface's, and no frame has tied their clocks
};

// A frame counts once however many of the interfaces show it, and not at all if an error made its sender
// repeat it. `interfaces`: those to read, or else all, of which there may be two. A damaged line counts as a
// lost frame, and gets a remark. Throws vehicle::InputError.
void read_capture(const std::filesystem::path& file, const std::vector<std::string>& interfaces,
                  const std::function<void(const Captured&)>& visit, const Remark& remark);

}  // namespace kestrel::trace
