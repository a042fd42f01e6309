#include "sim/backlog.hpp"

#include <gtest/gtest.h>

namespace kestrel::sim {
namespace {

// It goes back into the log that every node reads.
TEST(Backlog, IsAddressedToItsOwnNodeAlone) {
  constexpr NodeSet kEveryone = 7;
  Backlog backlog(1, 8, false);
  backlog.add({.event = {.bus = 0}, .receivers = kEveryone});
  backlog.add({.event = {.bus = 1}, .receivers = kEveryone, .edge = wire::Edge::busy});
  const std::vector<wire::Report> reports = std::move(backlog).drain({});
  EXPECT_EQ(reports.size(), 3U);
  for (const wire::Report& report : reports) EXPECT_EQ(report.receivers | report.senders, only(1));
}

}  // namespace
}  // namespace kestrel::sim
