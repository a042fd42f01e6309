// The stack that goes with this build's hardware. `Stack` is core::Node or core::Computer.
#pragma once

#include "protocol/core/on_stock_adapter.hpp"

namespace kestrel::firmware {

#ifdef KESTREL_STOCK_ADAPTERS
template <class Stack>
using Fitted = protocol::core::OnStockAdapter<Stack>;
#else
template <class Stack>
using Fitted = Stack;
#endif

}  // namespace kestrel::firmware
