// How often a message is sent, from its cycle times and send types and those of its signals.
#pragma once

#include <optional>

#include "can/units.hpp"
#include "dbc/database.hpp"

namespace kestrel::dbc {

struct Timing {
  Nanos period{};
  std::optional<Nanos> min_gap;
};

// Nothing, and a left_out remark, if no period applies. Throws Mistake for a time that is not a number.
std::optional<Timing> timing_of(const Message& message, std::optional<Nanos> default_period,
                                std::vector<Remark>& remarks);

}  // namespace kestrel::dbc
