// Turns a record's attempts, which are stored as they end, into output in time order.
#pragma once

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "trace/export.hpp"

namespace kestrel::trace {

void for_each_attempt(const record::Reader& run, const Window& window,
                      const std::function<void(const record::Attempt&)>& visit);

template <class Item>
class TimeSorter {
 public:
  // `describe` gets each attempt, and calls add() for whatever happens during it. `write` gets those times
  // and items in order, and those of one instant as they were added.
  void play(const record::Reader& run, const Window& window, auto describe, auto write) {
    const Nanos horizon = kLongestAttemptBits * window.rates(run).bit_time();
    // What was added beforehand may lie hours ahead, and would be in the way until then.
    std::ranges::stable_sort(added_, {}, &Timed::at);
    const std::vector<Timed> early = std::exchange(added_, {});
    auto next_early = early.begin();
    const auto add_early = [&](Nanos before) {
      for (; next_early != early.end() && next_early->at < before; ++next_early)
        added_.push_back(*next_early);
    };
    for_each_attempt(run, window, [&](const record::Attempt& attempt) {
      add_early(attempt.start + horizon);
      describe(attempt);
      sort_in();
      if (!waiting_.empty() && waiting_.front().at < attempt.start - 4 * horizon)
        release(attempt.start - horizon, write);
    });
    add_early(kNever);
    sort_in();
    release(kNever, write);
  }
  void add(Nanos at, Item item) { added_.push_back({at, std::move(item)}); }

 private:
  // Far longer than a frame with its error and overload frames.
  static constexpr int kLongestAttemptBits = 5000;

  struct Timed {
    Nanos at;
    Item item;
  };

  // It merges from the back, since an attempt overlaps only the last few.
  void sort_in() {
    if (!std::ranges::is_sorted(added_, {}, &Timed::at)) std::ranges::stable_sort(added_, {}, &Timed::at);
    std::size_t older = waiting_.size();
    waiting_.resize(older + added_.size());
    for (auto place = waiting_.rbegin(); !added_.empty(); added_.pop_back()) {
      while (older > 0 && waiting_[older - 1].at > added_.back().at) *place++ = std::move(waiting_[--older]);
      *place++ = std::move(added_.back());
    }
  }

  void release(Nanos before, auto& write) {
    auto next = waiting_.begin();
    for (; next != waiting_.end() && next->at < before; ++next) write(next->at, next->item);
    waiting_.erase(waiting_.begin(), next);
  }

  std::vector<Timed> added_;
  std::vector<Timed> waiting_;  // by time
};

}  // namespace kestrel::trace
