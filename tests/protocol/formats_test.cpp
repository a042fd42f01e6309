#include <gtest/gtest.h>

#include <set>

#include "protocol/core/codec/control.hpp"
#include "protocol/core/codec/decode.hpp"

namespace kestrel::protocol::core {
namespace {

can::Frame of_size(int size) {
  return size == FormatRow::kRemote ? can::Frame{.remote = true} : frame_of(0, size);
}

TEST(Formats, EachBelongsToAKindAndIsFoundByItsSize) {
  std::set<Format> found;
  for (const KindRow& kind : kKinds) {
    for (const FormatRow& row : std::span(&row_of(kind.first), &row_of(kind.last) + 1)) {
      EXPECT_EQ(format_of(kind.kind, of_size(row.size)), row.format) << kind.label << " " << row.size;
      found.insert(row.format);
    }
  }
  EXPECT_EQ(found.size(), kFormats.size());
}

// Otherwise another plan's frame could end a term, found an era or take a node out.
TEST(Formats, AStrangeSizeMeansAFormatWhoseSealThenFails) {
  for (const Kind kind : {Kind::carry, Kind::pledge, Kind::hello, Kind::time, Kind::member}) {
    for (const int size : {0, 9, 15}) {
      const Sealed form(format_of(kind, of_size(size)));
      ASSERT_LT(form.value_bits, 8 * form.size) << row_of(kind).label;
      can::Frame frame = form.frame(0, 0, 0);
      ASSERT_TRUE(form.fits(frame, 0));
      frame.dlc = static_cast<std::uint8_t>(size);
      EXPECT_FALSE(form.fits(frame, 0));
    }
  }
}

TEST(Formats, FieldsGoLowestFirstAndAreCutToTheirWidths) {
  std::uint64_t length = 0x1234;  // not a constant, of which the compiler would warn
  const can::Frame frame = kStand.frame(300, {length, 2, 3, 1, 0xFD}, 7);
  EXPECT_EQ(low_bits(word_of(frame), 31), 0x034U | 2U << 9 | 3U << 18 | 1U << 27 | 5U << 28);
  const msg::Stand read = kStand.value(frame);
  EXPECT_TRUE(read.place == 0x034 && read.vouched == 2 && read.held == 3 && read.calls == 1 &&
              read.salt == 5);
}

TEST(Formats, ASealCoversTheValueTheIdentifierAndWhatIsKnown) {
  const can::Frame frame = kCarry.frame(300, {17, 5, 1}, 7);
  EXPECT_TRUE(kCarry.fits(frame, 7));
  EXPECT_FALSE(kCarry.fits(frame, 8));
  EXPECT_FALSE(kCarry.fits(frame_of(301, frame.dlc, word_of(frame)), 7));
  for (int bit = 0; bit < 8 * kCarry.size; ++bit)
    EXPECT_FALSE(kCarry.fits(frame_of(300, frame.dlc, word_of(frame) ^ std::uint64_t{1} << bit), 7)) << bit;
}

}  // namespace
}  // namespace kestrel::protocol::core
