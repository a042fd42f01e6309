// Finds flips that make some nodes misread a frame past every check, in the run as it is on this build.
// Prints them as JSON, with the frames that then follow, so that a test can aim a second fault too.
// Prints null if the run has no such frame, or no such flips were found.
#include <nlohmann/json.hpp>

#include "../campaign/aims.hpp"

namespace kestrel::campaign {
namespace {

using nlohmann::json;

constexpr int kMostForgeries = 300;
constexpr int kMostRehearsals = 5;

std::vector<record::Attempt> frames_on_bus_a(const Played& run) {
  std::vector<record::Attempt> frames = run.attempts;
  std::erase_if(frames, [](const record::Attempt& one) { return one.bus != 0 || one.start <= Nanos{0}; });
  return frames;
}

// Its stream, or else its kind.
std::string name_of(const record::Attempt& frame, const vehicle::Vehicle& vehicle) {
  return frame.purpose == can::Purpose::data ? vehicle.streams[frame.stream].name : frame.kind.data();
}

// The frame that the readers expect next of that stream. Its sender may have crashed, so it is taken from a
// run without crashes.
std::optional<record::Attempt> next_of(const std::string& stream, sim::Job job,
                                       std::span<const record::Attempt> earlier) {
  const auto is_of_stream = [&](const record::Attempt& one) {
    return one.clean() && name_of(one, job.vehicle) == stream;
  };
  std::erase_if(job.scenario.faults, [](const auto& one) { return one.kind == vehicle::FaultKind::crash; });
  job.scenario.duration *= 10;
  auto passed = std::ranges::count_if(earlier, is_of_stream);
  for (const record::Attempt& one : frames_on_bus_a(Played(job))) {
    if (is_of_stream(one) && passed-- == 0) return one;
  }
  return std::nullopt;
}

json frames_from(Nanos start, const Played& run, const vehicle::Vehicle& vehicle) {
  json frames = json::array();
  for (const record::Attempt& one : frames_on_bus_a(run)) {
    if (one.start < start) continue;
    frames.push_back(
        {{"name", name_of(one, vehicle)}, {"start_ns", one.start.count()}, {"end_ns", one.end.count()}});
  }
  return frames;
}

json aim(const sim::Job& job, const json& wish) {
  const vehicle::Vehicle& vehicle = job.vehicle;
  const std::vector<record::Attempt> frames = frames_on_bus_a(Played(job));
  const auto sent = std::ranges::find_if(frames, [&](const record::Attempt& one) {
    return one.start.count() >= wish.at("from_ms").get<double>() * 1e6 && one.clean() &&
           name_of(one, vehicle) == wish.at("sent").get<std::string>();
  });
  if (sent == frames.end()) return nullptr;
  const auto next = next_of(wish.at("read_as"), job, {frames.begin(), sent});
  if (!next) return nullptr;
  const auto seen_by = wish.at("seen_by").get<std::set<std::string>>();
  NodeSet readers = 0;
  for (NodeId node = 0; node < vehicle.nodes.size(); ++node)
    readers |= seen_by.contains(vehicle.nodes[node].name) ? only(node) : 0;

  const deploy::CoreLayout layout(vehicle);
  vehicle::Random random(wish.at("draw").get<std::uint64_t>());
  for (int forgeries = 0, rehearsals = 0; forgeries < kMostForgeries && rehearsals < kMostRehearsals;
       ++forgeries) {
    const can::AnyFrame read = varied(layout.plan(), next->stream, can::AnyFrame(next->view()), random);
    const auto flips = flips_between(sent->view(), read);
    // Another claim alone leaves the bytes right.
    if (!flips || read.data == can::AnyFrame(next->view()).data) continue;
    ++rehearsals;
    const Played run = misread(job, *sent, *flips, readers);
    // A record does not say whether an FD frame has passed its checks.
    if (vehicle.framing.fd() ? run.misled == 0 : !run.garbled) continue;
    return {{"bits", *flips}, {"frames", frames_from(sent->start, run, vehicle)}};
  }
  return nullptr;
}

}  // namespace
}  // namespace kestrel::campaign

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: aim_misreading VEHICLE SCENARIO WISH");
  kestrel::sim::Job job;
  job.vehicle = kestrel::vehicle::load_vehicle(argv[1]);
  job.scenario = kestrel::vehicle::load_scenario(argv[2], job.vehicle);
  fmt::print("{}\n", kestrel::campaign::aim(job, nlohmann::json::parse(argv[3])).dump());
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
