#include "flatsat/own_disk.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <charconv>
#include <map>
#include <random>
#include <set>

#include "disk/disk_log.hpp"
#include "os/output.hpp"
#include "store/disk_marks.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::flatsat {
namespace {

// A computer that starts alone runs its program after this, since that may have a safe mode to enter.
constexpr Nanos kLongestAskingAround = std::chrono::milliseconds(300);
constexpr Nanos kAskNameEvery = std::chrono::seconds(1);
constexpr int kMostUnanswered = 5;
// The others cannot be stopped and started on new disks in less.
constexpr Nanos kLongSilence = std::chrono::milliseconds(200);
// The mark goes with a folder that is deleted, and a full disk may not have taken it.
constexpr Nanos kLookAtMarkEvery = std::chrono::milliseconds(50);

RunName name_from(std::uint64_t bits) { return (bits % (RunName{1} << kRunNameBits) & ~kUnnamedRun) | 2; }

RunName name_by_first_entries(const std::filesystem::path& folder) {
  disk::DiskLog log(disk::file_medium(folder), {.read_only = true, .trusts_catalogues = true});
  const std::optional<std::uint64_t> digest = digest_of(log, {0, 64});
  return (digest ? name_from(*digest) : 0) | kUnnamedRun;
}

// A simulated run's first word is longer.
RunName run_named_by(const record::Lineage& lineage) {
  RunName run = kNoRun;
  if (!lineage.empty()) std::from_chars(lineage[0].data(), lineage[0].data() + lineage[0].size(), run, 16);
  return run >> kRunNameBits == 0 ? run : kNoRun;
}

RunName run_on(const std::filesystem::path& folder) {
  if (store::is_blank(folder)) return kNoRun;
  store::require_unmixed(folder);
  const record::Lineage lineage = store::lineage_of(folder);
  if (lineage.empty()) return name_by_first_entries(folder);
  const RunName run = run_named_by(lineage);
  if (run == kNoRun)
    throw vehicle::InputError(fmt::format("{} is a disk of a simulated run; move it away", folder.string()));
  return run;
}

// For each disk, those that may be of its run. One that is apart from most is nobody's kin.
std::map<std::filesystem::path, std::set<std::filesystem::path>> kin_among(
    const std::map<std::filesystem::path, RunName>& runs, std::ptrdiff_t used) {
  using enum LogComparison::Result;
  std::map<std::filesystem::path, std::set<std::filesystem::path>> kin;
  std::set<std::filesystem::path> strangers;
  for (const auto& [folder, run] : runs) {
    int unlike = 0;
    for (const auto& [other_folder, other] : runs) {
      if (!may_be_one_run(run, other)) continue;
      const auto result = (run & kUnnamedRun) == 0 ? alike : compare_logs(folder, other_folder);
      if (result != different) kin[folder].insert(other_folder);
      unlike += result == apart ? 1 : 0;
    }
    if (2L * unlike > used) strangers.insert(folder);
  }
  for (auto& [folder, its] : kin) {
    std::erase_if(its, [&, &own = folder](const std::filesystem::path& other) {
      return other != own && (strangers.contains(own) || strangers.contains(other));
    });
  }
  return kin;
}

}  // namespace

OwnDisk::OwnDisk(const protocol::core::Plan& plan, NodeId self, const std::filesystem::path& root)
    : plan_(plan), folder_(disk::disk_folder(root, self)) {
  if (plan.seats_in(only(self)) == 0) return;
  const RunName run = run_on(folder_);
  // There is no record to hold it against.
  if ((run & kUnnamedRun) == 0 && store::has_stray_segment(folder_)) {
    throw vehicle::InputError(fmt::format(
        "{} has a .klog file without its .lineage file, which may be another run's; move that file away, and "
        "the computer is refilled from the others",
        folder_.string()));
  }
  std::random_device source;
  roll_.emplace(plan, self, run, name_from(std::uniform_int_distribution<std::uint64_t>()(source)),
                logs_.emplace(plan, self, folder_), socketcan::steady_now());
  medium_ = std::make_shared<link::PinnedDisk>(folder_, disk::Labels::required);
  // A segment without a mark would pass for one of 0.6.0, and so of another run.
  medium_->write_only_if([this] {
    std::error_code unreadable;
    const bool emptied = !exists(folder_ / disk::kMarkFile, unreadable) && store::is_blank(folder_);
    if (emptied && roll_.value().has_settled()) mark();
    return true;
  });
}

bool OwnDisk::has_changed() {
  std::error_code missing;
  const auto changed_at = last_write_time(folder_, missing);
  return std::exchange(changed_at_, changed_at) != changed_at;
}

void OwnDisk::ask_around(socketcan::Socket& socket) {
  if (!roll_ || roll_->run() == kNoRun) return;
  const Nanos until = socketcan::steady_now() + kLongestAskingAround;
  while (!call_roll(socket) && socketcan::steady_now() < until) {
    pollfd file{socket.fd(), POLLIN, 0};
    ::poll(&file, 1, 10);
    const std::optional<can::Event> event = socket.read();
    if (event) hear(*event, event->at);
  }
}

// Returns whether that was a frame of the roll's.
bool OwnDisk::hear(const can::Event& event, Nanos now) {
  using enum can::EventKind;
  if (event.kind > sent) return false;
  const bool is_call = RunRoll::is_call(plan_, event.frame);
  const bool is_probe = LogComparison::is_probe(plan_, event.frame);
  if (!roll_ || !logs_) return is_call || is_probe;
  if (event.kind == sent) {
    has_called_ |= is_call;
  } else if (is_call) {
    roll_->hear(event.frame, now);
    unanswered_ = 0;
  } else if (is_probe) {
    logs_->hear(event.frame, now);
  } else if (!roll_->has_settled() && plan_.use_of(event.frame).kind == protocol::core::Kind::beat) {
    unanswered_ += std::exchange(has_called_, false) ? 1 : 0;
  }
  return is_call || is_probe;
}

bool OwnDisk::passes(const can::Event& event, socketcan::Socket& socket) {
  using enum can::EventKind;
  const Nanos now = socketcan::steady_now();  // a frame that waited out a pause must count too
  const bool is_call = hear(event, now);
  if (!roll_) {
    if (overheard_ != kNoRun || event.kind != received) return !is_call;
    if (RunRoll::is_call(plan_, event.frame)) overheard_ = RunRoll::run_in(event.frame);
    if (now > asked_at_ + kAskNameEvery && plan_.use_of(event.frame).kind == protocol::core::Kind::beat &&
        socket.write(RunRoll::question(plan_)))
      asked_at_ = now;
    return !is_call;
  }
  if (event.kind == received) {
    if (now - std::exchange(heard_at_, now) > kLongSilence) roll_->ask_again();
    if (is_call) serve(socket);
  }
  return !is_call && (roll_->lets_stack_on() || (event.kind > sent && event.kind != send_failed));
}

bool OwnDisk::serve(socketcan::Socket& socket) {
  if (!roll_) return true;
  const bool on = call_roll(socket);
  if (on && roll_->has_settled() && socketcan::steady_now() >= marked_at_ + kLookAtMarkEvery) mark();
  return on;
}

bool OwnDisk::call_roll(socketcan::Socket& socket) {
  RunRoll& roll = roll_.value();
  const Nanos now = socketcan::steady_now();
  if (const std::optional<can::Frame> call = roll.poll(now); call && socket.write(*call))
    roll.on_written(now);
  std::deque<can::Frame>& probes = logs_.value().outbox;
  while (!probes.empty() && socket.write(probes.front())) probes.pop_front();
  refused_ = roll.is_refused() || unanswered_ >= kMostUnanswered;
  if (unanswered_ >= kMostUnanswered) {
    throw vehicle::InputError(
        "the group on this bus runs 0.6.0 or an earlier release; upgrade all its computers together");
  }
  if (refused_) {
    throw vehicle::InputError(fmt::format(
        "{} is a disk of another run than the other computers have; give this run's --dir, or an empty one",
        folder_.string()));
  }
  if (!roll.is_disputed()) undisputed_at_ = now;
  if (now > undisputed_at_ + kLongestAskingAround && !std::exchange(told_of_dispute_, true)) {
    const std::string news = fmt::format(
        "kestrel: {} and another computer's disk are of two runs, or share no entry that shows otherwise; "
        "waiting for a majority that has one\n",
        folder_.string());
    os::remark(news);
  }
  return roll.lets_stack_on();
}

void OwnDisk::mark() try {
  const bool first = std::exchange(marked_at_, socketcan::steady_now()) == kLongAgo;
  if (!first && exists(folder_ / disk::kMarkFile)) return;
  static_cast<void>(medium_->segments());  // it throws if another disk has been put there
  store::mark_disk(folder_, {fmt::format("{:09x}", roll_.value().run())}, true);
  medium_->unpin();
  static_cast<void>(medium_->segments());
} catch (const std::runtime_error&) {
  return;  // the log meets the same error
}

bool has_only_a_flatsats_disks(const std::filesystem::path& root) {
  return std::ranges::all_of(store::disks_in_use(root), [](const std::filesystem::path& disk) {
    return store::is_blank(disk) || run_named_by(store::lineage_of(disk)) != kNoRun;
  });
}

std::vector<std::shared_ptr<disk::Medium>> own_disks(const std::filesystem::path& root) {
  std::map<std::filesystem::path, RunName> runs;
  for (const std::filesystem::path& folder : store::disks_in_use(root)) {
    try {
      runs.emplace(folder, run_on(folder));
    } catch (const vehicle::InputError& error) {
      fmt::print(stderr, "kestrel: this disk counts as blank: {}\n", error.what());
    }
  }
  const auto used = std::ranges::count_if(runs, [](const auto& one) { return one.second != kNoRun; });
  auto kin = kin_among(runs, used);
  std::vector<std::shared_ptr<disk::Medium>> media;
  for (const auto& [folder, run] : runs) {
    std::ptrdiff_t rivals = 0;
    for (const auto& [other_folder, other] : runs) {
      if (run != kNoRun && other != kNoRun && !kin[folder].contains(other_folder))
        rivals = std::max(rivals, std::ssize(kin[other_folder]));
    }
    if (rivals == 0 || 2 * std::ssize(kin[folder]) > used) {
      media.push_back(disk::file_medium(folder));
    } else if (rivals > std::ssize(kin[folder])) {
      fmt::print(stderr, "kestrel: {}: this disk is of another run, and counts as blank\n", folder.string());
    } else {
      throw vehicle::InputError(
          fmt::format("{} has disks of several runs; gather only one's", root.string()));
    }
  }
  return media;
}

}  // namespace kestrel::flatsat
