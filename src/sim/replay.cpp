#include "sim/replay.hpp"

#include "provenance/provenance.hpp"

namespace kestrel::sim {
namespace {

constexpr std::string_view kRough =
    "  # inexact: a signal, disk, client or changed file had a part in this run";

bool has_changed(const record::Input& was) {
  std::error_code elsewhere;
  return std::filesystem::is_regular_file(was.file, elsewhere) &&
         provenance::input(was.role, was.file).sha256 != was.sha256;
}

}  // namespace

Replay::Replay(const Job& job, const RunOptions& options)
    : job_(job), options_(options), rough_(options.make_guest != nullptr) {}

void Replay::follow(const record::Reader& earlier, const vehicle::Vehicle& vehicle) {
  earlier_ = earlier.info().replay_command;
  rough_ |= earlier_.ends_with(kRough) || !earlier.extent().finished || earlier.info().vehicle != vehicle;
  const record::Provenance& was = earlier.info().provenance;
  rough_ |= was.version != provenance::version() || std::ranges::any_of(was.inputs, has_changed);
  if (earlier_.ends_with(kRough)) earlier_.resize(earlier_.size() - kRough.size());
}

std::string Replay::command(Nanos duration, std::span<const Intrusion> intrusions) const {
  if (!options_.command_for) return {};
  Job job = job_;
  job.scenario.duration = duration;
  job.injections.clear();
  bool rough = rough_;
  for (const Intrusion& one : intrusions) {
    job.injections.push_back(one.fault);
    rough |= one.mishap_in_life.has_value();
  }
  std::string text = options_.command_for(job);
  if (!earlier_.empty()) text = earlier_ + "; " + text + " --resume";
  return rough ? text.append(kRough) : text;
}

}  // namespace kestrel::sim
