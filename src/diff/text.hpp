// A comparison in a screenful of words, however large the runs are.
#pragma once

#include <filesystem>
#include <string>

#include "diff/comparison.hpp"

namespace kestrel::diff {

std::string to_text(const Comparison& comparison, const Both<record::Reader>& runs,
                    const Both<std::filesystem::path>& folders);

}  // namespace kestrel::diff
