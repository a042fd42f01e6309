// What a campaign's report says of the marks that it aimed at.
#pragma once

#include "campaign/moments.hpp"

namespace kestrel::campaign {

std::string marks_text(const std::map<std::string, MarkTally>& marks);
// Whether that campaign had --around, and none of its runs reached anything that it names.
bool was_never_aimed(const nlohmann::json& summary);

}  // namespace kestrel::campaign
