// A guardian holds back a frame that its node has sent before, so each new try needs another.
#include <gtest/gtest.h>

#include "log_bench.hpp"
#include "protocol/core/codec/data.hpp"

namespace kestrel::protocol::core::bench {
namespace {

TEST(Salts, EachGivesAnotherFrameWithOrWithoutADate) {
  for (const std::uint16_t stamp : {std::uint16_t{5}, kUndated}) {
    std::vector<can::Frame> frames;
    for (std::uint8_t salt = 0; salt < kSalts; ++salt) {
      const can::Frame frame = long_frame(plan().streams[kSample], {.stamp = stamp, .salt = salt});
      EXPECT_EQ(std::ranges::count(frames, frame), 0) << "stamp " << stamp << ", salt " << +salt;
      frames.push_back(frame);
    }
  }
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
