// What a run puts in its record's checkpoints, and what --keep must not drop.
#pragma once

#include "record/writer.hpp"
#include "store/unmarked_disk.hpp"
#include "verify/checker.hpp"

namespace kestrel::sim {

// `failures` gives those of this part so far. The result refers to `checker` and `eras`.
record::Keeping keeping(Nanos keep, const vehicle::Vehicle& vehicle, const verify::Checker& checker,
                        const store::KnownEras& eras,
                        std::function<std::vector<record::ProgramFailure>()> failures);

}  // namespace kestrel::sim
