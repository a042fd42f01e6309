#include "flatsat/histories.hpp"

#include <fmt/format.h>

#include <charconv>
#include <fstream>
#include <map>
#include <sstream>

#include "flatsat/folder.hpp"
#include "record/history_parser.hpp"
#include "record/json_lines.hpp"
#include "vehicle/text_file.hpp"

namespace kestrel::flatsat {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Linux writes a file out within this time, even if nobody syncs it.
constexpr Nanos kMostLostInACut = 35s;
// A second of winding down, and time to exit.
constexpr Nanos kLongestOldStop = 1500ms;

struct Time {
  Nanos value{};
  std::size_t from = 0;  // in its line
  std::size_t size = 0;
};

// Without parsing the line, which the checker's parser is about to do anyway.
std::optional<Time> time_in(std::string_view line, std::string_view quoted_key) {
  const std::size_t key = line.find(quoted_key);
  if (key == std::string_view::npos) return std::nullopt;
  const std::size_t from = std::min(line.find_first_not_of(": ", key + quoted_key.size()), line.size());
  std::int64_t micros = 0;
  const auto [end, error] = std::from_chars(line.data() + from, line.data() + line.size(), micros);
  if (error != std::errc{} || micros < 0 || micros > kNever / 1us) return std::nullopt;
  return Time{micros * 1us, from, static_cast<std::size_t>(end - line.data()) - from};
}

// A power cut may leave half a line at the end of a node's history, or zeros.
void for_each_whole_line(const fs::path& file, auto visit) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line) && !lines.eof() && line.find('\0') == std::string::npos;) {
    visit(line);
  }
}

// kNever if nothing is left of that life.
Nanos start_of(const NodeFolder& own, std::uint32_t life) {
  if (const Nanos started = own.times(life).started; started != Nanos{0}) return started;
  std::string line;
  std::ifstream lines(own.history_file(life));
  const std::optional<Time> time = std::getline(lines, line).eof() ? std::nullopt : time_in(line, R"("t")");
  return time ? time->value - 2us : kNever;
}

// 0.6.0 knew no boots, and recorded a signal to stop as a leave. Such a life ends soon after, without `left`.
bool is_old_stop(const NodeFolder& own, std::uint32_t life, const std::string& leave) {
  const LifeTimes times = own.times(life);
  const std::optional<Time> at = time_in(leave, R"("t")");
  if (times.boot != BootId{} || !at || times.alive > at->value + kLongestOldStop) return false;
  bool left = false;
  for_each_whole_line(own.history_file(life), [&](const std::string& line) {
    left |= line.find(R"("kind":"left")") != std::string::npos;
  });
  return times.started != Nanos{0} && !left;
}

class Merger {
 public:
  Merger(const fs::path& folder, const vehicle::Vehicle& vehicle)
      : folder_(folder), vehicle_(vehicle), format_(vehicle) {
    for (const vehicle::Node& node : vehicle.nodes) {
      const NodeFolder own(folder, node.name);
      if (own.lives() != 0 && ::access(folder.c_str(), W_OK) == 0) locks_.push_back(own.lock());
      for (const std::uint32_t life : own.lives_to_read()) {
        note_views(own.history_file(life));
        lives_.push_back(own.times(life));
      }
    }
    if (zero_ == kNever) {
      throw vehicle::InputError(fmt::format(
          "{}: no node has been a member yet. The first view needs every computer", folder.string()));
    }
  }

  void add_node(NodeId node) {
    const NodeFolder own(folder_, vehicle_.nodes[node].name);
    const std::set<std::uint32_t> lives = own.lives_to_read();
    Nanos first = kNever;
    for (const std::uint32_t life : lives) first = first == kNever ? start_of(own, life) : first;
    bool off = first > zero_;
    if (off) add({.kind = record::FaultKind::crash, .node = node});
    Nanos last = std::min(first, zero_);
    // Its count of lives may have gone with its disk.
    Nanos missing_since = was_member_before(node, first) ? last : kNever;
    for (const std::uint32_t life : lives) {
      const Nanos started = start_of(own, life);
      if (started == kNever) {
        missing_since = std::min(missing_since, last);
      } else {
        last = std::max(last + 1us, started);
        if (missing_since != kNever) add_unrecorded(node, std::exchange(missing_since, kNever), last);
        if (std::exchange(off, true))
          add({.at = last - zero_, .kind = record::FaultKind::restart, .node = node});
        last = add_life(node, own, life, last);
      }
      if (!exists(own.failure_file(life))) continue;
      const std::string text = vehicle::read_text(own.failure_file(life));
      failures.push_back({last - zero_, vehicle_.nodes[node].name, life, text.substr(0, text.find('\n')),
                          text.substr(text.find('\n') + 1)});
    }
    if (missing_since != kNever) add_unrecorded(node, missing_since, kNever);
  }

  // They come first, so that the parser's line numbers are that file's.
  void add_users_faults() {
    std::ifstream file(folder_ / "faults.jsonl");
    for (std::string line; std::getline(file, line);) add(line);
  }

  std::stringstream lines;
  std::vector<record::ProgramFailure> failures;

 private:
  void note_views(const fs::path& history) {
    for_each_whole_line(history, [&](const std::string& line) {
      const std::optional<Time> at =
          line.starts_with(R"({"ev":"view")") ? time_in(line, R"("t")") : std::nullopt;
      if (!at) return;
      zero_ = std::min(zero_, at->value);
      views_.emplace(at->value, line.substr(std::min(line.find('['), line.size())));
    });
  }

  [[nodiscard]] bool names(const std::string& members, NodeId node) const {
    return members.find(fmt::format("{:?}", vehicle_.nodes[node].name)) != std::string::npos;
  }

  [[nodiscard]] bool was_member_before(NodeId node, Nanos at) const {
    return std::any_of(views_.begin(), views_.lower_bound(at),
                       [&](const auto& view) { return names(view.second, node); });
  }

  // Returns when its history ends, which counts as its crash.
  Nanos add_life(NodeId node, const NodeFolder& own, std::uint32_t life, Nanos last) {
    const LifeTimes times = own.times(life);
    std::uint64_t bytes = 0;
    for_each_whole_line(own.history_file(life), [&](std::string& line) {
      bytes += line.size() + 1;
      constexpr std::string_view kLeave = R"("kind":"leave")";
      if (const std::size_t kind = line.find(kLeave);
          kind != std::string::npos && is_old_stop(own, life, line))
        line.replace(kind, kLeave.size(), R"("kind":"switch_off")");
      last = std::max(last, add(line));
    });
    const bool cut_short = bytes < times.history_bytes || !exists(own.history_file(life));
    last = std::max(last, cut_short ? kLongAgo : times.alive) + 1us;
    Nanos until = std::max(last, times.alive);
    const bool may_have_run_on = may_have_lost_power(times, own.times(life + 1));
    // Its last messages are delivered after its death, and it is removed later still.
    const bool died_unrecorded = cut_short && times.ended == 0;
    if (may_have_run_on || died_unrecorded) {
      const auto removal = std::find_if(views_.upper_bound(until), views_.end(),
                                        [&](const auto& view) { return !names(view.second, node); });
      until = std::min({until + kMostLostInACut, std::max(start_of(own, life + 1), last),
                        removal == views_.end() ? kNever : removal->first});
    }
    if (until > last) add_unrecorded(node, last, until);
    add({.at = last - zero_, .kind = record::FaultKind::crash, .node = node});
    return last;
  }

  // A kill loses no line. It is told from a power cut by the machine's having run on.
  [[nodiscard]] bool may_have_lost_power(const LifeTimes& life, const LifeTimes& next) const {
    const auto outlasts = [&](const LifeTimes& other) {
      return other.boot == life.boot && other.alive > life.alive + (other.ended != 0 ? 0s : kMostLostInACut);
    };
    return life.boot == BootId{} || (life.ended == 0 && life.boot != next.boot && life.boot != this_boot() &&
                                     std::ranges::none_of(lives_, outlasts));
  }

  void add_unrecorded(NodeId node, Nanos from, Nanos until) {
    add({.at = from - zero_,
         .until = until == kNever ? kNever : until - zero_,
         .kind = record::FaultKind::unrecorded,
         .node = node});
  }

  // Returns its time by the wall clock.
  Nanos add(std::string& line) {
    const auto shift = [&](std::string_view key) {
      const std::optional<Time> time = time_in(line, key);
      if (time) line.replace(time->from, time->size, std::to_string((time->value - zero_) / 1us));
      return time ? time->value : kLongAgo;
    };
    if (line.find(R"("fault")") != std::string::npos) shift(R"("until")");
    const Nanos at = shift(R"("t")");
    lines << line << '\n';
    return at;
  }

  void add(const record::Fault& fault) {
    std::string line;
    format_.append(line, fault);
    lines << line;
  }

  const fs::path& folder_;
  const vehicle::Vehicle& vehicle_;
  record::LineFormat format_;
  std::vector<os::FileLock> locks_;
  std::vector<LifeTimes> lives_;
  std::multimap<Nanos, std::string> views_;  // the end of each line, with the members
  Nanos zero_ = kNever;
};

}  // namespace

std::vector<record::ProgramFailure> replay(const fs::path& folder, const vehicle::Vehicle& vehicle,
                                           record::Observer& observer) {
  Merger merger(folder, vehicle);
  merger.add_users_faults();
  for_each_node(vehicle.all_nodes(), [&](NodeId node) { merger.add_node(node); });
  record::parse_history(merger.lines, (folder / "faults.jsonl, and then the histories").string(), vehicle,
                        observer);
  std::ranges::sort(merger.failures, {}, &record::ProgramFailure::at);
  return merger.failures;
}

}  // namespace kestrel::flatsat
