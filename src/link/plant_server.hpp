// What a plant's process does, be it a user's program or an FMU.
#pragma once

#include "link/messages.hpp"
#include "link/stamp.hpp"
#include "node/plant_model.hpp"

namespace kestrel::link {

// Throws LinkError unless a bus started this process.
Channel channel_to_bus();
node::Setup await_setup(Channel& channel);
// Until the run is over.
void serve_steps(Channel& channel, const node::Setup& setup, Stamper& stamper, node::Plant& plant,
                 std::vector<double> resting);

}  // namespace kestrel::link
