#include "branch/tree.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>

#include "verify/disk_log.hpp"

namespace kestrel::branch {
namespace {

std::vector<record::Observer*> with(std::vector<record::Observer*> observers, record::Observer& last) {
  observers.push_back(&last);
  return observers;
}

link::Media blank_media(const vehicle::Vehicle& vehicle) {
  link::Media media(vehicle.nodes.size());
  for_each_node(vehicle.computers(), [&](NodeId node) { media[node] = disk::memory_medium(); });
  return media;
}

// Meanwhile, a process that a program has started and left becomes this one's child.
void adopt_orphans(bool wanted) { ::prctl(PR_SET_CHILD_SUBREAPER, wanted ? 1 : 0); }

}  // namespace

Tree::Tree(sim::Job job, const deploy::Deployment& deployment, const Options& options)
    : job_(std::move(job)),
      setup_(job_.setup()),
      checker_(job_.info()),
      sink_(with(options.observers, checker_)),
      media_(blank_media(job_.vehicle)),
      crew_(setup_, deployment, media_, options.run_folder),
      plant_(job_.vehicle.plant ? std::make_unique<Plant>(setup_, options.run_folder) : nullptr),
      simulation_(job_, setup_, deployment, crew_, sink_,
                  {.visit = {},
                   .disk_of = [this](NodeId node) { return media_[node]; },
                   .plant = plant_.get(),
                   .on_mark = options.on_mark}) {
  if (!options.programs_root.empty()) mirror_.emplace(options.programs_root);
  adopt_orphans(true);
  simulation_.begin();
}

void Tree::grow_until(Nanos parting) { simulation_.advance(parting - Nanos{1} - simulation_.elapsed()); }

std::vector<std::pair<std::string_view, Program*>> Tree::programs() {
  std::vector<std::pair<std::string_view, Program*>> all;
  for (auto& [node, program] : crew_.programs()) all.emplace_back(job_.vehicle.nodes[node].name, &program);
  if (plant_) all.emplace_back(vehicle::kPlantName, &plant_->program());
  return all;
}

bool Tree::has_orphans() {
  std::set<pid_t> own;
  for (const auto& [name, program] : programs()) own.insert(program->pid());
  std::ifstream children(fmt::format("/proc/self/task/{}/children", ::getpid()));
  for (pid_t child = 0; children >> child;) {
    if (!own.contains(child) && ::waitpid(child, nullptr, WNOHANG) == 0) return true;
  }
  return false;
}

std::string Tree::sprout() {
  if (!mirror_) return "";
  if (has_orphans()) return "a program has left another process running";
  adopt_orphans(false);
  try {
    mirror_->put_up();
  } catch (const Uncopyable& obstacle) {
    return obstacle.what();
  }
  const std::string folders = mirror_->moved().string() + '\0' + mirror_->usual().string();
  crew_.ask_for_copies(folders);
  if (plant_) plant_->program().ask_for_copy(folders, false);
  std::string why;
  for (const auto& [name, program] : programs()) {
    const std::string obstacle = program->await_copy();
    if (why.empty() && !obstacle.empty()) why = fmt::format("the program of {} {}", name, obstacle);
  }
  if (!why.empty()) prune();
  return why;
}

void Tree::enter_branch() {
  for (const auto& [name, program] : programs()) program->turn_to_copy();
}

void Tree::prune() {
  if (!mirror_) return;
  for (const auto& [name, program] : programs()) program->drop_copy();
  crew_.take_back_board();
  mirror_->take_down();
  adopt_orphans(true);
}

verify::Verdict Tree::finish(const vehicle::Scenario& scenario) {
  const std::size_t known = std::exchange(job_.scenario, scenario).faults.size();
  simulation_.graft(std::span(scenario.faults).subspan(known));
  sink_.finish(simulation_.finish());
  link::Media disks = media_;
  std::erase(disks, nullptr);
  return checker_.finish(verify::disk_log(disks));
}

}  // namespace kestrel::branch
