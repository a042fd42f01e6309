#include "node/misuse.hpp"

#include <fmt/format.h>

namespace kestrel::node {

void throw_misuse(const vehicle::Vehicle& vehicle, NodeId node, Misuse what, StreamId stream,
                  std::size_t size) {
  const auto& streams = vehicle.streams;
  const std::string& name = vehicle.nodes[node].name;
  switch (what) {
    case Misuse::wrong_stream:
      throw std::invalid_argument(
          fmt::format("{} does not send stream {}", name,
                      stream < streams.size() ? streams[stream].name : std::to_string(stream)));
    case Misuse::wrong_size:
      throw std::invalid_argument(fmt::format("stream {} carries {} bytes, not {}", streams[stream].name,
                                              streams[stream].bytes, size));
    case Misuse::ground_stream:
      throw std::invalid_argument(
          fmt::format("stream {} has ground = true, so only a send submits on it", streams[stream].name));
    case Misuse::endless_calls:
      throw std::runtime_error(
          fmt::format("{}: the application keeps submitting from on_refuse, and is refused at once. Retry "
                      "from on_view or a timer",
                      name));
  }
}

}  // namespace kestrel::node
