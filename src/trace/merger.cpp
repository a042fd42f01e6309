#include "trace/merger.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::trace {
namespace {

// The two copies of a frame may be half as many lines apart.
constexpr std::size_t kLookAhead = 1024;
// So many equal frames in a row are copies, unless all of them recur, as hellos and babble do.
constexpr std::size_t kSureRun = 6;
// A shorter series may have been sent twice, once on each bus. So it takes this many to show by
// themselves that one interface's clock has stepped.
constexpr std::size_t kLongRun = 128;
constexpr std::size_t kLookBack = 128;  // frames, for one that recurs
// Two copies' times may differ by this much more than the jitter so far. A repeat cannot come so soon.
constexpr Nanos kLeastSlack = std::chrono::microseconds(40);
// Equal frames that both interfaces show next are two only if they are further apart.
constexpr Nanos kLongestDelay = std::chrono::milliseconds(2);
constexpr int kJitterMemory = 256;   // pairs
constexpr int kDriftDivisor = 5000;  // two crystals are within 200 ppm of each other

}  // namespace

void Merger::on_frame(BusId bus, const Captured& seen) {
  sorted_ &= seen.at >= std::exchange(last_stamp_, seen.at);
  waiting_.at(bus).push_back(seen);
  while (waiting_[0].size() + waiting_[1].size() > kLookAhead) pass_one();
}

void Merger::finish() {
  while (!waiting_[0].empty() || !waiting_[1].empty()) pass_one();
}

void Merger::pass_one() {
  if (waiting_[0].empty() || waiting_[1].empty()) return pass_single(waiting_[0].empty() ? 1 : 0);
  const Twin oldest = rate(0, 0);
  if (oldest.run == kSureRun) {
    const std::optional<std::size_t> mark = -oldest.nearness <= kLeastSlack ? 0 : landmark(0, kSureRun);
    const bool sure = mark && are_copies(0, 0, *mark);
    if (sure) measure_skew(*mark);
    if (sure || oldest.timely) return pass_pair();
  }
  const std::optional<Twin> of_first = later_twin(0);
  const std::optional<Twin> of_second = later_twin(1);
  if (oldest.run != 0 && oldest >= std::max(of_first, of_second)) {
    // Among frames that recur, only the order of the lines can show that the clocks differ.
    const bool skewed = ((oldest.run == kSureRun || !skew_) && lines_contradict_times()) ||
                        (skew_ && !anchored_ && landmark(0, 1));
    if (skewed) measure_skew(0);
    if (skewed || oldest.timely || -oldest.nearness <= kLongestDelay + drift(0) || (!skew_ && landmark(0, 1)))
      return pass_pair();
  }
  // The frames before a twin are those that the other interface lacks.
  pass_single(of_first == of_second ? earlier() : of_first > of_second ? 1 : 0);
}

void Merger::measure_skew(std::size_t index) {
  const Nanos skew = waiting_[1][index].at - waiting_[0][index].at;
  // A guess may be out by the period of the frames that it came from, which is no jitter.
  if (!anchored_ && landmark(0, index + 1) == index) {
    anchored_ = true;
    skew_.reset();
  }
  const Nanos change = std::chrono::abs(skew - skew_.value_or(skew));
  largest_change_ = std::max(largest_change_, change);
  jitter_ = std::max(jitter_ - jitter_ / kJitterMemory, std::min(change, kLongestDelay));
  skew_ = skew;
  measured_at_ = waiting_[0][index].at;
}

// How far the clocks may have parted since the skew was measured, by that frame of the first interface.
Nanos Merger::drift(std::size_t first) const {
  return skew_ ? std::chrono::abs(waiting_[0][first].at - measured_at_) / kDriftDivisor : Nanos{0};
}

void Merger::pass_pair() {
  pass(waiting_[0].front());
  for (auto& frames : waiting_) frames.pop_front();
}

void Merger::pass_single(BusId bus) {
  Captured seen = waiting_[bus].front();
  waiting_[bus].pop_front();
  seen.at = time_of(bus, seen);
  seen.other_clock = std::exchange(last_single_, bus) != bus && !skew_;
  pass(seen);
}

void Merger::pass(const Captured& seen) {
  passed_.push_back(seen);
  if (passed_.size() > kLookBack) passed_.pop_front();
  visit_(seen);
}

// Among that interface's oldest frames, one that does not recur.
std::optional<std::size_t> Merger::landmark(BusId bus, std::size_t most) const {
  for (std::size_t index = 0; index < std::min(most, waiting_[bus].size()); ++index) {
    const auto count = [&](const std::deque<Captured>& frames) {
      return std::ranges::count(frames, waiting_[bus][index].frame, &Captured::frame);
    };
    if (count(passed_) == 0 && count(waiting_[0]) <= 1 && count(waiting_[1]) <= 1) return index;
  }
  return std::nullopt;
}

// Whether two equal runs are copies, given that frame `mark` of them does not recur.
bool Merger::are_copies(std::size_t first, std::size_t second, std::size_t mark) const {
  const Nanos step = apart(first + mark, second + mark);
  const Nanos slack = 2 * largest_change_ + kLongestDelay;
  if (std::chrono::abs(apart(first, second) - step) > slack) return false;
  return !anchored_ || std::chrono::abs(step) <= slack + drift(first) || lines_contradict_times() ||
         run_of(first, second, kLongRun) == kLongRun;
}

std::size_t Merger::run_of(std::size_t first, std::size_t second, std::size_t most) const {
  most = std::min({most, waiting_[0].size() - first, waiting_[1].size() - second});
  std::size_t run = 0;
  while (run < most && waiting_[0][first + run].frame == waiting_[1][second + run].frame) ++run;
  return run;
}

// Whether an interface's oldest frame is later than one of the other's that is further down the file.
bool Merger::lines_contradict_times() const {
  const auto is_misplaced = [&](BusId bus) {
    const Captured& oldest = waiting_[bus].front();
    return std::ranges::any_of(waiting_[1 - bus], [&](const Captured& other) {
      return other.line > oldest.line && time_of(1 - bus, other) < time_of(bus, oldest) - kLongestDelay;
    });
  };
  return !sorted_ && (is_misplaced(0) || is_misplaced(1));
}

Nanos Merger::time_of(BusId bus, const Captured& seen) const {
  return bus == 0 ? seen.at : seen.at - skew_.value_or(Nanos{0});
}

Nanos Merger::apart(std::size_t first, std::size_t second) const {
  return time_of(1, waiting_[1][second]) - waiting_[0][first].at;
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
  return apart(0, 0) >= Nanos{0} ? 0 : 1;
}

Merger::Twin Merger::rate(std::size_t first, std::size_t second) const {
  const std::size_t run = run_of(first, second, kSureRun);
  if (run == 0) return {};
  const Nanos distance = std::chrono::abs(apart(first, second));
  return {distance <= 2 * jitter_ + kLeastSlack, run, -distance};
}

// The likeliest copy of that interface's oldest frame, other than the other's oldest.
std::optional<Merger::Twin> Merger::later_twin(BusId bus) const {
  const std::optional<std::size_t> mark = landmark(bus, kSureRun);
  std::optional<Twin> best;
  for (std::size_t index = 1; index < waiting_[1 - bus].size(); ++index) {
    const std::size_t first = bus == 0 ? 0 : index;
    const std::size_t second = index - first;
    const Twin twin = rate(first, second);
    // Until the skew is known no time can speak against a run, so a short one with a landmark will do.
    const bool marked = mark && twin.run > (anchored_ ? kSureRun - 1 : *mark);
    if (twin.timely || (marked && are_copies(first, second, *mark)))
      best = std::max(best, std::optional(twin));
  }
  return best;
}

}  // namespace kestrel::trace
