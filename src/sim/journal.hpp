// DIR/injections.jsonl: what was done to each part of a run from outside, so that a replay can do it again.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "os/fd.hpp"
#include "sim/simulation.hpp"

namespace kestrel::sim {

// How a part began, beyond what its job says.
struct Outset {
  Nanos restart{};                    // when the power returned
  NodeSet blank_disks = 0;            // of a resumed run
  std::filesystem::path directory{};  // the working one, if the programs were given files by relative paths
};

// The calls throw std::system_error if the file cannot be written.
class Journal {
 public:
  // `part` is the last word of the run's lineage.
  Journal(const std::filesystem::path& folder, std::string part, const Job& job, const Outset& outset);

  // Synced, so that the record never has a fault that the journal lacks.
  void add(std::span<const Intrusion> intrusions);
  // It is shorter than the scenario's once the run has been wound up.
  void set_duration(Nanos duration, Nanos interrupted_at);
  // Something has happened that no fault can stand for.
  void set_inexact();

 private:
  void append(nlohmann::ordered_json line, bool synced);

  std::filesystem::path path_;
  os::Fd file_;
  std::string part_;
  const vehicle::Vehicle& vehicle_;
  Nanos duration_;
  bool inexact_ = false;
};

struct JournalPart {
  struct Entry {
    std::string fault;  // in TOML, without its time
    Nanos at{};
    std::optional<std::uint32_t> mishap_in_life;
  };
  Nanos duration{};
  Nanos interrupted_at = kNever;
  Outset outset;
  bool inexact = false;
  std::vector<Entry> entries;
};

// By their words. Empty if there is no journal. Throws vehicle::InputError if it is damaged.
std::map<std::string, JournalPart> read_journal(const std::filesystem::path& folder);

}  // namespace kestrel::sim
