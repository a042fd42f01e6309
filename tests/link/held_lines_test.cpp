#include "link/held_lines.hpp"

#include <gmock/gmock.h>

namespace kestrel::link {
namespace {

using Outcome = HeldLines::Outcome;
using Piece = std::vector<std::byte>;
using testing::ElementsAre;

const Piece kOne(3, std::byte{1});
const Piece kTwo(9, std::byte{2});
const Piece kThree(5, std::byte{3});

TEST(HeldLines, HandsOverJustWhatTheBusLacksEvenAsTheCountWraps) {
  const auto held = std::make_unique<HeldLines>();
  held->add(kThree);
  held->clear(UINT32_MAX);
  for (const Piece& piece : {kOne, kTwo, kThree}) EXPECT_EQ(held->add(piece), Outcome::held);
  EXPECT_THAT(split_pieces(held->hand_over(UINT32_MAX)), ElementsAre(kOne, kTwo, kThree));
  EXPECT_THAT(split_pieces(held->hand_over(0)), ElementsAre(kTwo, kThree));
  EXPECT_TRUE(held->hand_over(2).empty());
  EXPECT_TRUE(held->hand_over(3).empty()) << "the bus has one that found no room";
}

TEST(HeldLines, AProgramCanNeitherAddNorClearOnceTheyAreHandedOver) {
  const auto held = std::make_unique<HeldLines>();
  held->add(kOne);
  held->hand_over(0);
  held->clear(1);
  EXPECT_EQ(held->add(kTwo), Outcome::too_late);
  EXPECT_THAT(split_pieces(held->hand_over(0)), ElementsAre(kOne));
}

TEST(HeldLines, HasRoomAgainOnceTheBusHasThem) {
  const auto held = std::make_unique<HeldLines>();
  const Piece large(600'000);
  EXPECT_EQ(held->add(large), Outcome::held);
  EXPECT_EQ(held->add(large), Outcome::no_room);
  held->clear(2);
  EXPECT_EQ(held->add(large), Outcome::held);
}

TEST(HeldLines, ASizeThatIsWrongReachesNoFurtherThanTheBytesGiven) {
  EXPECT_THAT(split_pieces(Piece(20, std::byte{0xFF})), ElementsAre(testing::SizeIs(12)));
}

}  // namespace
}  // namespace kestrel::link
