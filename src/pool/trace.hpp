// What two flights of one run must have in common.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <set>

#include "record/events.hpp"

namespace kestrel::pool {

struct Trace {
  std::uint64_t history = 0;       // a hash of its frames and events
  std::set<std::string> failures;  // who failed and how, without what may vary by machine or from run to run
  std::string words{};             // about the first of those, for messages

  bool operator==(const Trace& other) const { return history == other.history && failures == other.failures; }
  void add_failure(std::string failure, const std::string& text);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Trace, history, failures, words)

using Fly = std::function<Trace()>;

std::uint64_t hash_after(std::uint64_t hash, const record::Attempt& attempt);
// Events are summed, since nodes may report those of one instant in any order.
std::uint64_t hash_of(const record::Event& event);

// A worker's other cores wait for it.
inline constexpr Nanos kLongestRehearsal = std::chrono::milliseconds(400);

// A short flight of a job's programs on the submitter, which each worker must reproduce before it takes part.
// It is held only to what the submitter reproduces itself.
struct Rehearsal {
  Trace trace{};
  bool history_repeats = false;
  bool failures_repeat = false;
  std::string stray_failure{};      // in only one of the submitter's flights. The job must not pass.
  std::set<std::string> outputs{};  // files of the job that the submitter's flights write: see note_outputs()
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rehearsal, trace, history_repeats, failures_repeat, stray_failure, outputs)

}  // namespace kestrel::pool
