#include <fmt/format.h>

#include "can/any_bits.hpp"
#include "cli/command.hpp"
#include "wire/notation.hpp"

namespace kestrel::cli {
namespace {

class FrameCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"FRAME", &frames_,
             "In cansend notation: 123#0102, 12345678#FF, 123#R or, for CAN FD, 123##10102", kRequired}};
  }

  int run() override {
    std::string lines;  // so that a bad frame prints nothing
    for (const std::string& text : frames_) {
      const can::AnyBits bits = can::encode(wire::parse_any_frame(text));
      for (int i = 0; i < bits.size; ++i) lines += bits.levels[i] ? '1' : '0';
      lines += '\n';
    }
    fmt::print("{}", lines);
    return kExitOk;
  }

 private:
  std::vector<std::string> frames_;
};

const bool kFrameListed = list<FrameCommand>("frame", "Print each frame's bits on the wire; 0 is dominant",
                                             "kestrel frame 123#1122334455667788 12345678#R");

}  // namespace
}  // namespace kestrel::cli
