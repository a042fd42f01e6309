#include "node/message_numbers.hpp"

#include <gtest/gtest.h>

namespace kestrel::node {
namespace {

TEST(MessageNumbers, GoOnPastEachWrapWithOutcomesFromBeforeIt) {
  MessageNumbers numbers;
  for (std::uint64_t n = 1 << 30; n <= std::uint64_t{3} << 32; n += 1 << 30) {
    for (const std::uint64_t each : {n - 1, n, n - 3000, n + 1, n - 1, n})
      EXPECT_EQ(numbers.widen(static_cast<std::uint32_t>(each)), each);
  }
}

}  // namespace
}  // namespace kestrel::node
