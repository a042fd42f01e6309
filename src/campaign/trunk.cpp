#include "campaign/trunk.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include "branch/tree.hpp"
#include "shard/working_copy.hpp"
#include "sim/affinity.hpp"
#include "vehicle/scenario_file.hpp"

namespace kestrel::campaign {
namespace {

namespace fs = std::filesystem;

Json receive_json(link::Channel& channel) {
  const link::Message message = channel.receive(link::Channel::kForever).value();
  const auto* text = reinterpret_cast<const char*>(message.data());
  return Json::parse(text, text + message.size());
}

void send_json(link::Channel& channel, const Json& json) {
  channel.send(json.dump(-1, ' ', false, Json::error_handler_t::replace));
}

void serve_branches(link::Channel& channel, const sim::Job& base, const deploy::Deployment& plain,
                    const Around& around, const fs::path& folder) {
  os::checked(::dup2(os::Fd(::open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), STDERR_FILENO), "/dev/null");
  limit_process(patience(base));
  TrialWatch watch(base.vehicle, around);
  branch::Tree::Options options{
      {watch.observers().begin(), watch.observers().end()}, watch.on_mark(), {}, {}};
  std::optional<shard::WorkingCopy> copy;
  os::Fd core;
  if (has_programs(base.vehicle)) {
    options.programs_root = folder / "programs";
    options.run_folder = options.programs_root / "run";
    copy.emplace(options.programs_root / kWorkingFolder, programs_in(base.vehicle),
                 shard::WorkingCopy::Options{.outside_branches = folder});
    allow_programs_their_memory();
    core = sim::claim_core();
  }
  // As in an ordinary run of either sort.
  const auto checked = copy ? nullptr : plain.with_invariants(base.vehicle);
  branch::Tree tree(base, checked ? *checked : plain, options);
  for (;;) {
    const Json request = receive_json(channel);
    const auto finish = [&] {
      const vehicle::Scenario scenario =
          parse_scenario(request.at("scenario").get<std::string>(), base.vehicle);
      const Tally tally = watch.tally(tree.finish(scenario));
      if (copy) copy->require_sufficient();
      if (const std::string outputs = request.at("outputs"); copy && !outputs.empty())
        copy->keep_changes(outputs, std::bind_front(&branch::Tree::trunks_stamp, &tree));
      return Json(tally);
    };
    tree.grow_until(Nanos{request.at("parting").get<std::int64_t>()});
    if (const std::string obstacle = tree.sprout(); !obstacle.empty()) {
      Json reply{{"obstacle", obstacle}};
      try {
        reply["tally"] = finish();
      } catch (const link::LinkError&) {
        reply["tally"] = nullptr;
      }
      return send_json(channel, reply);
    }
    const auto fly_branch = [&] {
      tree.enter_branch();
      if (copy) allow_programs_their_memory();
      return finish();
    };
    const Isolated outcome = isolate(fly_branch, patience(base), 1);
    tree.prune();
    if (copy) copy->require_sufficient();  // or no later branch could tell
    send_json(channel, {{"tally", outcome.result.value_or(nullptr)}});
  }
}

}  // namespace

Trunk::Trunk(const sim::Job& base, const deploy::Deployment& deployment, const Around& around,
             const fs::path& scratch)
    : base_(base), folder_(has_programs(base.vehicle) ? canonical(make_run_folder(scratch)) : "") {
  std::array ends = link::channel_pair();
  channel_.emplace(std::move(ends[0]));
  process_ = os::Child("trunk", [&] {
    channel_.reset();
    serve_branches(ends[1], base, deployment, around, folder_);
    return 0;
  });
}

// It ends its programs as it finds that nothing more will be asked.
Trunk::~Trunk() {
  channel_.reset();
  siginfo_t ended{};
  TEMP_FAILURE_RETRY(::waitid(P_PID, process_.pid(), &ended, WEXITED | WNOWAIT));
  if (!folder_.empty()) remove_run_folder(folder_);
}

Trunk::Result Trunk::fly(const vehicle::Scenario& scenario, Nanos parting, const fs::path& outputs) try {
  send_json(channel_.value(), {{"scenario", to_toml(scenario, base_.vehicle)},
                               {"parting", parting.count()},
                               {"outputs", outputs.empty() ? "" : absolute(outputs).string()}});
  const Json reply = receive_json(channel_.value());
  if (reply.at("tally").is_null()) return {std::nullopt, reply.contains("obstacle")};
  Tally tally = reply["tally"];
  count_as_run(tally, {base_.vehicle, scenario});
  if (reply.contains("obstacle")) tally.replayed[reply["obstacle"]] = 1;
  return {tally, reply.contains("obstacle")};
} catch (const link::LinkError&) {
  return {std::nullopt, true};
}

}  // namespace kestrel::campaign
