// Every program of the satellite Tern, and its plant. See docs/aiming.md.
#include <cstdio>

#include "computer.hpp"
#include "devices.hpp"

int main(int argc, char** argv) {
  const std::string_view role = argc > 1 ? argv[1] : "";
  if (role == "obc") {
    tern::planted.bug = argc > 2 ? argv[2] : "";
    return kestrel::run<tern::Computer>();
  }
  if (role == "sensor") return kestrel::run<tern::Sensor>();
  if (role == "wheel") return kestrel::run<tern::Wheel>();
  if (role == "radio") return kestrel::run<tern::Radio>();
  if (role == "body") return kestrel::run<tern::Body>();
  std::fputs("usage: tern obc [view|rejoin] | sensor | wheel | radio | body\n", stderr);
  return 2;
}
