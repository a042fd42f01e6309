#include "cli/command.hpp"
#include "cli/cut_short.hpp"
#include "cli/time_window.hpp"
#include "flatsat/folder.hpp"
#include "flatsat/histories.hpp"
#include "record/history_filter.hpp"
#include "record/json_lines.hpp"
#include "record/reader.hpp"
#include "record/scarce_lines.hpp"
#include "vehicle/named.hpp"
#include "watch/follower.hpp"

namespace kestrel::cli {
namespace {

class HistoryCommand final : public Command {
 public:
  std::vector<Argument> arguments() override {
    return {
        {"DIR", &directory_, "The folder of a run", kRequired},
        {"--node", &nodes_, "NAME,...: only the lines of these nodes"},
        {"--stream", &streams_, "NAME,...: only the lines of these streams"},
        {"--event", &events_, fmt::format("Only these of {}", fmt::join(record::history_event_names(), ","))},
        {"--signal", &signals_, "NAME,...: only the lines that carry one of these signals"},
        {"--from-ms", &times_.from_ms, "Only the lines at or after this time"},
        {"--to-ms", &times_.to_ms, "Only the lines before this time"},
        {"--follow", &follows_, "Go on printing the lines of a live run, until it ends"}};
  }

  int run() override {
    if (flatsat::is_folder(directory_)) return print_flatsat();
    if (follows_) return follow();
    const record::Reader reader(directory_);
    const vehicle::Vehicle& vehicle = reader.info().vehicle;
    const record::HistoryQuery query = chosen_query(vehicle);
    record::HistoryPrinter printer(vehicle, stdout);
    record::HistoryFilter filter(vehicle, query, printer);
    // From a checkpoint, since the record says only once which life a node is in.
    const record::Selection selection{
        .attempts = false, .from = reader.checkpoint_before(query.from), .to = query.to};
    record::ScarceLines whole(reader, selection, filter);
    reader.replay(whole, selection);
    printer.flush();
    remark_on_gaps(reader, query.from, query.to);
    remark_if_cut_short(reader);
    return kExitOk;
  }

 private:
  [[nodiscard]] int follow() const {
    watch::Follower follower(directory_);
    const vehicle::Vehicle vehicle = follower.reader().info().vehicle;
    const record::HistoryQuery query = chosen_query(vehicle);
    record::HistoryPrinter printer(vehicle, stdout);
    record::HistoryFilter filter(vehicle, query, printer);
    const Nanos from = follower.reader().checkpoint_before(query.from);
    Nanos reached = query.from;
    do {
      follower.read(filter, {.attempts = false, .from = from, .to = query.to});
      printer.flush();
      remark_on_gaps(follower.reader(), reached, query.to);
      reached = std::max(reached, follower.reader().extent().to);
    } while (reached < query.to && follower.await_more());
    follower.finish(filter);
    printer.flush();
    if (reached < query.to) remark_if_cut_short(follower.reader());
    return kExitOk;
  }

  [[nodiscard]] int print_flatsat() const {
    const vehicle::Vehicle vehicle = flatsat::vehicle_of(directory_);
    const record::HistoryQuery query = chosen_query(vehicle);
    record::HistoryPrinter printer(vehicle, stdout);
    record::HistoryFilter filter(vehicle, query, printer);
    flatsat::replay(directory_, vehicle, filter);
    printer.flush();
    return kExitOk;
  }

  [[nodiscard]] record::HistoryQuery chosen_query(const vehicle::Vehicle& vehicle) const {
    record::HistoryQuery query;
    if (times_.from() > Nanos{0}) query.from = times_.from();
    query.to = times_.to();
    for (const std::string& name : nodes_)
      query.nodes |= only(static_cast<NodeId>(vehicle::index_named(vehicle.nodes, name, "node")));
    for (const std::string& name : streams_)
      query.streams.insert(static_cast<StreamId>(vehicle::index_named(vehicle.streams, name, "stream")));
    for (const std::string& name : events_) {
      const auto known = record::history_event_names();
      if (std::ranges::count(known, name) == 0)
        throw vehicle::InputError(
            fmt::format("--event: {:?} is not one of {}", name, fmt::join(known, ", ")));
      query.events.insert(name);
    }
    for (const std::string& name : signals_) {
      const auto has_it = [&](const vehicle::Stream& stream) {
        return find_signal(stream.signals, name) != nullptr;
      };
      if (std::ranges::none_of(vehicle.streams, has_it))
        throw vehicle::InputError(fmt::format("--signal: the run's vehicle has no signal {:?}", name));
      query.signals.insert(name);
    }
    return query;
  }

  std::filesystem::path directory_;
  std::vector<std::string> nodes_;
  std::vector<std::string> streams_;
  std::vector<std::string> events_;
  std::vector<std::string> signals_;
  TimeWindow times_;
  bool follows_ = false;
};

const bool kHistoryListed =
    list<HistoryCommand>("history", "Print what the nodes' applications sent and got, as JSON Lines",
                         "kestrel history runs/mission --node fc-a --event view,excluded --from-ms 2000");

}  // namespace
}  // namespace kestrel::cli
