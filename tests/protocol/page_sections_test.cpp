// What a reader may write of a refill's page before the whole of it has come.
#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

// The parameter is the size of every other entry.
class PageSections : public LogBench, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr Position kEnd = 2000;

  PageSections() {
    for (Position position = 1; position < kEnd; ++position) {
      const std::vector<std::uint8_t> body = body_at(position);
      const Entry entry = Entry::message(kSample, body);
      store().write(position, {&entry, 1});
    }
  }

  Store& store() { return *node(0).store; }
  static std::vector<std::uint8_t> body_at(Position position) {
    return std::vector(position % 2 == 0 ? 8 : GetParam(), static_cast<std::uint8_t>(position));
  }
  std::vector<std::uint8_t> page_from(Position from, std::size_t enough, bool in_sections = true) {
    std::vector<std::uint8_t> bytes(page_bytes(Kind::refill));
    const Ask ask{.query = Query::refill, .from = from, .end = kEnd, .in_sections = in_sections};
    bytes.resize(write_page(plan(), store(), {}, 0, ask, bytes, enough).size);
    return bytes;
  }
  // Returns the end of its entries.
  static Position read(Page page) {
    Position expected = page.from;
    Entry entry;
    for (Position position = 0; page.read(position, entry); ++expected) {
      EXPECT_EQ(position, expected);
      EXPECT_TRUE(std::ranges::equal(entry.bytes(), body_at(position))) << position;
    }
    EXPECT_EQ(page.next, expected);
    return expected;
  }
  // The ends of what it may write, as the page comes byte by byte.
  static std::vector<Position> take_all(ByteSpan bytes) {
    std::vector<Position> ends;
    Sections sections;
    for (std::size_t size = 0; size <= bytes.size(); ++size) {
      if (const auto page = sections.take(plan(), bytes.first(size))) ends.push_back(read(*page));
    }
    return ends;
  }
};

TEST_P(PageSections, EachIsReadOnceAsItEnds) {
  const auto bytes = page_from(1, page_bytes(Kind::refill));
  const std::vector<Position> ends = take_all(bytes);
  ASSERT_GE(ends.size(), GetParam() < 64 ? 6U : 2U);
  EXPECT_EQ(std::ranges::adjacent_find(ends, std::greater_equal{}), ends.end());
  EXPECT_LE(ends.back(), read({plan(), bytes}));
  EXPECT_TRUE(take_all(page_from(1, page_bytes(Kind::refill), false)).empty());
}

TEST_P(PageSections, PagesOfAnyLengthAreWholeAndBeginAlike) {
  const auto longest = page_from(1, page_bytes(Kind::refill));
  for (std::size_t enough = 80; enough < page_bytes(Kind::refill); enough += 7) {
    const auto bytes = page_from(1, enough);
    EXPECT_GT(read({plan(), bytes}), 1U);
    EXPECT_TRUE(std::equal(bytes.begin(), bytes.end() - 1, longest.begin())) << enough;
  }
  for (Position from = kEnd - 5; from < kEnd; ++from) EXPECT_EQ(read({plan(), page_from(from, 1000)}), kEnd);
}

TEST_P(PageSections, NoneIsReadFromAWrongBitOn) {
  auto bytes = page_from(1, 400);
  const std::size_t whole = take_all(bytes).size();
  std::size_t cut_short = 0;
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    bytes[bit / 8] ^= 1U << bit % 8;
    cut_short += take_all(bytes).size() < whole ? 1 : 0;
    bytes[bit / 8] ^= 1U << bit % 8;
  }
  EXPECT_GE(cut_short, 4 * bytes.size());
}

INSTANTIATE_TEST_SUITE_P(Sizes, PageSections, testing::Values(0, 3, 8, 64, 256));

}  // namespace
}  // namespace kestrel::protocol::core::bench
