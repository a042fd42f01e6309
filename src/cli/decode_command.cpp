#include "cli/command.hpp"
#include "record/reader.hpp"
#include "trace/decode.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::cli {
namespace {

class LinePrinter final : public trace::DecodeSink {
  void on_lines(std::string_view lines) override { fmt::print("{}", lines); }
};

class DecodeCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {{"VEHICLE", &vehicle_,
             "The vehicle file, or a run's folder for the vehicle as it was last resumed", kRequired},
            {"CAPTURE", &capture_, "A log of its buses, as `candump -L` writes it", kRequired},
            {"--interface", &interfaces_, "NAME,...: the one or two that are this vehicle's. Default: all"}};
  }

  int run() override {
    LinePrinter printer;
    trace::decode_capture(std::filesystem::is_directory(vehicle_) ? record::Reader(vehicle_).info().vehicle
                                                                  : vehicle::load_vehicle(vehicle_),
                          capture_, interfaces_, printer);
    return kExitOk;
  }

 private:
  std::filesystem::path vehicle_;
  std::filesystem::path capture_;
  std::vector<std::string> interfaces_;
};

const bool kDecodeListed = list<DecodeCommand>(
    "decode", "Print the deliveries and views in a candump log of the buses, as JSON Lines",
    "kestrel decode vehicles/kestrel-9.toml mission.log");

}  // namespace
}  // namespace kestrel::cli
