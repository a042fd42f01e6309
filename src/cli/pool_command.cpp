#include <fmt/format.h>

#include "campaign/workforce.hpp"
#include "cli/command.hpp"
#include "os/output.hpp"
#include "pool/join.hpp"
#include "pool/runner.hpp"
#include "pool/status.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::cli {
namespace {

using vehicle::InputError;

class PoolCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"ACTION", &action_,
             "join, status or cancel. KESTREL_POOL lists the servers as HOST:PORT,..., and KESTREL_TOKEN is "
             "the pool's secret",
             kRequired},
            {"JOB", &job_, "For cancel: the job's id, or the start of it"},
            {"--dir", &folder_, "For join: the only folder that this machine writes in"},
            {"--serve", &serve_,
             "For join: HOST:PORT, to be one of the pool's servers too. They also use PORT + 100"},
            {"--cores", &cores_, "For join: how many tasks to run at once (default: one for each core)"},
            {"--json", &json_, "For status: print JSON"}};
  }

  int run() override {
    if (action_ == "runner") return pool::serve_worker({{campaign::kPoolKind, campaign::prepare_on_pool}});
    if (action_ != "join" && (!folder_.empty() || serve_ || cores_))
      throw InputError("--dir, --serve and --cores are for `kestrel pool join`");
    if (action_ != "status" && json_) throw InputError("--json is for `kestrel pool status`");
    if ((action_ == "cancel") == job_.empty())
      throw InputError("`kestrel pool cancel` takes a job, and no other action does");
    if (action_ == "join") return join();
    if (action_ == "status") return status();
    if (action_ != "cancel") throw InputError(fmt::format("{:?} is not join, status or cancel", action_));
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
    return pool::join(pool::settings_from_environment(), options);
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
  std::filesystem::path folder_;
  std::optional<std::string> serve_;
  std::optional<int> cores_;
  bool json_ = false;
};

const bool kPoolListed =
    list<PoolCommand>("pool", "Join a pool of machines, list its machines and jobs, or cancel a job",
                      "kestrel pool join --dir pool --serve rig-1:7500");

}  // namespace
}  // namespace kestrel::cli
