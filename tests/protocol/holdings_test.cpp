// What a holder's table makes of lists, chunks and reports.
#include "protocol/core/log/holdings.hpp"

#include "log_bench.hpp"

namespace kestrel::protocol::core::bench {
namespace {

// It is computer 2's.
struct Table : LogBench {
  static constexpr SeatSet kHolder = 0b100;

  Table() {
    while (end < 400) order(kSample);
    refills = true;  // until no disk counts as lost
    run(1s);
    refills = false;
    table.begin(0);
    for (const Seat seat : {0, 1, 2}) list(seat);
  }
  void list(Seat seat) { table.on_list(seat, Page(plan(), page_of(seat, 0, {Query::holdings}))); }
  void report_gap(Seat seat, Range gap) {
    table.on_denied(gap, seat);
    table.on_lacked(gap, seat_bit(seat));
  }
  Position next() { return table.next(kComputers, kHolder).value().range.first; }

  std::vector<std::byte> memory = std::vector<std::byte>(1 << 14);
  Arena arena{memory};
  Holdings table{plan(), arena};
};

TEST_F(Table, BelievesNoListOfADiskThatWasReplacedUnnoticed) {
  table.on_lost(0);
  report_gap(0, {0, end});
  table.on_passed({0, end}, kComputers);
  table.on_lacked({end, end + 1}, 0b001);
  for (const Range gap : {Range{100, 120}, Range{300, 320}}) report_gap(0, gap);
  EXPECT_EQ(table.need_at(110, kComputers).lackers, 0b001);
  EXPECT_EQ(table.need_at(310, kComputers).lackers, 0b001);
}

TEST_F(Table, PutsFirstWhatIsOnlyPresumedOfADiskThatMissesChunks) {
  table.on_blank(0);
  table.on_passed({0, end}, kComputers);
  report_gap(0, {100, 120});
  table.on_copied({0, 100}, 0b001);
  table.on_blank(1);
  EXPECT_EQ(next(), 100);
  table.on_passed({100, 120}, kComputers);
  EXPECT_EQ(next(), 120);
  table.on_passed({120, end}, kComputers);
  EXPECT_EQ(next(), 0);
}

TEST_F(Table, PutsFirstWhatIsOnlyPresumedOfAnOldDisk) {
  table.on_lacked({end, end + 20}, 0b100);
  table.on_copied({end, end + 20}, 0b011);
  table.on_passed({end, end + 20}, kComputers);
  table.on_blank(0);
  EXPECT_EQ(table.next(kComputers, 0b010).value().range.first, end);
}

TEST_F(Table, PutsFirstWhatAComputerMayHaveMissedAsItRestarted) {
  const Position restarted_at = end;
  table.on_plea(0b010, restarted_at);
  while (end < 500) order(kSample, 0b101);
  table.on_copied({restarted_at, end}, kHolder);
  table.on_blank(0);
  EXPECT_EQ(next(), restarted_at);
  table.on_return(0b010, restarted_at);
  EXPECT_EQ(next(), 0);
}

TEST_F(Table, PutsFirstWhatNoNewDiskHasAmongEntriesWithOneCopy) {
  table.begin(0);
  table.on_copied({100, end}, kHolder);
  for (const Seat seat : {0, 1}) table.on_blank(seat);
  table.on_copied({0, 100}, 0b001);
  table.on_lacked({0, 100}, kHolder);
  EXPECT_EQ(table.next(kComputers, kAllSeats).value().range.first, 100);
}

TEST_F(Table, KeepsTheLastCopiesInViewWhileADiskReportsHundredsOfGaps) {
  constexpr Position kEnd = 10'000;
  table.on_copied({0, kEnd}, kHolder);
  for (const Seat seat : {0, 1}) table.on_blank(seat);
  table.on_passed({0, 6'000}, kComputers);
  for (Position first = 0; first < 6'000; first += 20) report_gap(0, {first, first + 10});
  const Need need = table.next(kComputers, kHolder).value();
  EXPECT_TRUE(need.range.first == 6'000 && need.range.end == kEnd && need.lackers == 0b011);
}

TEST_F(Table, CountsOnNothingBeyondTheEndOfAListThatWasCutShort) {
  for (int gaps = 0; gaps < 500; ++gaps) {
    order(kSample);
    order(kSample, 0b110);
  }
  run(100ms);
  table.on_blank(1);
  for (const Seat seat : {2, 0}) list(seat);
  EXPECT_EQ(table.need_at(0, kComputers).doubt, 0);
  EXPECT_GT(table.need_at(end - 1, kComputers).doubt, 0);
}

// One era has passed from its first number to the next.
struct TableOfAGrownEra : Table {
  static constexpr Position kFirst = era_base(2) - 100;

  TableOfAGrownEra() {
    end = kFirst;
    while (end < kFirst + 200)
      order(kSample, end < kFirst + 50 || end >= kFirst + 100 ? kComputers : kHolder);
    run(100ms);
    for (const Seat seat : {0, 1, 2}) list(seat);
  }
};

TEST_F(TableOfAGrownEra, TakesNoEntriesForTheEndOfAnEra) {
  EXPECT_NE(table.alarm(kComputers, 0, {kFirst, end}), Alarm::none);
  EXPECT_FALSE(table.tail(kComputers, kFirst));
}

TEST_F(TableOfAGrownEra, TellsThatFromAnEraThatHasEnded) {
  EXPECT_EQ(table.alarm(kComputers, 0, {era_base(2), end}), Alarm::none);
  EXPECT_EQ(table.tail(kComputers, era_base(2)).value().range.first, kFirst + 50);
}

}  // namespace
}  // namespace kestrel::protocol::core::bench
