#include <fstream>
#include <iostream>

#include "cli/command.hpp"
#include "cli/outputs.hpp"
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
            {"--why", &why_, "Explain these messages' times: STREAM#NUMBER, or STREAM for its slowest"},
            {"--out", &out_, "Where to write the page, in place of DIR/report.html"}};
  }

  int run() override {
    if (out_.empty()) out_ = directory_ / "report.html";
    const std::string page = make_page();
    require_harmless_later("--out", out_, inputs());
    vehicle::write_text(out_, page);
    std::cout << out_.string() << '\n';
    return kExitOk;
  }

 private:
  [[nodiscard]] std::string make_page() const {
    if (!fleet::pooled::is_on_pool(directory_))
      return report::page_for(directory_, why_, fleet::gaps_in(directory_));
    std::vector<std::string> gaps;
    const std::filesystem::path gathered = fleet::pooled::Control(directory_).gather(gaps);
    return report::page_for(gathered, why_, gaps);
  }

  // Those that the page is about.
  [[nodiscard]] std::vector<record::Input> inputs() const {
    if (exists(directory_ / record::kRecordFile)) return record::Reader(directory_).info().provenance.inputs;
    return inputs_in(shard::Json::parse(std::ifstream(directory_ / "summary.json"), nullptr, false));
  }

  std::filesystem::path directory_;
  std::filesystem::path out_;
  std::vector<std::string> why_;
};

const bool kReportListed =
    list<ReportCommand>("report", "Write one self-contained HTML page about a run, a fleet or a campaign",
                        "kestrel report runs/mission");

}  // namespace
}  // namespace kestrel::cli
