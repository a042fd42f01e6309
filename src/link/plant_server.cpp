#include "link/plant_server.hpp"

#include <fcntl.h>

#include "link/plant_messages.hpp"
#include "link/plant_process.hpp"
#include "link/tree_link.hpp"
#include "os/inheritance.hpp"

namespace kestrel::link {

Channel channel_to_bus() {
  os::fill_standard_descriptors();
  const char* socket = std::getenv(plant_messages::kPlantVariable);
  if (socket == nullptr)
    throw LinkError("this is a plant: name it as the `program` of a vehicle's [plant] and use `kestrel run`");
  Channel channel(Fd(std::stoi(socket)), plant_messages::kLongestRequest);
  ::fcntl(channel.fd(), F_SETFD, FD_CLOEXEC);
  return channel;
}

node::Setup await_setup(Channel& channel) {
  return decode_welcome(channel.receive(Channel::kForever).value()).setup.value();
}

void serve_steps(Channel& channel, const node::Setup& setup, Stamper& stamper, node::Plant& plant,
                 std::vector<double> resting) {
  using namespace plant_messages;
  const vehicle::Plant& declared = setup.vehicle.plant.value();
  node::LocalPlant model(setup.vehicle, setup.seed, plant, std::move(resting));
  model.set_age(setup.age);
  if (is_in_tree()) return serve_in_tree(channel, declared, model);
  model.before_callback = [&](Nanos at) { stamper.move_to(at, 1); };
  std::vector<double> outputs(declared.values.size() - declared.inputs);
  const auto reply = [&](Nanos thrown_at, std::string_view thrown, bool is_final = true) {
    const record::ProgramFailure none{.at = kNever, .node = {}, .cause = {}, .error = {}};
    const record::ProgramFailure& check = model.failures().empty() ? none : model.failures().front();
    const PlantReply head{check.at, thrown_at, static_cast<std::uint32_t>(check.error.size()),
                          is_final ? 1U : 0U};
    std::string bytes;
    append<PlantReply>(bytes, {&head, 1});
    append<double>(bytes, outputs);
    append<double>(bytes, model.resting());
    channel.send(bytes.append(check.error).append(thrown));
  };
  model.on_failed_check = [&] { reply(kNever, {}, false); };
  for (;;) {
    Message request;
    try {
      request = channel.receive(Channel::kForever).value();
    } catch (const Closed&) {
      return;
    }
    const Nanos until = take_items<Nanos>(request, 1)[0];
    const auto changes = take_items<node::InputChange>(request, request.size() / sizeof(node::InputChange));
    try {
      std::ranges::copy(model.advance(until, changes), outputs.begin());
    } catch (const std::exception& error) {
      if (!stamper.ends_as_asked(error))
        reply(model.now() - model.age(), std::string_view(error.what()).substr(0, 4000));
      throw;
    }
    reply(kNever, {});
  }
}

void serve_plant(node::Plant& plant) {
  Channel channel = channel_to_bus();
  channel.send(encode(Hello{.pid = ::getpid()}));
  const node::Setup setup = await_setup(channel);
  Stamper stamper;
  serve_steps(channel, setup, stamper, plant, {});
}

}  // namespace kestrel::link
