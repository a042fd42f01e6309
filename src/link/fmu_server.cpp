// The process of a plant that is an FMU.
#include <sys/prctl.h>

#include <future>

#include "fmu/archive.hpp"
#include "link/plant_process.hpp"
#include "link/plant_server.hpp"
#include "os/inheritance.hpp"
#include "os/output.hpp"

namespace kestrel::link {

void serve_fmu(const std::filesystem::path& workspace) {
  ::prctl(PR_SET_NAME, std::string(vehicle::kPlantName).c_str());
  os::reset_signals();
  os::unwrap_output();
  Channel channel = channel_to_bus();
  Stamper stamper;
  ::unsetenv(kStampVariable);  // its length varies, and an interpreter in the FMU would copy it
  // Another thread has another heap, so the names of the vehicle's files leave no trace in the FMU's.
  const node::Setup setup = std::async(std::launch::async, [&] {
                              node::Setup given = await_setup(channel);
                              fmu::unpack(given.vehicle.plant.value().program[0], workspace);
                              return given;
                            }).get();
  fmu::Plant plant(setup.vehicle.plant.value(), workspace);
  channel.send(encode(Hello{.pid = ::getpid()}));
  serve_steps(channel, setup, stamper, plant, plant.inputs());
  plant.finish();
  std::fflush(nullptr);
  std::_Exit(0);  // many FMUs crash when their binary is unloaded
}

}  // namespace kestrel::link
