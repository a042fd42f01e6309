// The folder that a run writes to. One that holds anything else is never touched.
#pragma once

#include <filesystem>
#include <string_view>

#include "link/process_crew.hpp"

namespace kestrel::sim {

// Creates the folder or takes an empty one, and marks it as a `kind` ("run", "fleet") of ours. Throws
// vehicle::InputError unless it is that already.
void claim_folder(const std::filesystem::path& folder, std::string_view kind);
// Keeps others out of a claimed folder for as long as it is held, by this process or one forked from it.
// Unlike a socket, it is seen from other containers and machines. Throws vehicle::InputError if another has
// it.
enum class Sharing : std::uint8_t { alone, shared };
[[nodiscard]] link::Fd lock_folder(const std::filesystem::path& folder, std::string_view kind,
                                   Sharing sharing = Sharing::alone);
// Throws vehicle::InputError if a resumed run would have no room there to begin.
void require_room(const std::filesystem::path& folder);
// Removes what an earlier run wrote, and nothing that its user added.
void clear_run(const std::filesystem::path& folder);
// Likewise, and then the folder too if nothing is left in it.
void remove_run(const std::filesystem::path& folder);

// Made up for each new run, and kept by a resumed one.
std::string run_id(const std::filesystem::path& folder);
// On another machine than the bus: keeps the disks in the folder if they are this run's, and else clears
// them. Returns a lock that keeps other runs out.
[[nodiscard]] link::Fd claim_disks(const std::filesystem::path& folder, const std::string& id);

// DIR/pids.json, replaced in one step.
void write_pids(const std::filesystem::path& folder, const vehicle::Vehicle& vehicle,
                const link::ProcessCrew::Pids& pids, pid_t plant);
void remove_pids(const std::filesystem::path& folder);

// KESTREL_TOKEN, or else the one in DIR/token, which is made up if there is none.
std::string token_for(const std::filesystem::path& folder);

}  // namespace kestrel::sim
