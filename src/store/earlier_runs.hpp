// A new run erases nothing: what its folder held moves to DIR/earlier/NNN, where it can be read or resumed.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace kestrel::store {

inline constexpr std::string_view kShelves = "earlier";
// In a launcher's folder.
inline constexpr const char* kSpareDisks = "spare";

// Whether it has a record or a disk, other than empty ones.
bool holds_run(const std::filesystem::path& folder);
// Whether a new run would find anything in its way but what a run makes before it begins.
bool worth_keeping(const std::filesystem::path& folder);
// Makes the next DIR/earlier/NNN, as a folder of that `kind` (run_folder.hpp).
std::filesystem::path make_shelf(const std::filesystem::path& folder, std::string_view kind);
// Removes one that has been emptied.
void drop_shelf(const std::filesystem::path& shelf, std::string_view kind);
// The newest first.
std::vector<std::filesystem::path> shelves_of(const std::filesystem::path& folder);
// Whether a run writes the file or folder of that name in its own.
bool is_run_file(const std::filesystem::path& name);
// Moves what a run wrote, and nothing that its user added.
void move_run(const std::filesystem::path& from, const std::filesystem::path& to);
// Likewise, if a move between the two, in either direction, may have been cut short.
void move_rest_of_run(const std::filesystem::path& from, const std::filesystem::path& to);

// Leaves the folder free for a new run. Returns where the earlier one went, if there was one, and says so.
std::filesystem::path set_aside(const std::filesystem::path& folder, std::string_view kind);
// Undoes that, setting aside any run that has come since.
void bring_back(const std::filesystem::path& folder, std::string_view kind,
                const std::filesystem::path& shelf);
// If either of those was cut short, this leaves the run whole in its folder.
void take_back_moves(const std::filesystem::path& folder, std::string_view kind);

}  // namespace kestrel::store
