#include <fstream>
#include <iostream>

#include "cli/command.hpp"
#include "cli/outputs.hpp"
#include "cli/time_window.hpp"
#include "fleet/pooled/control.hpp"
#include "fleet/roll.hpp"
#include "record/chunk_file.hpp"
#include "report/report.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::cli {
namespace {

class ReportCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"DIR", &directory_, "The folder of a run, a fleet or a campaign", kRequired},
            {"--why", &wishes_.why,
             "Explain the times of these: STREAM#NUMBER, CHAIN#NUMBER, pos=POSITION, or a STREAM's or "
             "CHAIN's slowest"},
            {"--plot", &wishes_.plot, "NAME,...: plot only these signals, plant values or streams"},
            {"--from-ms", &times_.from_ms, "Show only from this time, and so in more detail"},
            {"--to-ms", &times_.to_ms, "Show only until this time"},
            {"--out", &out_, "Where to write the page, in place of DIR/report.html"}};
  }

  int run() override {
    if (out_.empty()) out_ = directory_ / "report.html";
    wishes_.from = times_.from();
    wishes_.to = times_.to();
    const auto [page, answers] = make_report();
    require_harmless_later("--out", out_, inputs());
    vehicle::write_text(out_, page);
    std::cout << answers << out_.string() << '\n';
    return kExitOk;
  }

 private:
  [[nodiscard]] report::Report make_report() const {
    if (!fleet::pooled::is_on_pool(directory_))
      return report::report_on(directory_, wishes_, fleet::gaps_in(directory_));
    std::vector<std::string> gaps;
    const std::filesystem::path gathered = fleet::pooled::Control(directory_).gather(gaps);
    return report::report_on(gathered, wishes_, gaps);
  }

  // Those that the page is about.
  [[nodiscard]] std::vector<record::Input> inputs() const {
    if (exists(directory_ / record::kRecordFile)) return record::Reader(directory_).info().provenance.inputs;
    return inputs_in(shard::Json::parse(std::ifstream(directory_ / "summary.json"), nullptr, false));
  }

  std::filesystem::path directory_;
  std::filesystem::path out_;
  report::Wishes wishes_;
  TimeWindow times_;
};

const bool kReportListed =
    list<ReportCommand>("report", "Write one self-contained HTML page about a run, a fleet or a campaign",
                        "kestrel report runs/mission");

}  // namespace
}  // namespace kestrel::cli
