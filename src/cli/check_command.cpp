#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "deploy/deployment.hpp"
#include "junit/gate.hpp"
#include "provenance/provenance.hpp"
#include "record/history_parser.hpp"
#include "record/reader.hpp"
#include "store/disk_marks.hpp"
#include "vehicle/vehicle_file.hpp"
#include "verify/disk_log.hpp"
#include "verify/summary.hpp"

namespace kestrel::cli {
namespace {

class CheckCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {
        {"DIR", &directory_, "The folder of a run"},
        {"--history", &history_, "Check this JSON Lines history in place of the recorded one"},
        {"--vehicle", &vehicle_, "The vehicle file, for a history without a run's folder and its disks"},
        {"--protocol", &protocol_, "The protocol that made that history, if it is one of the published ones"},
        min_judged_argument(gate_.least_judged),
        {"--json", &json_, "Print the verdict in the form of summary.json"}};
  }

  int run() override {
    if (directory_.empty() == vehicle_.empty() || (directory_.empty() && history_.empty())) {
      throw vehicle::InputError("give the folder of a run, or else both --history and --vehicle");
    }
    gate_.validate();
    std::optional<record::Reader> reader;
    if (!directory_.empty()) reader.emplace(directory_);
    record::RunInfo info;
    if (reader) {
      info = reader->info();
    } else {
      info.vehicle = vehicle::load_vehicle(vehicle_);
      info.protocol = protocol_;
      info.provenance = {provenance::version(), {provenance::input("vehicle", vehicle_)}};
      if (protocol_ != deploy::kDefaultProtocol) deploy::deploy(info.vehicle, protocol_);  // refuses a typo
    }

    std::optional<record::Position> retained_earlier;
    if (reader && info.vehicle.hardware.disk_retention && !reader->extent().finished)
      retained_earlier = verify::disk_log(directory_).retained_from;
    verify::Checker checker(info);
    if (history_.empty()) {
      reader->replay(checker);
    } else {
      info.provenance.inputs.push_back(provenance::input("history", history_));
      std::ifstream lines(history_);
      if (!lines || is_directory(history_))
        throw vehicle::InputError(history_.string() + ": cannot read the file");
      const bool killed = reader && !reader->extent().finished;
      // A history does not show how its parts ended.
      for (const record::Part& part : reader ? reader->parts() : std::vector<record::Part>()) {
        checker.on_part({.version = info.provenance.version,
                         .to = part.to,
                         .finished = part.finished,
                         .urgent_deadline = part.urgent_deadline});
      }
      record::parse_history(lines, history_.string(), info.vehicle, checker, !killed);
    }
    verify::RecoveredLog log = reader ? store::gathered_log(directory_, info) : verify::RecoveredLog{};
    log.retained_earlier = retained_earlier;
    const verify::Verdict verdict = checker.finish(log);
    const std::string summary = verify::summary_json(info, verdict);
    std::cout << (json_ ? summary : verify::verdict_text(info, verdict)) << std::flush;
    return !gate_.passes(nlohmann::json::parse(summary)) || verdict.failed() ? kExitBroken : kExitOk;
  }

 private:
  std::filesystem::path directory_;
  std::filesystem::path history_;
  std::filesystem::path vehicle_;
  std::string protocol_{deploy::kDefaultProtocol};
  junit::Gate gate_;
  bool json_ = false;
};

const bool kCheckListed =
    list<CheckCommand>("check", "Check a recorded run against the promises", "kestrel check runs/mission");

}  // namespace
}  // namespace kestrel::cli
