// The stack that goes with this build's hardware. `Stack` is core::Node or core::Computer.
#pragma once

#include "protocol/core/on_stock_adapter.hpp"

namespace kestrel::firmware {

// KESTREL_STOCK_ADAPTERS adds the rules for controllers that cannot abort a frame. It is off so that other
// firmware does not carry them. Turn it on only if the vehicle has `adapter = "stock"`. See
// journal/stock-adapters.md.
#ifdef KESTREL_STOCK_ADAPTERS
template <class Stack>
using Fitted = protocol::core::OnStockAdapter<Stack>;
#else
template <class Stack>
using Fitted = Stack;
#endif

}  // namespace kestrel::firmware
