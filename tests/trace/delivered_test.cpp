#include "trace/delivered.hpp"

#include <gmock/gmock.h>

namespace kestrel::trace {
namespace {

using Bytes = std::vector<std::uint8_t>;

TEST(Delivered, AMessageOverEightBytesIsAPaddedFdFrame) {
  EXPECT_EQ(format_message({0x12, false}, Bytes{}), "012#");
  EXPECT_EQ(format_message({0x12, true}, Bytes(8, 0xAB)), "00000012#ABABABABABABABAB");
  EXPECT_EQ(format_message({0x12, false}, Bytes(9, 1)), "012##0010101010101010101000000");
  EXPECT_EQ(format_message({0x12, false}, Bytes(64, 0x11)), "012##0" + std::string(128, '1'));
}

}  // namespace
}  // namespace kestrel::trace
