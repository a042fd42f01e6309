#include "trace/time_sorter.hpp"

namespace kestrel::trace {
namespace {

// Far longer than a frame with its error and overload frames.
constexpr int kLongestAttemptBits = 5000;

class AttemptFilter final : public record::Observer {
 public:
  AttemptFilter(const Window& window, const std::function<void(const record::Attempt&)>& visit)
      : window_(window), visit_(visit) {}

  void on_attempts(std::span<const record::Attempt> attempts) override {
    for (const record::Attempt& attempt : attempts) {
      const bool in_time = attempt.start >= window_.from && attempt.start < window_.to;
      if (in_time && contains(window_.buses, attempt.bus)) visit_(attempt);
    }
  }
  void on_boot(std::span<const record::Attempt> attempts) override { on_attempts(attempts); }

 private:
  const Window& window_;
  const std::function<void(const record::Attempt&)>& visit_;
};

}  // namespace

void for_each_attempt(const record::Reader& run, const Window& window,
                      const std::function<void(const record::Attempt&)>& visit) {
  AttemptFilter filter(window, visit);
  run.replay(filter, {.history = false, .from = window.from, .to = window.to});
}

void TimeSorter::play(const record::Reader& run, const Window& window, const Describe& describe,
                      const Write& write) {
  const Nanos horizon = kLongestAttemptBits * run.info().vehicle.bit_time();
  for_each_attempt(run, window, [&](const record::Attempt& attempt) {
    describe(attempt, *this);
    release(attempt.start - horizon, write);
  });
  release(kNever, write);
}

void TimeSorter::release(Nanos before, const Write& write) {
  for (auto next = waiting_.begin(); next != waiting_.end() && next->first < before;
       next = waiting_.erase(next)) {
    write(next->first, next->second);
  }
}

}  // namespace kestrel::trace
