// What the live page plots of one stretch of a run. It is read from the record each time, and nothing is
// kept.
#pragma once

#include "record/reader.hpp"
#include "report/curve.hpp"

namespace kestrel::watch {

// A bus's load is averaged over this many steps of the grid, which should begin at a multiple of that.
inline constexpr int kStepsPerLoad = 5;

// {"curves", "marks"}, in the form that report/plots.js takes. `plot` names the signals and plant values.
report::Json read_stretch(const std::filesystem::path& folder, const record::Reader& reader,
                          const report::Grid& grid, std::span<const std::string> plot);

}  // namespace kestrel::watch
