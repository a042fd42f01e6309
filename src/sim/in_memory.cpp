#include "sim/in_memory.hpp"

#include "verify/disk_log.hpp"

namespace kestrel::sim {

verify::Verdict run_in_memory(Job job, Extras extras) {
  const node::Setup setup = job.setup();
  const auto deployed =
      extras.deployment != nullptr ? nullptr : deploy::deploy(setup.vehicle, setup.protocol);
  const deploy::Deployment& deployment = deployed ? *deployed : *extras.deployment;
  if (!extras.attendant.on_late_wake)
    extras.attendant.on_late_wake = [](const LateWake& late) { throw late; };

  verify::Checker checker(job.info());
  extras.observers.push_back(&checker);
  record::Sequencer sink(extras.observers);
  for (;; sink.rewind()) {
    link::Media media(setup.vehicle.nodes.size());
    for_each_node(setup.vehicle.computers(), [&](NodeId node) { media[node] = disk::memory_medium(); });
    link::LocalCrew crew(setup, deployment, media, extras.make_application);
    try {
      sink.finish(Simulation(job, setup, deployment, crew, sink, extras.attendant).run());
    } catch (const LateWake& late) {
      job.learn_from(late);
      continue;
    }
    std::erase(media, nullptr);
    return checker.finish(verify::disk_log(media));
  }
}

}  // namespace kestrel::sim
