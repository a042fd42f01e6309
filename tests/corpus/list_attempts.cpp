// Prints each attempt to send a frame in a run's folder as a line of JSON, so that tests can aim faults at
// frames by what they are for.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "record/reader.hpp"

namespace kestrel {
namespace {

class Printer : public record::Observer {
 public:
  explicit Printer(const vehicle::Vehicle& vehicle) : vehicle_(vehicle) {}

  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& attempt : attempts) {
      std::vector<std::string> senders;
      for_each_node(attempt.senders, [&](NodeId node) { senders.push_back(vehicle_.nodes[node].name); });
      nlohmann::json line{{"start_ns", attempt.start.count()},
                          {"end_ns", attempt.end.count()},
                          {"bus", attempt.bus == 0 ? "a" : "b"},
                          {"purpose", record::name_of(attempt.purpose, record::kPurposeNames)},
                          {"frame", attempt.kind.data()},
                          {"senders", senders},
                          {"clean", attempt.clean()}};
      if (attempt.stream != record::kNoStream) {
        const vehicle::Stream& stream = vehicle_.streams[attempt.stream];
        line["stream"] = stream.name;
        line["class"] = vehicle_.classes[stream.class_index].name;
      }
      fmt::print("{}\n", line.dump());
    }
  }

 private:
  const vehicle::Vehicle& vehicle_;
};

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: list_attempts DIR");
  const kestrel::record::Reader reader(argv[1]);
  kestrel::Printer printer(reader.info().vehicle);
  reader.replay(printer, {.history = false});
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
