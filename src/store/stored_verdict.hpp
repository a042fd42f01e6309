// Judges a run's folder by its record and its disks, although the run may still be going.
#pragma once

#include "record/reader.hpp"
#include "verify/verdict.hpp"

namespace kestrel::store {

// `reader` may be opened again. `tell` stands in for the replay of its history.
verify::Verdict stored_verdict(const std::filesystem::path& run, record::Reader& reader,
                               const std::function<void(record::Observer&)>& tell = {});

}  // namespace kestrel::store
