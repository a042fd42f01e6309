#include "record/state.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <set>

namespace kestrel::record {
namespace {

struct Stored {
  std::map<int, std::deque<std::optional<Nanos>>> times;
  std::uint32_t count = 0;
  std::set<std::string> names;
  std::string_view cause;

  KESTREL_SAVED(times, count, names, cause);
};

// As a later release may have it.
struct Revised {
  std::string_view cause;
  int added = 7;
  std::uint64_t count = 0;
  std::map<int, std::deque<std::optional<Nanos>>> times;
  std::set<std::string> names{"own"};

  KESTREL_SAVED_EXCEPT((names), cause, added, count, times);
};

TEST(State, LoadsAfterMembersHaveBeenAddedWidenedAndReordered) {
  const Stored stored{{{-1, {kLongAgo, std::nullopt}}}, UINT32_MAX, {"a"}, "cause"};
  Revised revised;
  revised.times[5] = {kNever};
  load_state(save_state(stored), revised);
  EXPECT_EQ(revised.times, stored.times);
  EXPECT_EQ(revised.count, UINT32_MAX);
  EXPECT_EQ(revised.cause, "cause");
  EXPECT_EQ(revised.added, 7);
  EXPECT_EQ(revised.names, std::set<std::string>{"own"});
}

}  // namespace
}  // namespace kestrel::record
