// `kestrel inject` on a fleet's folder.
#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <span>
#include <string>

namespace kestrel::fleet {

// `chosen` has numbers, folder names or "all", which is all that have started and not ended. Prints a line
// for each vehicle, and returns whether every one took the fault. Throws InputError, before any has, if one
// that is named is not running.
bool inject(const std::filesystem::path& folder, std::span<const std::string> chosen,
            const std::string& fault);

// Waits for each vehicle's answer, by item, and prints it. Returns whether none was an InputError.
bool print_answers(std::map<std::uint64_t, std::future<std::string>>& answers);

}  // namespace kestrel::fleet
