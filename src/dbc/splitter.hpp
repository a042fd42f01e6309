// Splits DBC text into statements. It works on bytes, so Windows-1252 and UTF-8 files read alike.
#pragma once

#include <string_view>
#include <vector>

#include "dbc/statement.hpp"

namespace kestrel::dbc {

// Whether a statement can start with it.
bool is_keyword(std::string_view word);

// Skips //, # and /* */ comments. Throws Mistake for any other text that is no part of a statement.
std::vector<Statement> split_statements(std::string_view text, std::vector<Remark>& remarks);

}  // namespace kestrel::dbc
