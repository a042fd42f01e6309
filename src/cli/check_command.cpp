#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/command.hpp"
#include "cli/outputs.hpp"
#include "deploy/deployment.hpp"
#include "flatsat/folder.hpp"
#include "flatsat/histories.hpp"
#include "flatsat/own_disk.hpp"
#include "junit/gate.hpp"
#include "link/cores.hpp"
#include "provenance/provenance.hpp"
#include "record/history_parser.hpp"
#include "record/reader.hpp"
#include "report/report.hpp"
#include "store/stored_verdict.hpp"
#include "trace/heard_summary.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"
#include "verify/disk_log.hpp"
#include "verify/summary.hpp"

namespace kestrel::cli {
namespace {

class CheckCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {
        {"DIR", &directory_, "The folder of a run or of `node --can` or, with --capture, the vehicle file"},
        {"--capture", &capture_, "Judge this `candump -L` log of a bench, as far as a listener can"},
        {"--interface", &interfaces_,
         "NAME,...: the capture's one or two that are this vehicle's. Default: all"},
        {"--history", &history_,
         "Check this JSON Lines history, or the output of `decode`, in place of the recorded one"},
        {"--vehicle", &vehicle_, "The vehicle file, for a history without a run's folder and its disks"},
        {"--protocol", &protocol_, "The protocol that made that history, if it is one of the published ones"},
        min_judged_argument(gate_.least_judged),
        {"--junit", &junit_, "Also write the verdict to this file as JUnit XML"},
        {"--report", &report_, "Also write the verdict on a capture to this file as an HTML page"},
        {"--json", &json_, "Print the verdict in the form of summary.json"}};
  }

  int run() override {
    if (!junit_.empty()) junit::withdraw(junit_);
    validate();
    std::optional<record::Reader> reader;
    flatsat_ = flatsat::is_folder(directory_);
    if (!directory_.empty() && !flatsat_) reader.emplace(directory_);
    const record::RunInfo info = info_of(reader);
    require_harmless("--junit", junit_, info.provenance.inputs);
    require_harmless("--report", report_, info.provenance.inputs);
    if (!junit_.empty()) junit::prepare(junit_);

    const std::unique_ptr<std::istream> lines = history_.empty() ? nullptr : open_history();
    if (!capture_.empty() || (lines && trace::is_decoded(*lines, info.vehicle)))
      return check_heard(info, lines.get());
    if (!report_.empty())
      throw vehicle::InputError("--report is for a capture; use `kestrel report DIR` for a run");
    if (flatsat_ && !lines) return check_flatsat(info);
    return check_run(info, reader, lines.get());
  }

 private:
  void validate() {
    const bool has_input = !capture_.empty() || !history_.empty();
    if (has_input && vehicle_.empty() && !is_directory(directory_)) std::swap(directory_, vehicle_);
    if (directory_.empty() == vehicle_.empty() || (directory_.empty() && !has_input))
      throw vehicle::InputError(
          "give the folder of a run, or a vehicle file and --capture, or else both --history and --vehicle");
    if (!capture_.empty() && !history_.empty())
      throw vehicle::InputError("give --capture or --history, not both");
    if (capture_.empty() && !interfaces_.empty()) throw vehicle::InputError("--interface needs --capture");
    if (!capture_.empty() && protocol_ != deploy::kDefaultProtocol)
      throw vehicle::InputError("only a capture of the default protocol can be judged");
    gate_.validate();
  }

  [[nodiscard]] record::RunInfo info_of(const std::optional<record::Reader>& reader) const {
    record::RunInfo info;
    if (reader) {
      info = reader->info();
    } else if (flatsat_) {
      info.vehicle = flatsat::vehicle_of(directory_);
      info.protocol = deploy::kDefaultProtocol;
      info.provenance.version = provenance::version();
    } else {
      info.vehicle = vehicle::load_vehicle(vehicle_);
      info.protocol = protocol_;
      info.provenance = {provenance::version(), {provenance::input("vehicle", vehicle_)}};
      if (protocol_ != deploy::kDefaultProtocol) deploy::deploy(info.vehicle, protocol_);  // refuses a typo
    }
    if (!history_.empty()) info.provenance.inputs.push_back(provenance::input("history", history_));
    if (!capture_.empty()) info.provenance.inputs.push_back(provenance::input("capture", capture_));
    return info;
  }

  // Its start is read twice, which a pipe does not allow.
  [[nodiscard]] std::unique_ptr<std::istream> open_history() const {
    auto file = std::make_unique<std::ifstream>(history_);
    if (!*file || is_directory(history_))
      throw vehicle::InputError(history_.string() + ": cannot read the file");
    if (is_regular_file(history_)) return file;
    auto copy = std::make_unique<std::stringstream>();
    *copy << file->rdbuf();
    return copy;
  }

  int check_heard(const record::RunInfo& info, std::istream* decoded) const {
    trace::Hearing hearing(info.vehicle);
    if (decoded != nullptr) {
      hearing.read(*decoded, history_.string());
    } else {
      trace::decode_capture(info.vehicle, capture_, interfaces_, hearing);
    }
    const auto summary = trace::summary_of(hearing.finish(), info.vehicle, info.provenance);
    const std::string json = summary.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
    std::cout << (json_ ? json : trace::text_of_summary(summary)) << std::flush;
    if (!report_.empty()) vehicle::write_text(report_, report::page_of_capture(summary));
    return conclude(json, summary["violations"] != 0, junit::suite_of_capture);
  }

  int check_run(const record::RunInfo& info, std::optional<record::Reader>& reader,
                std::istream* lines) const {
    const auto parse = [&](record::Observer& checker) {
      const bool killed = reader && !reader->extent().finished;
      std::vector<record::Part> parts = reader ? reader->parts() : std::vector<record::Part>();
      for (record::Part& part : parts) part.program_failures.clear();  // which are no part of a history
      record::parse_history(*lines, history_.string(), info.vehicle, checker, !killed, parts);
    };
    if (history_.empty()) return tell(info, store::stored_verdict(directory_, *reader));
    if (reader) return tell(info, store::stored_verdict(directory_, *reader, parse));
    verify::Checker checker(info);
    parse(checker);
    return tell(info, checker.finish({}));
  }

  [[nodiscard]] int check_flatsat(const record::RunInfo& info) const {
    verify::RecoveredLog log;
    if (flatsat::lacks_disks(directory_, info.vehicle)) {
      fmt::print(stderr, "kestrel: {} lacks the computers' disks; copy the other machines' folders into it\n",
                 directory_.string());
    } else {
      log = verify::disk_log(flatsat::own_disks(directory_), {.threads = link::allowed_cores().size()});
    }
    verify::Checker checker(info, log.retained_from);
    const auto failures = flatsat::replay(directory_, info.vehicle, checker);
    verify::Verdict verdict = checker.finish(log);
    verdict.program_failures = failures;
    return tell(info, verdict);
  }

  [[nodiscard]] int tell(const record::RunInfo& info, const verify::Verdict& verdict) const {
    const std::string json = verify::summary_json(info, verdict);
    std::cout << (json_ ? json : verify::verdict_text(info, verdict)) << std::flush;
    return conclude(json, verdict.failed(), std::bind_front(junit::suite_of_run, info.vehicle.name));
  }

  int conclude(const std::string& json, bool failed,
               const std::function<junit::Suite(const nlohmann::json&)>& suite_of) const {
    const auto summary = nlohmann::json::parse(json);
    if (!junit_.empty()) {
      junit::Suite suite = suite_of(summary);
      gate_.add_to(suite, summary);
      junit::write(junit_, {&suite, 1});
    }
    return !gate_.passes(summary) || failed ? kExitBroken : kExitOk;
  }

  std::filesystem::path capture_;
  std::vector<std::string> interfaces_;
  std::filesystem::path junit_;
  std::filesystem::path report_;
  std::filesystem::path directory_;
  std::filesystem::path history_;
  std::filesystem::path vehicle_;
  std::string protocol_{deploy::kDefaultProtocol};
  junit::Gate gate_;
  bool json_ = false;
  bool flatsat_ = false;  // the folder is that of nodes on real interfaces
};

const bool kCheckListed = list<CheckCommand>(
    "check", "Check a recorded run, or a capture, against the promises", "kestrel check runs/mission");

}  // namespace
}  // namespace kestrel::cli
