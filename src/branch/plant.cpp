#include "branch/plant.hpp"

#include "link/plant_messages.hpp"
#include "link/plant_process.hpp"

namespace kestrel::branch {

using link::Letter;

namespace {

// An FMU may write where it is unpacked, so each branch needs its own.
std::unique_ptr<fmu::Workspace> workspace_in(const std::filesystem::path& run) {
  create_directories(run);
  return std::make_unique<fmu::Workspace>(run);
}

}  // namespace

Plant::Plant(const node::Setup& setup, const std::filesystem::path& folder)
    : declared_(setup.vehicle.plant.value()),
      workspace_(declared_.fmu ? workspace_in(folder) : nullptr),
      program_(std::string(vehicle::kPlantName),
               workspace_ ? std::vector<std::string>{"/proc/self/exe", link::kFmuCommand, workspace_->path()}
                          : declared_.program,
               link::layout_of_plant(setup.seed), [&] {
                 ::setenv(link::plant_messages::kPlantVariable, std::getenv(link::kTreeVariable), 1);
                 offer_folders_in(folder);
               }) {
  program_.channel().send(encode(link::Welcome{.setup = setup}));
  program_.await_hello();
}

std::span<const double> Plant::advance(Nanos until, std::span<const node::InputChange> changes) {
  Letter{Letter::Kind::step, until.count(), std::as_bytes(changes)}.send(program_.channel());
  Letter letter = Letter::receive(program_.channel(), kPatience);
  if (letter.kind == Letter::Kind::failed_check) {
    fail(Nanos{letter.number}, "assertion", std::string(letter.text()));
    letter = Letter::receive(program_.channel(), kPatience);
  }
  const std::span<const double> values = letter.items<double>();
  if (letter.kind != Letter::Kind::outputs || values.size() != declared_.values.size()) throw link::Closed();
  outputs_.assign(values.begin(), values.end() - static_cast<std::ptrdiff_t>(declared_.inputs));
  resting_.assign(values.begin() + std::ssize(outputs_), values.end());
  return outputs_;
}

void Plant::finish() {
  Letter{Letter::Kind::end}.send(program_.channel());
  program_.await_exit([](const Letter&) {});
}

}  // namespace kestrel::branch
