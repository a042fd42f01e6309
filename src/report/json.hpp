// The data of a page. Its times are in microseconds.
#pragma once

#include <nlohmann/json.hpp>

#include "can/units.hpp"

namespace kestrel::report {

using Json = nlohmann::ordered_json;

inline std::int64_t micros(Nanos time) { return std::chrono::round<std::chrono::microseconds>(time).count(); }

}  // namespace kestrel::report
