// The pages of one range of a refill, frame by frame.
#include "log_bench.hpp"
#include "protocol/core/log/page_server.hpp"

namespace kestrel::protocol::core::bench {
namespace {

class Streaming : public LogBench {
 protected:
  static constexpr Position kEnd = 512;

  Streaming() {
    for (int i = 0; i < 2000; ++i) order(kSample);
    server_.begin({0, kEnd});
  }

  std::optional<can::Frame> next_frame() {
    node(0).context.now += 100us;
    server_.poll(true, true);
    const auto frame = node(0).take_frame();
    if (frame && plan().use_of(*frame).kind != Kind::refill) return next_frame();
    if (frame) server_.on_sent(*frame);
    return frame;
  }
  // As read by a computer that has heard nothing before it.
  std::optional<Range> next_page() {
    std::vector<std::byte> memory(2 * page_bytes(Kind::refill));
    Arena arena{memory};
    ParcelReader reader{plan(), Kind::refill, page_bytes(Kind::refill), arena};
    while (const auto frame = next_frame()) {
      if (is_head(*frame)) {
        reader.on_head(*frame);
      } else if (const auto bytes = reader.on_part(*frame)) {
        Page page(plan(), *bytes);
        Entry entry;
        for (Position position = 0; page.read(position, entry);) EXPECT_EQ(entry.data, log.at(position).data);
        last_ = page.last;
        return Range{page.from, page.next};
      }
    }
    return std::nullopt;
  }

  std::vector<std::byte> memory_ = std::vector<std::byte>(2 * page_bytes(Kind::refill));
  Arena arena_{memory_};
  RefillServer server_{node(0).context, node(0).transmitter, arena_};
  bool last_ = false;
};

TEST_F(Streaming, PagesFollowEachOtherToTheEndOfTheRangeAndOnlyTheLastSaysSo) {
  Position reached = 0;
  while (const auto page = next_page()) {
    EXPECT_EQ(std::exchange(reached, page->end), page->first);
    EXPECT_EQ(last_, reached == kEnd);
  }
  EXPECT_EQ(reached, kEnd);
}

TEST_F(Streaming, PagesGrowUntilOneIsMissed) {
  Range page{};
  for (int i = 0; i < 6; ++i) {
    const Range before = std::exchange(page, next_page().value());
    EXPECT_GT(page.end - page.first, before.end - before.first);
  }
  server_.begin({page.first, kEnd});
  const Range again = next_page().value();
  EXPECT_EQ(again.first, page.first);
  EXPECT_LT(again.end - again.first, (page.end - page.first) / 3);
}

TEST_F(Streaming, NoPageFollowsAStop) {
  ASSERT_TRUE(next_page());
  server_.stop();
  EXPECT_FALSE(next_page());
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
