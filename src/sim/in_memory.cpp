#include "sim/in_memory.hpp"

#include "verify/disk_log.hpp"

namespace kestrel::sim {

verify::Verdict run_in_memory(const Job& job, Extras extras) {
  const node::Setup setup = job.setup();
  const auto deployed =
      extras.deployment != nullptr ? nullptr : deploy::deploy(setup.vehicle, setup.protocol);
  const deploy::Deployment& plain = deployed ? *deployed : *extras.deployment;
  const auto checked = extras.invariants ? plain.with_invariants(setup.vehicle) : nullptr;
  const deploy::Deployment& deployment = checked ? *checked : plain;

  verify::Checker checker(job.info());
  extras.observers.push_back(&checker);
  record::Sequencer sink(extras.observers);
  link::Media media(setup.vehicle.nodes.size());
  for_each_node(setup.vehicle.computers(), [&](NodeId node) { media[node] = disk::memory_medium(); });
  extras.attendant.disk_of = [&](NodeId node) { return media[node]; };
  link::LocalCrew crew(setup, deployment, media, extras.make_application);
  sink.finish(Simulation(job, setup, deployment, crew, sink, extras.attendant).run());
  std::erase(media, nullptr);
  return checker.finish(verify::disk_log(media));
}

}  // namespace kestrel::sim
