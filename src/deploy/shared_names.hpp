// Every node of a simulated vehicle decodes the same names.
#pragma once

#include "protocol/core/codec/names.hpp"

namespace kestrel::deploy {

// As core::decode_names, but each thread keeps its latest results.
std::size_t shared_names(const protocol::core::Plan& plan, protocol::core::Names names,
                         std::span<protocol::core::Rank> into);

}  // namespace kestrel::deploy
