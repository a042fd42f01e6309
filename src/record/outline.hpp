// What a record says of its run as a whole, and which of its volumes it still has. Each volume but the first
// begins with the outline of all before it, so the newest is enough to open a record of any length.
#pragma once

#include <filesystem>
#include <set>

#include "record/chunk_file.hpp"
#include "record/run.hpp"

namespace kestrel::record {

// The newest volume is kRecordFile, and the others are in this folder beside it.
inline constexpr const char* kVolumeFolder = "record.d";
std::filesystem::path volume_file(const std::filesystem::path& directory, Volume volume);
// Those that have such a file.
std::set<Volume> volumes_in(const std::filesystem::path& directory);

// One start or resume of the run.
struct Start {
  // Its RunInfo as last amended, in JSON. Unless it is the last, that lacks what the next one repeats.
  std::string info;
  std::string end;  // its RunEnd in JSON, or empty
  Nanos from{};
  Nanos to{};

  KESTREL_SAVED(info, end, from, to);
};

struct Outline {
  // Takes note of the next chunk. `text` is its first column, if needs_text().
  void add(ChunkKind kind, Nanos to, std::string_view text);
  static bool needs_text(ChunkKind kind);

  // Of each start.
  [[nodiscard]] std::vector<RunInfo> infos() const;
  // Gives each part its vehicle.
  void name_vehicles(const vehicle::Vehicle& latest);
  // Of all the parts, finished or not.
  [[nodiscard]] std::vector<ProgramFailure> program_failures() const;

  void drop(const Gap& gap);
  // That volume or, if it has been dropped, the next that has not.
  [[nodiscard]] Volume kept_from(Volume first) const;

  Volume volume = 0;
  Volume examined = 0;  // those before it are old enough to go, and any that is left is kept for a breach
  Nanos examined_to{};
  std::vector<Gap> gaps;  // rising
  std::vector<Start> starts;
  std::vector<Part> parts;
  Lineage lineage;  // of the latest start that has one
  NodeSet first_nodes = 0;
  Lives reserved{};
  int kills = 0;                       // since the record's time last moved on
  bool lineage_is_latest = false;      // or else 0.4.0 has resumed it
  std::vector<std::uint8_t> findings;  // the latest

  KESTREL_SAVED(volume, examined, examined_to, gaps, starts, parts, lineage, first_nodes, reserved, kills,
                lineage_is_latest, findings);

 private:
  void add_info(Nanos to, std::string_view text);
};

}  // namespace kestrel::record
