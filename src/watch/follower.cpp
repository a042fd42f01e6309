#include "watch/follower.hpp"

#include <thread>

#include "record/history_filter.hpp"
#include "vehicle/input_error.hpp"
#include "watch/inspection.hpp"

namespace kestrel::watch {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{100};
// The bus of a run on another machine cannot be seen, so only a record that stands still shows that it died.
constexpr std::chrono::seconds kLongestQuiet{2};

enum class Bus : std::uint8_t { none, starting_or_ending, under_way };

// It waits while the bus is stopped.
Bus bus_of(const std::filesystem::path& folder) {
  try {
    status_of(folder);
    return Bus::under_way;
  } catch (const link::LinkError& error) {
    return means_no_bus(error) ? Bus::none : Bus::starting_or_ending;
  }
}

// Nothing if there is no record, as while an earlier run is being set aside.
std::optional<record::Lineage> lineage_in(const std::filesystem::path& folder) try {
  return record::Reader(folder).info().lineage;
} catch (const vehicle::InputError&) {
  return std::nullopt;
}

void pass_on_stretch(record::Observer& observer, Nanos from, Nanos until) {
  if (until > from) observer.on_fault({.at = from, .until = until, .kind = record::FaultKind::scarce});
}

struct EndedStretches final : record::Observer {
  EndedStretches(std::set<Nanos>& open_stretches, std::pair<Nanos, Nanos>& last_stretch,
                 record::Observer& observer)
      : open(open_stretches), last(last_stretch), next(observer) {}

  void on_scarce(Nanos from, Nanos until) override {
    open.insert(from);
    if (until == kNever) return;
    open.erase(from);
    if (std::exchange(last, {from, until}) != std::pair(from, until)) pass_on_stretch(next, from, until);
  }

  std::set<Nanos>& open;
  std::pair<Nanos, Nanos>& last;
  record::Observer& next;
};

}  // namespace

Follower::Follower(std::filesystem::path folder) : folder_(std::move(folder)) {
  const link::WallClock::time_point end = link::WallClock::now() + kPatienceAtStart;
  // A record that is there already may be of an earlier run or part than the one that is starting.
  for (const auto earlier = lineage_in(folder_);; std::this_thread::sleep_for(kPollPeriod)) {
    const Bus bus = bus_of(folder_);
    const auto lineage = lineage_in(folder_);
    if (lineage && (bus == Bus::under_way || lineage != earlier)) break;
    if (!lineage) mirror_ = fleet::pooled::Mirror::of(folder_);
    if (mirror_ || (bus == Bus::none && link::WallClock::now() >= end)) break;
  }
  reader_ = mirror_ ? mirror_->await_more() : std::make_unique<record::Reader>(folder_);
}

void Follower::read(record::Observer& observer, record::Selection selection) {
  selection.after = std::exchange(read_, reader_->extent());
  if (moved_at_ == kLongAgo) {
    reader_->replay(observer, selection);
  } else {
    selection.from = std::max(selection.from, moved_at_ + Nanos{1});
    record::HistoryQuery unread;
    unread.from = moved_at_;
    record::HistoryFilter filter(reader_->info().vehicle, unread, observer);
    reader_->replay(filter, selection);
  }
  selection.history = false;
  EndedStretches stretches(open_stretches_, last_stretch_, observer);
  reader_->replay(stretches, selection);
}

bool Follower::await_more() {
  if (mirror_ && !read_.finished) {
    const record::Lineage lineage = reader_->info().lineage;
    reader_ = mirror_->await_more();
    if (reader_->info().lineage != lineage) moved_at_ = std::exchange(read_, {}).to;
    return true;
  }
  for (link::WallClock::time_point quiet_from = link::WallClock::now(); !read_.finished;) {
    std::this_thread::sleep_for(kPollPeriod);
    const bool quiet = link::WallClock::now() - quiet_from > kLongestQuiet;
    const bool dead = quiet && bus_of(folder_) == Bus::none;
    if (quiet) quiet_from = link::WallClock::now();
    auto latest = std::make_unique<record::Reader>(folder_);
    if (latest->info().lineage != reader_->info().lineage)
      throw vehicle::InputError(folder_.string() +
                                ": the run was replaced or resumed while it was being followed");
    reader_ = std::move(latest);
    if (reader_->extent().volume != read_.volume || reader_->extent().bytes != read_.bytes) return true;
    if (dead) break;
  }
  return false;
}

void Follower::finish(record::Observer& observer) {
  for (const Nanos from : std::exchange(open_stretches_, {})) pass_on_stretch(observer, from, read_.to);
}

}  // namespace kestrel::watch
