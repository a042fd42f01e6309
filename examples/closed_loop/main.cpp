// One program for every node of vehicle.toml, and for its plant. Its argument says which part it plays.
#include <cstdio>

#include "body.hpp"
#include "computer.hpp"
#include "hardware.hpp"

int main(int argc, char** argv) {
  const std::string_view part = argc == 2 ? argv[1] : "";
  if (part == "computer") return kestrel::run<closed_loop::Computer>();
  if (part == "forgetful-computer") return kestrel::run<closed_loop::ForgetfulComputer>();
  if (part == "imu") return kestrel::run<closed_loop::Imu>();
  if (part == "thruster") return kestrel::run<closed_loop::Thruster>();
  if (part == "body") return kestrel::run<closed_loop::Body>();
  std::fputs("usage: closed-loop computer|forgetful-computer|imu|thruster|body\n", stderr);
  return 2;
}
