#include <fmt/format.h>

#include "campaign/workforce.hpp"
#include "cli/command.hpp"
#include "cli/fleet_on_pool.hpp"
#include "fleet/pooled/control.hpp"
#include "os/output.hpp"
#include "pool/join.hpp"
#include "pool/runner.hpp"
#include "pool/status.hpp"
#include "vehicle/input_error.hpp"
#include "watch/inspection.hpp"

namespace kestrel::cli {
namespace {

using vehicle::InputError;

class PoolCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"ACTION", &action_,
             "join, status, cancel, stop or fetch. KESTREL_POOL lists the servers as HOST:PORT,..., and "
             "KESTREL_TOKEN is the pool's secret",
             kRequired},
            {"JOB", &job_,
             "For cancel: the job's id, or the start of it. For stop and fetch: the fleet's folder"},
            {"--vehicle", &vehicles_, "For fetch: the vehicles, by number or folder name (default: all)"},
            {"--dir", &folder_, "For join: the only folder that this machine writes in"},
            {"--serve", &serve_,
             "For join: HOST:PORT, to be one of the pool's servers too. They also use PORT + 100"},
            {"--cores", &cores_, "For join: how many tasks to run at once (default: one for each core)"},
            {"--json", &json_, "For status: print JSON"}};
  }

  int run() override {
    if (action_ == "runner")
      return pool::serve_worker(
          {{campaign::kPoolKind, campaign::prepare_on_pool}, {kFleetPoolKind, prepare_fleet}});
    if (action_ != "join" && (!folder_.empty() || serve_ || cores_))
      throw InputError("--dir, --serve and --cores are for `kestrel pool join`");
    if (action_ != "status" && json_) throw InputError("--json is for `kestrel pool status`");
    if (action_ != "fetch" && !vehicles_.empty()) throw InputError("--vehicle is for `kestrel pool fetch`");
    if ((action_ == "cancel" || action_ == "stop" || action_ == "fetch") == job_.empty())
      throw InputError(
          "`kestrel pool cancel` takes a job, and `stop` and `fetch` a folder; the others take neither");
    if (action_ == "stop") return fleet::pooled::Control(job_).stop() ? kExitOk : kExitBadInput;
    if (action_ == "fetch") return fetch();
    if (action_ == "join") return join();
    if (action_ == "status") return status();
    if (action_ != "cancel")
      throw InputError(fmt::format("{:?} is not join, status, cancel, stop or fetch", action_));
    fmt::print("Job {} is cancelled.\n", pool::cancel(pool::settings_from_environment(), job_));
    return kExitOk;
  }

 private:
  int join() {
    os::outlive_output();
    if (folder_.empty()) throw InputError("`kestrel pool join` needs --dir");
    pool::JoinOptions options{folder_, cores_.value_or(campaign::core_count()), {}};
    if (options.cores < 0 || options.cores > 1024) throw InputError("--cores must be from 0 to 1024");
    if (options.cores == 0 && !serve_)
      throw InputError("--cores 0 is for a machine that only serves, with --serve");
    if (serve_) options.serve = pool::parse_server(*serve_, "--serve");
    options.inspect = watch::inspect;
    return pool::join(pool::settings_from_environment(), options);
  }

  [[nodiscard]] int fetch() const {
    const bool on_pool = fleet::pooled::is_on_pool(job_);
    const std::uint64_t count =
        on_pool ? fleet::pooled::read_charter(job_).vehicles : fleet::call_roll(job_).size();
    std::set<std::uint64_t> items;
    for (const std::string& word : vehicles_.empty() ? std::vector<std::string>{"all"} : vehicles_) {
      const std::optional<std::uint64_t> named = fleet::item_named(word);
      if (word != "all" && named.value_or(count) >= count)
        throw InputError(fmt::format("--vehicle: the fleet has no vehicle {:?}", word));
      for (std::uint64_t item = named.value_or(0); item <= named.value_or(count - 1); ++item)
        items.insert(item);
    }
    std::optional<fleet::pooled::Control> control;
    if (on_pool) control.emplace(job_);
    int status = kExitOk;
    for (const std::uint64_t item : items) {
      try {
        fmt::print("{}\n",
                   (control ? control->fetch(item) : std::filesystem::path(job_) / fleet::folder_name(item))
                       .string());
      } catch (const InputError& error) {
        fmt::print(stderr, "kestrel: {}\n", error.what());
        status = kExitBadInput;
      }
    }
    if (control) control->close_if_whole();
    return status;
  }

  [[nodiscard]] int status() const {
    const pool::Json survey = pool::survey(pool::settings_from_environment());
    if (json_) {
      fmt::print("{}\n", pool::text_of(survey));
    } else {
      pool::print_survey(survey);
    }
    return survey["trouble"].is_null() ? kExitOk : kExitBadInput;
  }

  std::string action_;
  std::string job_;
  std::vector<std::string> vehicles_;
  std::filesystem::path folder_;
  std::optional<std::string> serve_;
  std::optional<int> cores_;
  bool json_ = false;
};

const bool kPoolListed = list<PoolCommand>(
    "pool", "Join a pool of machines, list its machines and jobs, cancel a job, or stop or fetch a fleet",
    "kestrel pool join --dir pool --serve rig-1:7500");

}  // namespace
}  // namespace kestrel::cli
