// The statements that describe signals, and what a stream keeps of them.
#pragma once

#include "dbc/database.hpp"

namespace kestrel::dbc {

// SG_. One that cannot be read gets a flaw, so that it costs the user only that signal.
Signal read_signal(const Statement& statement, std::vector<std::string_view>& receivers);
// SIG_VALTYPE_ and SG_MUL_VAL_, likewise.
void read_value_type(const Statement& statement, Signal& signal);
void read_multiplexing(const Statement& statement, Signal& signal);
// The pairs of VAL_ or VAL_TABLE_, from word `first` on.
void read_labels(const Statement& statement, std::size_t first, Signal& signal, std::vector<Remark>& remarks);

// With long names and start values. Each signal that is not among them gets a remark.
std::vector<vehicle::Signal> usable_signals(const Message& message, std::vector<Remark>& remarks);

}  // namespace kestrel::dbc
