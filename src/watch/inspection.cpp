#include "watch/inspection.hpp"

#include <fstream>

#include "report/first_deliveries.hpp"
#include "report/quantities.hpp"
#include "sim/console.hpp"
#include "vehicle/input_error.hpp"
#include "watch/stretch.hpp"

namespace kestrel::watch {
namespace {

using namespace std::chrono_literals;

// These bound the time and the memory of one answer. The page asks for a longer stretch piece by piece.
constexpr Nanos kLongestStretch = 10s;
constexpr int kMostSteps = 300;
constexpr std::size_t kMostListed = 200;

// The checker's findings are known only from the summary, at the run's end.
report::Json failures_of(const std::filesystem::path& folder, const record::Reader& reader) {
  report::Json marks = report::Json::array();
  const auto add = [&](const report::Json& time, const char* kind, const std::string& text) {
    if (marks.size() < kMostListed)
      marks.push_back({{"t", time}, {"kind", kind}, {"text", text.substr(0, 1000)}});
  };
  const auto summary = report::Json::parse(std::ifstream(folder / "summary.json"), nullptr, false);
  if (!summary.contains("promises") || !summary.contains("program_failures")) {
    for (const record::ProgramFailure& failure : reader.outline().program_failures())
      add(report::micros(failure.at), "failure", failure.text());
    return marks;
  }
  for (const auto& [name, promise] : summary["promises"].items()) {
    if (promise.at("verdict") != "broken") continue;
    for (const report::Json& breach : promise.at("first"))
      add(breach.at("t"), "breach", name + " is broken: " + breach.at("what").get<std::string>());
  }
  for (const report::Json& failure : summary["program_failures"])
    add(failure.at("t"), "failure", failure.at("text"));
  return marks;
}

report::Json standing_of(const std::filesystem::path& folder, const record::Reader& reader, bool live) {
  const record::RunInfo& info = reader.info();
  report::Json standing{{"vehicle", info.vehicle.name},
                        {"protocol", info.protocol},
                        {"seed", std::to_string(info.seed)},
                        {"run", info.lineage},
                        {"end", report::micros(std::max(reader.extent().to, Nanos{0}))},
                        {"failures", failures_of(folder, reader)},
                        {"status", nullptr}};
  try {
    if (live) standing["status"] = report::Json::parse(status_of(folder, 500ms));
  } catch (const link::LinkError& error) {
    standing["unheard"] = error.what();
  }
  return standing;
}

struct LastView final : record::Observer {
  void on_checkpoint(const record::Checkpoint& checkpoint) override { members = checkpoint.view; }
  void on_delivery(const record::Delivery& delivery) override {
    for (const record::HistoryEntry& entry : news.in(delivery))
      members = entry.is_view() ? entry.members() : members;
  }

  report::FirstDeliveries news;
  NodeSet members = 0;
};

// In the form that a status has.
report::Json last_members(const record::Reader& reader) {
  LastView last;
  reader.replay(last, {.attempts = false, .from = reader.checkpoint_before(reader.extent().to)});
  const vehicle::Vehicle& vehicle = reader.info().vehicle;
  report::Json members{{"view", report::Json::array()}};
  for_each_node(vehicle.all_nodes() & ~vehicle.retired_nodes(), [&](NodeId node) {
    const bool is_member = contains(last.members, node);
    members["nodes"].push_back({{"name", vehicle.nodes[node].name}, {"state", is_member ? "member" : "out"}});
    if (is_member) members["view"].push_back(vehicle.nodes[node].name);
  });
  return members;
}

report::Json names_with(const vehicle::Vehicle& vehicle, const std::string& text) {
  const auto fits = [&](std::string_view name) {
    const auto lower = [](unsigned char letter) { return std::tolower(letter); };
    return text.empty() || !std::ranges::search(name, text, {}, lower, lower).empty();
  };
  std::vector<std::string> charts;
  std::vector<std::string> singles;
  for (const report::Quantity& quantity : report::quantities_of(vehicle)) {
    const bool is_new = charts.empty() || charts.back() != quantity.chart();
    if (charts.size() < kMostListed && is_new && fits(quantity.chart()))
      charts.emplace_back(quantity.chart());
    if (singles.size() < kMostListed && fits(quantity.full_name())) singles.push_back(quantity.full_name());
  }
  return {{"charts", charts}, {"singles", singles}};
}

report::Grid grid_in(const report::Json& question) {
  const auto time = [&](const char* key) {
    const double micros = question.at(key);
    if (micros < 0 || micros > 1e15) throw vehicle::InputError(std::string(key) + " is out of range");
    return Nanos{std::chrono::microseconds(std::llround(micros))};
  };
  const report::Grid grid{time("from"), time("to"), time("step")};
  const Nanos length = grid.to - grid.from;
  if (length <= 0ns || length > kLongestStretch || grid.step == 0ns || length / grid.step > kMostSteps ||
      grid.step > kLongestStretch)
    throw vehicle::InputError("a stretch must be at most 10 s long, and have at most 300 steps");
  return grid;
}

report::Json answer_to(const std::filesystem::path& folder, const report::Json& question) {
  const record::Reader reader(folder);
  const std::string ask = question.at("ask");
  if (ask == "standing") return standing_of(folder, reader, question.at("live"));
  if (ask == "members") return last_members(reader);
  if (ask == "quantities") return names_with(reader.info().vehicle, question.at("find"));
  if (ask != "stretch") throw vehicle::InputError("there is no such question");
  return read_stretch(folder, reader, grid_in(question), question.at("plot").get<std::vector<std::string>>());
}

}  // namespace

std::string inspect(const std::filesystem::path& folder, const std::string& question) {
  return answer_to(folder, report::Json::parse(question))
      .dump(-1, ' ', false, report::Json::error_handler_t::replace);
}

std::string status_of(const std::filesystem::path& folder, std::chrono::milliseconds patience) {
  return link::greet_bus(folder, {.role = link::Role::status, .text = sim::kWakeNoNode}, patience)
      .second.text;
}

bool means_no_bus(const link::LinkError& error) {
  return link::is<link::Unreachable>(error) || link::is<link::Closed>(error);
}

}  // namespace kestrel::watch
