#include "sim/replay.hpp"

#include "provenance/provenance.hpp"
#include "vehicle/shell.hpp"

namespace kestrel::sim {
namespace {

constexpr std::string_view kRough =
    "  # inexact: a signal, disk, client or changed file had a part in this run";
constexpr std::string_view kFromFolder = "kestrel replay ";
// The record gets a copy of the whole command each time that it changes.
constexpr std::size_t kLongestCommand = 2000;
constexpr std::size_t kMostFaultsInCommand = 8;

// A pool's worker has none of the files, but only the hashes of this part's.
bool has_changed(const record::Provenance& now, const record::Input& was) {
  const auto same_file = std::ranges::find(now.inputs, was.file, &record::Input::file);
  return (same_file != now.inputs.end() ? *same_file : provenance::input(was.role, was.file)).sha256 !=
         was.sha256;
}

}  // namespace

bool is_exact(std::string_view command) { return !command.ends_with(kRough); }

Replay::Replay(const Job& job, const RunOptions& options)
    : job_(job), options_(options), rough_(options.make_guest != nullptr) {}

void Replay::follow(const record::Reader& earlier, const vehicle::Vehicle& vehicle) {
  earlier_ = earlier.info().replay_command;
  rough_ |= earlier_.ends_with(kRough) || !earlier.extent().finished || earlier.info().vehicle != vehicle;
  const record::Provenance& was = earlier.info().provenance;
  rough_ |= was.version != provenance::version() ||
            std::ranges::any_of(was.inputs, std::bind_front(has_changed, options_.provenance));
  if (earlier_.ends_with(kRough)) earlier_.resize(earlier_.size() - kRough.size());
}

std::string Replay::command(Nanos duration, std::span<const Intrusion> intrusions) const {
  std::string text = from_files(duration, intrusions);
  const std::filesystem::path& folder = options_.home ? options_.home->folder : options_.folder;
  if (text.empty()) text = vehicle::shell_command({"kestrel", "replay", folder, "--out", "replay"});
  const auto is_real = [](const Intrusion& one) { return one.mishap_in_life.has_value(); };
  return rough_ || std::ranges::any_of(intrusions, is_real) ? text.append(kRough) : text;
}

std::string Replay::from_files(Nanos duration, std::span<const Intrusion> intrusions) const {
  constexpr Nanos kLatestInCommand = std::chrono::days(10);  // --inject takes little more
  if (!options_.command_for || needs_journal_ || duration <= Nanos{0} || earlier_.starts_with(kFromFolder) ||
      intrusions.size() > kMostFaultsInCommand ||
      (!intrusions.empty() && intrusions.back().fault.at > kLatestInCommand))
    return {};
  Job job = job_;
  job.scenario.duration = duration;
  job.injections.clear();
  for (const Intrusion& one : intrusions) job.injections.push_back(one.fault);
  std::string text = options_.command_for(job);
  if (!earlier_.empty()) text = earlier_ + "; " + text + " --resume";
  return text.size() <= kLongestCommand ? text : "";
}

bool Replay::may_inject(std::string_view command) {
  const std::size_t last_part = command.rfind("kestrel run ");
  return command.starts_with(kFromFolder) || command.find(" --inject ", last_part) != std::string_view::npos;
}

}  // namespace kestrel::sim
