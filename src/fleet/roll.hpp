// How each vehicle of a fleet stands, for `kestrel status` and the fleet's own progress.
#pragma once

#include "fleet/fleet.hpp"

namespace kestrel::fleet {

enum class State : std::uint8_t { waiting, starting, running, held, silent, finished, cut_short, no_result };
NLOHMANN_JSON_SERIALIZE_ENUM(State, {{State::waiting, "waiting"},
                                     {State::starting, "starting"},
                                     {State::running, "running"},
                                     {State::held, "held"},
                                     {State::silent, "silent"},
                                     {State::finished, "finished"},
                                     {State::cut_short, "cut_short"},
                                     {State::no_result, "no_result"}})

std::string name_of(State state);

// A silence or a lag that is longer is a trouble.
inline constexpr Seconds kWorthNaming{2};

struct Line {
  std::uint64_t item = 0;
  State state = State::waiting;
  double time_s = 0;
  std::uint64_t accepted = 0;
  std::uint64_t refused = 0;
  std::uint64_t violations = 0;
  std::vector<std::string> broken{};  // promises
  bool program_failed = false;
  std::vector<std::string> troubles{};         // whatever else is amiss
  shard::Json gauges = shard::Json::object();  // see sim::Gauges; once it has ended, those in its summary
  // Only while it is under way.
  double silence_s = 0;  // since its bus last said how it stands
  int members = 0;
  int nodes = 0;
  std::string leader{};
  std::string held_by{};
  // Only on a pool.
  std::string machine{};
  std::string standby{};

  [[nodiscard]] bool under_way() const { return state == State::running || state == State::held; }
  [[nodiscard]] bool failed() const { return !broken.empty() || program_failed; }
  [[nodiscard]] std::string verdict(bool with_troubles = false) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Line, item, state, time_s, accepted, refused, violations, broken,
                                   program_failed, troubles, gauges, silence_s, members, nodes, leader,
                                   held_by, machine, standby)

// The promises that a Line::verdict() names, whatever follows it.
std::vector<std::string> broken_in(std::string_view verdict);

Line running_line(std::uint64_t item, const sim::Job& job, const sim::Progress& progress);
Line finished_line(std::uint64_t item, const shard::Json& summary);
// Of a run that is no part of a fleet, from its answer to `status` that long ago.
Line line_from_status(const shard::Json& status, Seconds silence);
// Of a run that has ended.
Line line_from_folder(std::uint64_t item, const std::filesystem::path& folder);
// The same, but one that left no result is judged as `kestrel check` would, which reads its whole record.
Line judged_line(std::uint64_t item, const std::filesystem::path& folder);

// A fleet process's answer to `status`. The other vehicles have ended, and their folders say how.
struct Roll {
  std::vector<Line> running;
  std::vector<std::uint64_t> waiting;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Roll, running, waiting)

bool is_fleet(const std::filesystem::path& folder);
// What a fleet's folder has no whole result for, in words. Empty for any other folder.
std::vector<std::string> gaps_in(const std::filesystem::path& folder);
// Asks no vehicle, and works after the fleet's end too. Throws InputError if the folder has no vehicles.
std::vector<Line> call_roll(const std::filesystem::path& folder);
std::string roll_text(std::span<const Line> lines);
std::string roll_json(std::span<const Line> lines);

}  // namespace kestrel::fleet
