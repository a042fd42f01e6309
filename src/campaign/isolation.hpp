// Runs work in forked children, so that a crash or a hang costs one result and nothing else.
// Only a shard::CopyError is thrown again in the parent, since it is no result of the work.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "shard/ledger.hpp"

namespace kestrel::campaign {

using shard::Json;

struct Isolated {
  std::optional<Json> result;
  std::string cause;  // without a result: "hang", "exception" or the signal's name
  std::string words;  // without a result: what the child wrote to standard error
};

// What was disturbed this often in a row has probably done it to itself.
inline constexpr int kTriesIfDisturbed = 3;

// The limit is on processor time, so a busy host does not look like a hang. A child that is killed from
// outside says nothing about the work, so it is started again.
Isolated isolate(const std::function<Json()>& work, std::chrono::seconds limit,
                 int most_tries = kTriesIfDisturbed);
// Puts the limits of such a child on this process.
void limit_process(std::chrono::seconds limit);
// A program built with a sanitizer reserves far more than the limit on a run of generated traffic.
void allow_programs_their_memory();

// Up to `jobs` children at once. `done` runs in this process, in order of completion.
// Once `is_over` says so, it starts none but the first.
// Throws if a child dies: `work` must itself isolate whatever may crash.
void for_each_in_parallel(std::span<const std::uint64_t> items, int jobs,
                          const std::function<Json(std::uint64_t)>& work,
                          const std::function<void(std::uint64_t, const Json&)>& done,
                          const std::function<bool()>& is_over = {});

// The cores that this process may use.
int core_count();

}  // namespace kestrel::campaign
