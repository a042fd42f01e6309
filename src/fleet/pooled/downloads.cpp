#include "fleet/pooled/downloads.hpp"

#include "fleet/pooled/homecoming.hpp"

namespace kestrel::fleet::pooled {
namespace {

constexpr std::size_t kMostAtOnce = 32;

bool has_ended(const std::future<bool>& future) {
  return future.wait_for(pool::Clock::duration{}) == std::future_status::ready;
}

}  // namespace

bool Downloads::have(std::uint64_t item, const Landing& landing) {
  const auto found = under_way_.find(item);
  if (found == under_way_.end()) {
    const auto is_running = [](const auto& one) { return !has_ended(one.second.brisk); };
    if (std::cmp_greater_equal(std::ranges::count_if(under_way_, is_running), most_)) return false;
    const auto run = [this, item, landing] {
      const pool::Clock::time_point began = pool::Clock::now();
      download(connection_, fleet_, item, landing);
      const auto pieces = static_cast<std::int64_t>(landing.bytes / pool::kPieceBytes + 1);
      return (pool::Clock::now() - began) / pieces < pool::kLongestAnswer / 4;
    };
    under_way_[item] = {landing.folder.path, std::async(std::launch::async, run)};
    return false;
  }
  if (!has_ended(found->second.brisk)) return false;
  // One that fails counts as slow.
  const std::size_t before = std::exchange(most_, (most_ + 1) / 2);
  if (under_way_.extract(found).mapped().brisk.get()) most_ = std::min(before + 1, kMostAtOnce);
  return true;
}

bool Downloads::is_busy_with_another(std::uint64_t item, const Landing& landing) {
  const auto found = under_way_.find(item);
  if (found == under_way_.end() || found->second.path == landing.folder.path) return false;
  if (!has_ended(found->second.brisk)) return true;
  under_way_.erase(found);
  return false;
}

}  // namespace kestrel::fleet::pooled
