// Judges the volumes of a record side by side. See journal/checking-on-all-cores.md.
#pragma once

#include "record/reader.hpp"
#include "verify/checker.hpp"

namespace kestrel::store {

// A checker that is just as if it had been told the whole record from its start.
std::unique_ptr<verify::Checker> check_record(const record::Reader& reader, record::Position log_from);

}  // namespace kestrel::store
