// A verdict as summary.json and as text for a terminal.
#pragma once

#include <filesystem>
#include <string>

#include "verify/verdict.hpp"

namespace kestrel::verify {

std::string summary_json(const record::RunInfo& info, const Verdict& verdict);
// Writes DIR/summary.json.
void write_summary(const std::filesystem::path& directory, const record::RunInfo& info,
                   const Verdict& verdict);
// The figures, a line for each promise, and for each broken one its first offending event and how to replay
// it. The last line says what was and was not judged.
std::string verdict_text(const record::RunInfo& info, const Verdict& verdict);

}  // namespace kestrel::verify
