#include "os/event_loop.hpp"

#include <ev.h>
#include <poll.h>

#include <stdexcept>

namespace kestrel::os {

struct EventLoop::Watcher : ev_io {
  EventLoop& owner;
  std::function<void()> callback;
};

void EventLoop::Unwatch::operator()(Watcher* watcher) const {
  ev_io_stop(watcher->owner.loop_, watcher);
  std::erase(watcher->owner.ready_, watcher);
  delete watcher;
}

EventLoop::EventLoop(Backend backend)
    : loop_(ev_loop_new(unsigned{EVFLAG_NOENV} |
                        (backend == Backend::poll ? EVBACKEND_POLL : EVBACKEND_EPOLL))) {
  if (loop_ == nullptr) throw std::runtime_error("libev cannot make an event loop");
}

EventLoop::~EventLoop() { ev_loop_destroy(loop_); }

EventLoop::Watch EventLoop::on_readable(int descriptor, std::function<void()> callback) {
  // The callback itself waits until libev has returned, since no exception may pass through that.
  const auto note = [](struct ev_loop* /*loop*/, ev_io* io, int /*events*/) {
    auto* watcher = static_cast<Watcher*>(io);
    watcher->owner.ready_.push_back(watcher);
  };
  Watch watch(new Watcher{{}, *this, std::move(callback)});
  ev_io* io = watch.get();
  ev_io_init(io, note, descriptor, EV_READ);
  ev_io_start(loop_, io);
  return watch;
}

void EventLoop::run_once(std::chrono::milliseconds patience) {
  const auto ignore = [](struct ev_loop* /*loop*/, ev_timer* /*timer*/, int /*events*/) {};
  ev_timer limit{};
  ev_timer_init(&limit, ignore, std::chrono::duration<double>(patience).count(), 0);
  if (patience.count() > 0) {
    ev_now_update(loop_);
    ev_timer_start(loop_, &limit);
  }
  ready_.clear();  // if a callback has thrown
  ev_run(loop_, patience.count() == 0 ? EVRUN_NOWAIT : EVRUN_ONCE);
  ev_timer_stop(loop_, &limit);
  while (!ready_.empty()) {
    const std::function<void()> callback =
        ready_.front()->callback;  // a copy, since it may end its own watch
    ready_.pop_front();
    callback();
  }
}

bool is_ready(int descriptor, short events, std::chrono::milliseconds patience) {
  pollfd watched{descriptor, events, 0};
  return ::poll(&watched, 1, static_cast<int>(patience.count())) > 0;
}

}  // namespace kestrel::os
