// The planner's questions to the analysis, which lies above it and defines these.
#pragma once

#include "deploy/core_layout.hpp"

namespace kestrel::deploy {

// For all the bound's omissions and crashes, in the model "crashes".
bool is_proved(const vehicle::Vehicle& vehicle, const CoreLayout& layout);

// The dearer plan is proved for every part of the bound, in every model, for which the cheaper is.
bool keeps_every_proof(const vehicle::Vehicle& vehicle, const CoreLayout& cheaper, const CoreLayout& dearer);

}  // namespace kestrel::deploy
