#include "os/event_loop.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "os/fd.hpp"

namespace kestrel::os {
namespace {

using namespace std::chrono_literals;

TEST(EventLoop, CallsBackOnlyForWhatIsReadableAndWatched) {
  EventLoop loop;
  const Fd bell(::eventfd(0, 0));
  int calls = 0;
  EventLoop::Watch watch = loop.on_readable(bell.get(), [&] { ++calls; });
  loop.run_once(1ms);
  EXPECT_EQ(calls, 0);
  ::eventfd_write(bell.get(), 1);
  loop.run_once();
  loop.run_once(0ms);
  EXPECT_EQ(calls, 2);
  watch.reset();
  loop.run_once(1ms);
  EXPECT_EQ(calls, 2);
}

TEST(EventLoop, ACallbackMayEndItsOwnWatchAndAnotherThatIsReady) {
  EventLoop loop;
  const std::array bells{Fd(::eventfd(1, 0)), Fd(::eventfd(1, 0))};
  std::vector<EventLoop::Watch> watches;
  int calls = 0;
  for (const Fd& bell : bells) {
    watches.push_back(loop.on_readable(bell.get(), [&] {
      watches.clear();
      ++calls;
    }));
  }
  loop.run_once();
  EXPECT_EQ(calls, 1);
}

TEST(EventLoop, PassesOnWhatACallbackThrowsAndGoesOnWorking) {
  EventLoop loop;
  const Fd bell(::eventfd(1, 0));
  const EventLoop::Watch watch = loop.on_readable(bell.get(), [] { throw std::range_error("as asked"); });
  for (int round = 0; round < 2; ++round) EXPECT_THROW(loop.run_once(), std::range_error);
}

}  // namespace
}  // namespace kestrel::os
