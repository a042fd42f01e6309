// Reads a stretch of a run's plant.csv.
#pragma once

#include <filesystem>
#include <map>

#include "report/curve.hpp"

namespace kestrel::report {

// Adds the rows within the grid to the curves, which are given by the values' names. The file may be missing,
// or still growing. A line or field that cannot be read is passed over.
void read_plant_log(const std::filesystem::path& file, const Grid& grid,
                    const std::map<std::string_view, Curve*>& curves);

}  // namespace kestrel::report
