#include "trace/merger.hpp"

#include <algorithm>

namespace kestrel::trace {
namespace {

// The two copies of a frame may be half as many lines apart.
constexpr std::size_t kLookAhead = 1024;
// The protocol repeats frames, but not so many in a row.
constexpr std::size_t kSureRun = 6;
// Two copies' times may differ by this much more than the jitter so far. A repeat cannot come so soon.
constexpr Nanos kLeastSlack = std::chrono::microseconds(40);
// Equal frames that both interfaces show next are two only if they are further apart.
constexpr Nanos kLongestDelay = std::chrono::milliseconds(2);
constexpr int kJitterMemory = 256;  // pairs

}  // namespace

void Merger::on_frame(BusId bus, const Captured& seen) {
  waiting_.at(bus).push_back(seen);
  while (waiting_[0].size() + waiting_[1].size() > kLookAhead) pass_one();
}

void Merger::finish() {
  while (!waiting_[0].empty() || !waiting_[1].empty()) pass_one();
}

void Merger::pass_one() {
  if (waiting_[0].empty() || waiting_[1].empty()) return pass_single(waiting_[0].empty() ? 1 : 0);
  const Twin oldest = rate(0, 0);
  if (oldest.run == kSureRun) return pass_pair(true);
  const std::optional<Twin> of_first = later_twin(0);
  const std::optional<Twin> of_second = later_twin(1);
  const bool near = oldest.timely || !skew_ || -oldest.nearness <= kLongestDelay;
  if (oldest.run != 0 && near && oldest >= std::max(of_first, of_second)) return pass_pair(false);
  // The frames before a twin are those that the other interface lacks.
  pass_single(of_first == of_second ? earlier() : of_first > of_second ? 1 : 0);
}

void Merger::pass_pair(bool sure) {
  if (sure) {
    const Nanos skew = waiting_[1].front().at - waiting_[0].front().at;
    const Nanos change = std::min(std::chrono::abs(skew - skew_.value_or(skew)), kLongestDelay);
    jitter_ = std::max(jitter_ - jitter_ / kJitterMemory, change);
    skew_ = skew;
  }
  visit_(waiting_[0].front());
  for (auto& frames : waiting_) frames.pop_front();
}

void Merger::pass_single(BusId bus) {
  Captured seen = waiting_[bus].front();
  waiting_[bus].pop_front();
  if (bus != 0) seen.at -= skew_.value_or(Nanos{0});
  visit_(seen);
}

// One that is much further down the file is later whatever its time, and its copy may not have been read yet.
BusId Merger::earlier() const {
  const Captured& first = waiting_[0].front();
  const Captured& second = waiting_[1].front();
  const BusId above = first.line < second.line ? 0 : 1;
  const std::deque<Captured>& ahead = waiting_[above];
  if (!skew_ ||
      (ahead.size() > kLookAhead / 2 && ahead[kLookAhead / 2].line < std::max(first.line, second.line)))
    return above;
  return first.at <= second.at - *skew_ ? 0 : 1;
}

Merger::Twin Merger::rate(std::size_t first, std::size_t second) const {
  const std::size_t most = std::min({kSureRun, waiting_[0].size() - first, waiting_[1].size() - second});
  std::size_t run = 0;
  while (run < most && waiting_[0][first + run].frame == waiting_[1][second + run].frame) ++run;
  if (run == 0) return {};
  const Nanos apart =
      std::chrono::abs(waiting_[1][second].at - skew_.value_or(Nanos{0}) - waiting_[0][first].at);
  return {apart <= 2 * jitter_ + kLeastSlack, run, -apart};
}

// The likeliest copy of that interface's oldest frame, other than the other's oldest.
std::optional<Merger::Twin> Merger::later_twin(BusId bus) const {
  std::optional<Twin> best;
  for (std::size_t index = 1; index < waiting_[1 - bus].size(); ++index) {
    const Twin twin = bus == 0 ? rate(0, index) : rate(index, 0);
    if (twin.timely || twin.run == kSureRun) best = std::max(best, std::optional(twin));
  }
  return best;
}

}  // namespace kestrel::trace
