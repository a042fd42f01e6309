// The characters that a web page or a word processor leaves in text that is pasted from it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kestrel::dbc {

// How many bytes the space beyond ASCII has that begins there, such as a no-break space, or 0.
std::size_t pasted_space_at(std::string_view text, std::size_t at);
// Names the word's first character that cannot be seen, or that only looks like a quote or a minus.
std::optional<std::string> pasted_mark_in(std::string_view word);

}  // namespace kestrel::dbc
