// Turns the questions of --why into moments.
#pragma once

#include "record/reader.hpp"
#include "report/moments.hpp"
#include "report/questions.hpp"

namespace kestrel::report {

// A chain gives one moment for the whole pass, and then one for each of its messages. Throws
// vehicle::InputError if the run has no such message.
std::vector<Moment> answer(std::span<const Question> questions, const record::Reader& reader,
                           const verify::Verdict& verdict);

}  // namespace kestrel::report
