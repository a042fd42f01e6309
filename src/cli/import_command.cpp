#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cli/command.hpp"
#include "dbc/import.hpp"
#include "vehicle/text_file.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

using vehicle::InputError;

Nanos from_ms(double ms, std::string_view option) {
  if (!(ms >= 0.001 && ms <= 1e9))
    throw InputError(fmt::format("{} needs a time from 0.001 to 10^9 ms", option));
  return Nanos{std::llround(ms * 1e6)};
}

vehicle::MessageClass read_class(const std::string& text) {
  const std::size_t equals = text.rfind('=');
  char* end = nullptr;
  const double ms = std::strtod(text.c_str() + equals + 1, &end);
  if (equals == std::string::npos || *end != '\0')
    throw InputError("--classes takes NAME=MS, as in control=10");
  return {text.substr(0, equals), from_ms(ms, "--classes")};
}

void check_name(std::string_view name, std::string_view option) {
  if (const auto flaw = vehicle::name_flaw(name)) throw InputError(fmt::format("{}: {}", option, *flaw));
}

class ImportCommand : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {
        {"FILE", &file_, "A DBC file", kRequired},
        {"--default-period", &period_ms_,
         "Period in ms for messages without a cycle time; otherwise they are left out"},
        {"--classes", &classes_,
         "NAME=MS,...: a message gets the slowest class whose deadline is within its period"},
        {"--computers", &options_.computers,
         "NAME,...: 3 to 9 nodes that order and store messages; otherwise three are added"},
        {"--default-sender", &options_.default_sender, "The node for messages that name no sender"},
        {"--bitrate", &options_.bitrate, "In bit/s; otherwise the file's Baudrate or BS_, or 1000000"},
        {"--segment", &options_.segment, "Put the file's nodes on a segment of this name, as plain devices"},
        {"--plain", &options_.plain, "NAME,...: put only these nodes on the segment"},
        {"--gateways", &options_.gateways,
         "NAME or NAME,NAME: the segment's; otherwise the first two computers"},
        {"--segment-bitrate", &options_.segment_bitrate,
         "In bit/s; otherwise the file's, which the main buses then do not take"},
        {"--data-bitrate", &options_.data_bitrate,
         "Of CAN FD, in bit/s, or 0 for classic CAN; otherwise, if the file has FD messages, its "
         "BaudrateCANFD or 2000000"},
        {"--encoding", &encoding_,
         "The file's, such as GBK, CP932 (Shift-JIS) or UTF-16; otherwise UTF-8 or Windows-1252"},
        {"--name", &options_.name, "The vehicle's name"}};
  }

  int run() override {
    if (period_ms_) options_.default_period = from_ms(*period_ms_, "--default-period");
    for (const std::string& text : classes_) options_.classes.push_back(read_class(text));
    check_names();
    if (!options_.plain.empty() && !options_.segment) options_.segment = "devices";
    if (!options_.segment && (!options_.gateways.empty() || options_.segment_bitrate))
      throw InputError("--gateways and --segment-bitrate need --segment or --plain");
    if (const int rate = options_.segment_bitrate.value_or(vehicle::kMaxBitrate);
        rate < vehicle::kLeastSegmentBitrate || rate > vehicle::kMaxBitrate)
      throw InputError("--segment-bitrate must be from 10000 to 1000000");
    const int bitrate = options_.bitrate.value_or(vehicle::kMaxBitrate);
    if (bitrate < vehicle::kMinBitrate || bitrate > vehicle::kMaxBitrate) {
      throw InputError("--bitrate must be from 125000 to 1000000");
    }
    const std::string dbc =
        encoding_.empty() ? vehicle::read_text(file_) : vehicle::read_text(file_, encoding_);
    const dbc::Import result = dbc::import_vehicle(dbc, file_.string(), options_);

    const std::size_t streams = result.vehicle.streams.size();
    const std::string summary =
        fmt::format("{} messages: {} streams, {} left out; {:.1f}% application load", result.messages,
                    streams, result.messages - streams, 100 * result.vehicle.application_load());
    fmt::print("# From a DBC file of {}\n", summary);
    for (const dbc::Remark& remark : result.remarks) {
      if (remark.left_out) fmt::print("# {}\n", remark.text);
      fmt::print(stderr, "{}{}: {}\n", file_.string(),
                 remark.line != 0 ? fmt::format(":{}", remark.line) : "", remark.text);
    }
    fmt::print("{}", vehicle::to_toml(result.vehicle));
    fmt::print(stderr, "{}\n", summary);
    return kExitOk;
  }

 private:
  void check_names() const {
    check_name(options_.name, "--name");
    check_name(options_.default_sender, "--default-sender");
    for (const std::string& name : options_.computers) check_name(name, "--computers");
    for (const std::string& name : options_.gateways) check_name(name, "--gateways");
    for (const vehicle::MessageClass& each : options_.classes) {
      check_name(each.name, "--classes");
      if (std::ranges::count(options_.classes, each.name, &vehicle::MessageClass::name) > 1)
        throw InputError(fmt::format("--classes names {} twice", each.name));
    }
  }

  std::filesystem::path file_;
  std::string encoding_;
  std::optional<double> period_ms_;
  std::vector<std::string> classes_;
  dbc::ImportOptions options_;
};

const bool kImportListed = list<ImportCommand>("import", "Print a vehicle file made from a DBC message set",
                                               "kestrel import car.dbc --default-period 100 --classes "
                                               "fast=10,slow=100 --computers VCU,BMS,GW > car.toml");

}  // namespace
}  // namespace kestrel::cli
